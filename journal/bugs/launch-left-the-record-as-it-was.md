# A launch no longer updated the run's record

Severity: lost work. Status: fixed.

**How it showed.** A run that had resumed with other rates was refused at its next resume. A run of format 1 was converted without the barriers that keep an older host from deleting its checkpoints.

**Found by.** The tests of older formats, minutes after the change.

**Cause.** Two edits of one function met, and left the call of `update_run_record` behind a `raise`.

**Fix.** The call is back. A joining host's metrics are now compared beside its rates, before it changes anything or obeys `--from-save`.

**Cost.** None.

**Test.** `tests/checkpoint/test_older_formats.py::test_the_first_start_converts_a_run_and_keeps_its_bits`
