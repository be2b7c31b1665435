# A failed spot check is forgotten if the run is stopped while no host reaches the store

Severity: wrong answer. Status: cannot be fixed.

Fixed unless every note is lost too. The status is that of the rest.

**How it showed.** The store is away, a check fails, and a signal ends the wait. The host exits 1 and names the `--from-save` to use. A plain resume is then accepted all the same.

**Found by.** Its author, while fixing what an independent audit of [the findings](finding-never-reaches-the-store.md) had shown.

**Cause.** Only the store kept a finding.

**Fix.** Each host that knows of a finding first notes it on its own disk, and a `join` also in etcd, signed (`checkpoint/records/unmarked.py`). The notes go once the store has the mark.
A starting host marks what it finds in either place, and is then refused like any plain resume. If other hosts have resumed already, the mark stops them. `export` refuses on a host that has a note, unless the run has retracted its steps since.
A home that hangs at first kept a host from starting for ever. It now costs 10 s, and the host warns and goes on.
An independent audit showed that such a home then counted as empty, and that no finding was noted for 30 s after a hang. Now a thread waits for the home and marks what it finds, which stops the run at its next checkpoint.
Notes of findings wait for the home too, and `export` refuses if it is silent.
A note was not found after a move of the directory. It now names the run and its coordinators, and holds at any path where one of those has recorded a step in doubt. So it reaches a moved directory and a fresh copy,
but not a copy that had gone its own way before those steps. Another path never uses the note up.
A note in etcd was not found after a change of the token. Obeying it unsigned would let a stranger condemn a run. So the host that brings a new token is refused, unless its `--from-save` abandons those steps anyway.

A mismatch between replicas needs no note: [the state is dropped unless its witness confirms it](../evidence.md).

**What remains.** A home that fails, or stays silent until the run ends, is as good as lost. A command that is given neither that home nor that etcd, such as `export` on another host, cannot see a note.
That cannot be fixed. At worst, no host that knew comes back with its disk, and etcd was away, emptied or `run`'s own. Then nothing that was written survives, and the next start sees the same as after a sound run
that lost its power during the outage. To be safe, every such resume would have to go back 100 steps, to before checkpoints that were reported as saved.
An independent reader has checked this argument.
It was later proposed that a resume repeat the checks that were open at its checkpoint. That was not built. It helps only if the store goes away within the 16 or 32 steps for which a check stays open.
Otherwise the failed sample is from after the checkpoint, whose own checks have all passed, and which is in doubt only for what was not sampled.

Now [one pass of each host in a checkpoint's own step](../last-passes-and-twins.md) is checked on another machine while the checkpoint is written. For a machine that is wrong in every pass, the store must thus go away between that checkpoint's commit and that one answer, and no longer anywhere in 32 steps.
It was also proposed to compute the last 100 steps again after every unclean end, and to compare them with the history. That was not built. It would go behind a reported checkpoint after each power loss, and shows nothing if the same machines return.

**Test.** `tests/agent/test_findings.py::test_a_finding_outlives_a_stop_while_the_store_is_away`, `tests/agent/test_findings.py::test_it_reaches_another_host_through_etcd_even_one_that_can_keep_no_notes`,
`tests/agent/test_findings.py::test_a_note_that_was_left_over_does_not_condemn_the_mended_run`, `tests/agent/test_findings.py::test_a_home_that_hangs_delays_a_host_only_once`,
`tests/agent/test_findings.py::test_a_finding_in_a_slow_home_stops_the_run_when_it_has_been_read`, `tests/agent/test_findings.py::test_a_finding_is_noted_although_the_home_has_just_hung`,
`tests/agent/test_findings.py::test_an_export_does_not_take_a_silent_home_for_one_without_notes`, `tests/agent/test_findings.py::test_a_finding_outlives_a_move_of_the_directory`,
`tests/agent/test_findings.py::test_a_copy_that_has_trained_by_itself_is_marked_once_if_it_began_with_steps_in_doubt`, `tests/agent/test_findings.py::test_a_finding_in_etcd_outlives_a_change_of_the_token`.
`tests/agent/test_findings.py::test_a_finding_outlives_the_loss_of_the_host_s_disk_too` is expected to fail.

**Cost.** Hosts write small files in `$XDG_STATE_HOME/unbroken`, or `~/.local/state/unbroken`, if they can. After a move, a note stays there. Whoever can write to etcd has one more way to keep new hosts out.
