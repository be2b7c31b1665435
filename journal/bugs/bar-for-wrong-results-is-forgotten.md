# A machine that was barred for wrong results is trusted again after 100 steps

Severity: wrong answer. Status: fixed.

**How it showed.** A barred machine was right for 100 steps, and then the others were lost. It trained on alone, where nothing would have shown a relapse.

**Found by.** An independent reader, of [the fix for restarts](caught-machine-trains-alone.md).

**Cause.** Such a bar was forgotten like one for an exception.

**Fix.** It lasts until a `--from-save`. The machine still returns after its back-off, but only beside another.
A bar of one host or worker, on a machine whose other hosts went on, is [another bug](bar-of-a-host-ends-with-its-process.md).

**Test.** `tests/simulation/test_bad_machines.py::test_a_barred_machine_does_not_train_alone_however_long_it_has_been_right`

**Cost.** A run pauses if only such a machine is left, until another joins, or it gets a new host name, or the run is resumed with `--from-save`.
