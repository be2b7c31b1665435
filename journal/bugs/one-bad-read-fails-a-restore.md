# One host that misreads a sound checkpoint ends the run, and calls the checkpoint damaged

Severity: crash or hang. Status: fixed.

**How it showed.** In a restore, one of three hosts got garbled bytes from the store. All hosts exited 1, with the advice to go back to an older checkpoint.

**Cause.** The first worker's word ended the run.

**Fix.** If the run can do without that host, a second host must find the checkpoint damaged too. Otherwise the restore goes on without the first. What the coordinator itself reads is still believed.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_host_whose_reads_are_garbled_does_not_make_a_sound_checkpoint_damaged`

**Cost.** A damaged checkpoint is read up to three times before the run fails.
