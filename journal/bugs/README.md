# Bugs

One file for each bug: how it showed, what caused it, how it was fixed and which test shows it. Most were found by
independent reviews of commit `fae5830`, and the others by independent attempts to break the fixes.

The README lists [all open bugs](../../README.md#known-issues).

## Lost work

| bug | status |
|---|---|
| [A resume changed steps that the history lacked](resume-after-a-crash-changes-shown-steps.md) | fixed |
| [After a crash during an outage of the store, other machines cannot know the steps that were shown](crash-in-an-outage-hides-shown-steps.md) | a limit |
| [An older version resumed a run, and erased its changes of the future](older-version-erases-ledger-fields.md) | fixed |
| [The advice of `history` made a backup unresumable](advice-to-copy-the-history-again.md) | fixed |
| [After a failover, a stop in a stalled update saved nothing](stop-after-a-failover-in-a-stalled-update.md) | fixed |
| [`save`, `stop` and `drain` took silence for an answer](orders-take-silence-for-an-answer.md) | fixed |
| [`stop` handed the state over to a host that could not obey it](stop-hands-over-to-a-frozen-agent.md) | fixed |
| [`drain`, `save` and `stop` exited 0 although steps were lost](order-succeeds-without-its-step.md) | fixed |
| [With room for twice its stage in `TMPDIR`, a worker still skipped every other copy](last-copy-takes-the-room-of-the-next.md) | fixed |
| [A run whose ledger had lost a `--retract` could refuse every job](lost-retraction-refuses-every-job.md) | fixed |
| [A copy whose history was newer than its ledger resumed from an older step in silence](history-ahead-of-the-ledger.md) | fixed |
| [A backup of a live run lost its newest checkpoints at its first start](copy-loses-its-newest-checkpoints.md) | fixed |
| [A spent `--retract` was obeyed again after the ledger had lost its end](lost-entry-renews-a-retract.md) | fixed |
| [The advice for a damaged first entry locked the run for good](lost-first-entry-locks-the-run.md) | fixed |
| [A forgotten host of 0.3.0 took an upgraded run, which then lost permanent checkpoints](host-of-0-3-0-takes-an-upgraded-run.md) | fixed |
| [A refused `--retract` had gone back all the same, and the next resume deleted every checkpoint](refused-retract-stays.md) | fixed |
| [Under Slurm, a moved run's old copy resumed](slurm-resumes-an-old-copy.md) | fixed |
| [The upgrade from 0.2 dropped what etcd remembered of a run](upgrade-drops-etcd-s-memory.md) | fixed |
| [Hosts that were stopped in turn during a long update saved nothing](stuck-stage-does-not-join-a-stop.md) | fixed |
| [A stop saves nothing during the first update that stalls on most of a stage's holders](first-stall-of-all-holders-saves-nothing.md) | fixed |
| [A stop in a stalled update saves nothing if a holder is lost too](lost-share-in-a-stalled-update.md) | fixed |
| [Two lost machines in an update cost the unsaved steps, although a holder was left](two-lost-shares-in-a-stalled-update.md) | fixed |
| [A short freeze, a stalled `TMPDIR` or a large stage crashed every replica at once](optional-work-ends-a-worker.md) | fixed |
| [A refusal in an update lost all unsaved steps](failed-update-drops-the-step-before.md) | fixed |
| [One lost host cost a restore while the cuts changed](holder-drops-a-layer-before-it-has-moved.md) | fixed |
| [A shard with a flipped bit was reported as saved](flip-in-a-waiting-shard-is-saved.md) | fixed |
| [A stop just after a tie saves nothing, if the coordinator has seen the tie](tie-drops-the-earlier-step.md) | fixed |
| [Without room in `TMPDIR` or in memory, a stop in a long update saves nothing](long-update-without-room-in-tmpdir.md) | **open** |
| [A `--retract` to a damaged checkpoint was no longer taken back](failed-retract-is-not-taken-back.md) | fixed |
| [A restart of the coordinator's host cost frozen workers their unsaved steps](restart-displaces-evicted-holders.md) | fixed |
| [A flaky newcomer put all of a sound machine's lone steps in doubt](flaky-newcomer-costs-sound-checkpoints.md) | fixed |
| [A host with other rates could take a live run back](other-rates-take-a-live-run-back.md) | fixed |
| [A job that crashed at once lost its last good step](crash-outruns-the-report.md) | fixed |
| [Two broken links cost both holders of a stage, and all unsaved steps](cuts-evict-the-last-holders.md) | fixed |
| [A stop without a coordinator can fail for one wrong replica, and is reported wrongly](gaps-in-emergency-checkpoints.md) | fixed |
| [A stop saves nothing if one optimizer update outlasts --stop-timeout](stop-in-a-long-update-saves-nothing.md) | fixed |
| [An emergency checkpoint of thousands of small layers runs out of time on S3](many-layers-outlast-a-stop.md) | fixed |
| [A stop saved nothing if one stage's only worker had lost the store](stop-with-one-host-without-the-store.md) | fixed |
| [A full disk cost the snapshot that covered a damaged entry of the ledger](full-disk-deletes-a-needed-snapshot.md) | fixed |
| [A second `run` displaced a live run on a slow store, or one that was electing](second-run-displaces-a-live-one.md) | fixed |
| [A stop could not save 10 kB in a minute, at 2 s a request](stop-makes-too-many-requests.md) | fixed |
| [A stop saved nothing in a store that was full of older checkpoints](stop-in-a-full-store-saves-nothing.md) | fixed |
| [An S3 server that needs over 10 s for a small shard never gets a checkpoint](slow-s3-never-saves.md) | fixed |
| [Going back deleted checkpoints that were kept for good](going-back-deletes-permanent-checkpoints.md) | fixed |
| [A finding after going back deleted the sound checkpoints that were set aside](finding-deletes-another-timeline.md) | fixed |
| [The doubt about one machine's lone steps also takes in another's](doubt-takes-in-a-sound-machine.md) | fixed |
| [With a long `--stop-timeout`, a stop in a hung update saved nothing without a coordinator](stage-leaves-before-the-earlier-step-is-saved.md) | fixed |
| [`--retract` to a damaged checkpoint discarded the intact ones](retract-to-a-damaged-checkpoint.md) | fixed |
| [The advice for a damaged entry of the ledger destroyed the run](advice-for-the-ledger-destroys-the-run.md) | fixed |
| [Brief errors of S3 passed for a full store](brief-errors-pass-for-a-full-store.md) | fixed |
| [One 412 let a repeated write cut the history](one-412-ends-if-match.md) | fixed |
| [A failover skipped steps of `--keep-every`](failover-skips-keep-every.md) | fixed |
| [A run deleted and overwrote a user's files in its directory](run-destroys-a-user-s-files.md) | fixed |
| [A refused start changed what the run keeps](refused-start-changes-what-is-kept.md) | fixed |
| [A spent `--from-save` was obeyed again after a later resume had failed](spent-from-save-is-obeyed-after-a-failure.md) | fixed |
| [A damaged record of the open spot checks freed their checkpoint](damaged-record-frees-the-reserve.md) | fixed |
| [An old copy resumed after a new token, an emptied etcd or a going back](old-copy-resumes.md) | fixed |
| [A `--forget-run` that stayed on the line after a restore began a new run](forget-run-outlives-a-restore.md) | fixed |
| [A host of 0.2 that woke within a clean-up pruned the converted run](woken-host-of-format-2-prunes.md) | fixed |
| [--from-save was obeyed again at each restart, also after the run had finished](from-save-obeyed-again.md) | fixed |
| [A --forget-run that was left on the line acted again](spent-forget-run-acts-again.md) | fixed |
| [A `qint8` or `complex32` buffer crashed every worker at the first checkpoint](quantised-buffer-crashes-the-first-checkpoint.md) | fixed |
| [A cached mount of a live run's directory was taken for a backup or a copy](cached-mount-looks-like-a-backup.md) | fixed |
| [A call of `after_update` is lost if its replica dies](after-update-is-lost-with-its-replica.md) | fixed |
| [A checkpoint with an MX data type was reported as saved, and could not be loaded](mx-dtype-cannot-be-loaded.md) | fixed |
| [A cluster that was stopped while etcd was away saved nothing](stop-without-etcd-saves-nothing.md) | fixed |
| [A coordinator of fae5830 that wakes alone prunes a later timeline's checkpoints](older-coordinator-prunes-a-timeline.md) | fixed |
| [A copy of a run's directory that used the same etcd took the live original down](copy-takes-the-original-down.md) | fixed |
| [A copy that had slipped in trained along for a minute, and ended the original](copy-gets-in-for-a-minute.md) | fixed |
| [A copy that lacks nothing yet can still join the original, or take it back](fresh-copy-of-a-live-run.md) | fixed |
| [A copy that was mounted at the original's path took the live original down](copy-at-the-same-path.md) | fixed |
| [A cut evicted a stalling worker that held the last copy of its layers](stuttering-holder-is-evicted.md) | fixed |
| [A failed upload that arrives late overwrites another shard of a saved checkpoint](late-upload-overwrites-another-shard.md) | fixed |
| [A firewall that rejects connections for a moment costs the unsaved steps](brief-reject-loses-a-live-holder.md) | fixed |
| [A frozen coordinator could commit or prune checkpoints after --from-save](old-coordinator-commits-after-from-save.md) | fixed |
| [A frozen host that is stopped as it wakes is dismissed with the last copy of its layers](woken-holder-is-dismissed.md) | fixed |
| [A full etcd stopped the run in silence](full-etcd-stops-the-run.md) | fixed |
| [A hook can still delete or add files in the preflight's trials](trials-delete-a-hook-s-files.md) | fixed |
| [A host of fae5830 that was frozen during the upgrade undid --from-save](older-host-undoes-from-save.md) | fixed |
| [A job that crashed, or failed in its optimizer, lost all steps since its last checkpoint](failure-that-destroys-the-state-saves-nothing.md) | fixed |
| [A job that fails loses the steps since its last checkpoint](failed-job-loses-its-good-steps.md) | fixed |
| [A job whose `collate` padded in `torch.empty` could never be resumed](uninitialised-padding-blocks-a-resume.md) | fixed |
| [A late write and a stale listing together hid the newest checkpoint](late-hint-and-a-stale-listing.md) | fixed |
| [A manifest that arrived after its checkpoint was pruned took the place of the old checkpoint](late-manifest-displaces-the-safe-save.md) | fixed |
| [A new coordinator finished the run on a manifest that was never synced](unsynced-manifest-is-trusted.md) | fixed |
| [A paused run that held every layer was stopped without a checkpoint](stop-in-a-pause-saves-nothing.md) | fixed |
| [A quiesce while full workers traded layers sent the run back to its checkpoint, though no worker had died](quiesce-in-a-move-loses-the-state.md) | fixed |
| [A reported step was given up although a worker held it](large-group-is-never-told-that-it-agrees.md) | fixed |
| [A requeued job of Slurm did not wait for a late mount, or was locked out](slurm-token-changes-at-each-requeue.md) | fixed |
| [A restart within a minute replaced a hook's newest snapshot with a miniature](rotation-loses-a-snapshot.md) | fixed |
| [A restore replayed the scheduler on the restored state, and so never had the agreed hash](scheduler-replay-ruins-the-restore.md) | fixed |
| [A resume believed a listing that lacked the newest checkpoint](short-listing-restores-an-older-save.md) | fixed |
| [A resume without `--keep-saves` deletes checkpoints, and lost hosts leave no recent one but the newest](resume-forgets-keep-saves.md) | fixed |
| [A run from before commit eed2d49 was refused by later versions](runs-of-early-commits.md) | fixed |
| [A run that a cut between two workers has paused is stopped without a checkpoint](stop-after-a-cut-saves-nothing.md) | fixed |
| [A run that a cut has paused is not saved if its coordinator's host is stopped first](paused-coordinator-stops-first.md) | fixed |
| [A run that failed on a bad example could not go on, if the fingerprint had sampled that example](mended-example-is-refused.md) | fixed |
| [A run that loses hosts more often than a checkpoint takes never saves, and never warns](steady-churn-prevents-every-checkpoint.md) | fixed |
| [A run without faults goes back to its last checkpoint if a witness's own stage has no witness](witness-drops-its-own-stage.md) | fixed |
| [A scheduler with hidden state that added a parameter group could not be restored](replay-adds-a-group-again.md) | fixed |
| [A short stop gave up the load that would have let it save](stop-gives-up-the-load-that-would-save.md) | fixed |
| [A slow store deposed every coordinator, so nothing was saved](slow-store-deposes-every-coordinator.md) | fixed |
| [A spent --retract was obeyed again after a refused going back](spent-retract-acts-again.md) | fixed |
| [A spot check overwrote the weights that a hook had saved](spot-check-overwrites-saved-weights.md) | fixed |
| [A spot check that failed late left no checkpoint to go back to, or named one that was in doubt](late-finding-has-no-checkpoint.md) | fixed |
| [A spot check that fails on a host that was long silent may find no checkpoint to go back to](finding-of-a-long-silent-host.md) | fixed |
| [A stop after a lost decision left a gap in the history](decision-from-the-store-lacks-a-step.md) | fixed |
| [A stop killed frozen workers that alone held the state](stop-kills-a-frozen-holder.md) | fixed |
| [A stop saved nothing during a long pass that changes a weight and puts it back](stop-copies-a-swapped-weight.md) | fixed |
| [A stop saved nothing if one forward or backward pass outlasted --stop-timeout](stop-in-a-long-pass-saves-nothing.md) | fixed |
| [A stop saved nothing if the coordinator was gone and etcd was away](stop-with-no-coordinator-saves-nothing.md) | fixed |
| [A stop saved nothing if the step under way outlasted --stop-timeout](stop-in-a-long-step-saves-nothing.md) | fixed |
| [A stop saves nothing while a layout is being loaded](stop-during-a-load-saves-nothing.md) | fixed |
| [A stop that comes during a checkpoint needs time for two](stop-during-a-checkpoint.md) | fixed |
| [A stop that had given up a load never handed over while the store was away](given-up-load-blocks-a-hand-over.md) | fixed |
| [A stop that has gone back to a long load misses a mount that returns late](stop-goes-back-to-a-long-load.md) | fixed |
| [A worker exited in the middle of committing an emergency checkpoint](emergency-commit-is-cut-short.md) | fixed |
| [A worker that could not be started again ended its host, without a checkpoint](failed-restart-ends-the-host.md) | fixed |
| [A worker that gave its state to many newcomers over a slow link was evicted as cut off](giver-of-state-evicted-as-cut-off.md) | fixed |
| [A worker that received frozen layers held them twice, and ran out of memory](frozen-layers-held-twice.md) | fixed |
| [A write to S3 that arrived late took steps out of the history](late-s3-write-shortens-the-history.md) | fixed |
| [After `add_param_group`, no checkpoint could be loaded](added-group-cannot-be-resumed.md) | fixed |
| [After a loss of power, a host whose mount was late began a second run on its own disk](late-mount-begins-a-second-run.md) | fixed |
| [After an outage of the store, a new coordinator hung, and a stop then saved nothing](failover-after-an-outage-stalls.md) | fixed |
| [After going back to the oldest checkpoint, a failed spot check left none to go back to](finding-after-going-back-costs-every-checkpoint.md) | fixed |
| [After going back, a woken process could replace a manifest with the abandoned one](stale-manifest-replaces-a-later-timelines.md) | fixed |
| [An earlier run stopped if its hook kept an average of the weights that it only logged](logged-copy-stops-an-earlier-run.md) | fixed |
| [An earlier run with a hook that only logs could not be resumed](logging-hook-ends-an-earlier-run.md) | fixed |
| [An older version resumed a converted run, and its checkpoints were then deleted](older-version-resumes-a-converted-run.md) | fixed |
| [New hosts that do not fit keep the run if they have more workers than it had](larger-newcomer-takes-the-run.md) | fixed |
| [No checkpoint could be resumed if the optimizer's state held a named tuple](named-tuple-cannot-be-resumed.md) | fixed |
| [Nothing was saved if the coordinator's host lost its mount, and the other host had the same name](one-host-name-stops-all-checkpoints.md) | fixed |
| [One host that is alone in its stage and loses the store stops all checkpoints, or a restore](stage-without-the-store.md) | fixed |
| [One miscalculated step in the history kept a run from ever resuming](wrong-history-blocks-every-resume.md) | fixed |
| [One reset of a worker's connection to the coordinator loses all unsaved steps](reset-loses-a-live-holder.md) | fixed |
| [SIGHUP ended a host with no checkpoint](hang-up-saves-nothing.md) | fixed |
| [SIGUSR1 and SIGUSR2 killed a host with no checkpoint](usr1-saves-nothing.md) | fixed |
| [The clean-up deletes an operator's copy, archive or export in `saves/`](clean-up-deletes-the-operator-s-files.md) | fixed |
| [The flag for a change of token switched off the wait for a late mount](token-change-flag-begins-a-second-run.md) | fixed |
| [The other side of a split trained on after a failed spot check, and deleted the checkpoint to go back to](split-deletes-the-safe-checkpoint.md) | fixed |
| [The preflight overwrites the weights that a hook has saved](preflight-overwrites-snapshots.md) | fixed |
| [The preflight's trials overwrote files that the job had open or mapped](trials-write-to-open-files.md) | fixed |
| [With a clock that was a minute ahead, `run` trained in a live cluster's directory](clock-ahead-starts-a-second-run.md) | fixed |
| [With a new etcd or token, an old copy beneath a late mount was resumed](old-copy-beneath-a-late-mount.md) | fixed |
| [`--dir s3:/bucket` and `--dir=~/run` trained into local folders of those names](mistyped-dir-is-a-local-folder.md) | fixed |
| [`--forget-run` on a host with a missing mount threw a live run out](forget-run-takes-a-live-run.md) | fixed |
| [`--forget-run` on a snapshot of a live run threw that run out](snapshot-takes-a-live-run.md) | fixed |
| [`export` deleted the earlier export and reported success before anything was on the disk](export-is-not-durable.md) | fixed |
| [`export` deleted the files of another model in OUT](export-deletes-another-model.md) | fixed |
| [`export` replaced another run's export in silence](export-replaces-another-run-s.md) | fixed |
| [`reference` reported `saved` for a checkpoint that had lost a shard](damaged-save-reported-as-saved.md) | fixed |
| [`reference`, given a run's directory, deleted that run's checkpoints](reference-prunes-a-run.md) | fixed |
| [`run` deleted any of the user's folders in TMPDIR whose name began with `unbroken-etcd-`](run-deletes-folders-named-like-its-own.md) | fixed |
| [etcd often missed a run's last checkpoint, so an old copy was resumed in silence](last-checkpoint-is-not-registered.md) | fixed |
| [A launch no longer updated the run's record](launch-left-the-record-as-it-was.md) | fixed |
| [A verdict on one result of a step counted against both sides of a tie about another](verdict-on-a-sum-decides-an-update.md) | fixed |

## Wrong answer

| bug | status |
|---|---|
| [Two rare changes by a cut module reach no other layer](late-change-escapes-the-cut.md) | **open** |
| [An import takes a folder whose save crashed between two ranks](import-of-a-crashed-save.md) | fixed |
| [Without working checkers, a faulty machine's NaN can skip a sound step](skip-without-working-checkers.md) | fixed |
| [A layer can act on whether a file exists, or on a global that every layer may set](layer-acts-on-a-flag.md) | fixed |
| [An import takes a copy of a crashed save, if the copy has lost its times](copy-of-a-crashed-save.md) | **open** |
| [A layer can act on a global that is set by its own old value](global-that-guards-its-own-write.md) | **open** |
| [A data set that depends on its past can pass the spot checks if its examples come from a server](served-examples-depend-on-the-past.md) | fixed |
| [A data set that kept its dictionaries got no pins of examples](stored-examples-get-no-pins.md) | fixed |
| [`reference` took an edit of a held-out example, and `run` blamed the job for one](edit-of-a-held-out-example.md) | fixed |
| [`replay` compared only the weights with workers of an earlier schedule](replay-misses-moments-of-an-earlier-schedule.md) | fixed |
| [A check of the preflight that raised counted as passed](failed-check-counts-as-passed.md) | fixed |
| [`TokenShards` trained on ids of another width or byte order, and on a list of offsets](token-shards-misread-ids.md) | fixed |
| [A layer acted on the clock, on an edited text or on another layer's global, and the run exited 0](layer-acts-on-something-outside.md) | fixed |
| [Edited data trained on for epochs if no detector had seen its file](edit-that-no-detector-sees.md) | fixed |
| [A `model` began with other values or modes than its builder gave it](builder-s-values-and-modes-are-lost.md) | fixed |
| [`CausalLM` began with other weights than `from_pretrained`](causal-lm-begins-unlike-from-pretrained.md) | fixed |
| [Packed documents saw each other in many types of model](packed-documents-see-each-other.md) | fixed |
| [A filter on `CausalLM`'s former names picked nothing, with a warning at most](computed-filter-on-former-names.md) | fixed |
| [`after_step` escaped the seal, so a resume had other bits](after-step-escapes-the-seal.md) | fixed |
| [`verify` exited 1 if S3 throttled for two seconds](throttled-store-fails-verify.md) | fixed |
| [A buffer with two names was missing from an export](shared-buffer-is-not-saved.md) | fixed |
| [`verify` passed a missing evaluation, and any optimizer state in repeated steps](verify-is-lax-after-a-new-future.md) | fixed |
| [A fork took its parent's data for new data, and repeated examples](unrecognised-data-passed-for-new.md) | fixed |
| [A skipped step was decided by a guess, and needed a new layout](skip-needed-a-new-layout.md) | fixed |
| [A flipped bit in a rotary table trained wrong steps, and then ended the run](flip-in-a-constant.md) | fixed |
| [After a flipped bit, `after_update` missed a step, or got only wrong weights](after-update-is-lost-with-a-corrupt-replica.md) | fixed |
| [A late value in a queue, or in a number that every block writes, does not reach later layers](block-leaves-a-value-unseen.md) | fixed |
| [Under a root in eval mode, a mode that a library had chosen was undone](library-s-mode-is-undone.md) | fixed |
| [A `model` trained differently from the module, on a branch that the first micro-batch skipped](late-branches-train-another-model.md) | fixed |
| [A block that first uses another layer's weight after step 1, and only to choose, chooses wrongly](late-choice-by-a-stand-in.md) | fixed |
| [With any `unchecked` name, a count that has no name of its own gets no trial](unchecked-hides-other-counts.md) | fixed |
| [A builder that reuses a NumPy array can get other initial weights](reused-array-gives-other-weights.md) | fixed |
| [A count can act in a way that the reading of the code misses](count-acts-unseen-by-the-reading.md) | fixed |
| [`evaluate` takes an older checkpoint if the ledger has lost its end](evaluate-ignores-a-lost-ledger-entry.md) | fixed |
| [The manual's way back to a plain loop gave it other rates](last-epoch-gives-other-rates.md) | fixed |
| [A recipe by position gave its rates to other weights](optimizer-gets-the-order-of-the-layers.md) | fixed |
| [An import or a fork dropped a buffer, rounded weights or passed over a hook](entries-were-matched-one-way.md) | fixed |
| [An import mixed two saves of one folder](import-mixes-two-saves.md) | fixed |
| [A source repeats examples if one fork transforms it and the next does not](removed-transform-repeats-examples.md) | fixed |
| [An edited metric could take a term out of the loss](metric-changes-the-terms.md) | fixed |
| [A contrastive or random mean beside a count was accepted](mean-of-unsteady-terms-is-accepted.md) | fixed |
| [A source of equal length erased the position of the one that it replaced](equal-length-erases-a-dropped-source.md) | fixed |
| [An edited job took over the old job's state](edited-job-takes-the-old-job-s-state.md) | fixed |
| [While a `--retract` was pending, a resume could change the batches of trained steps](pending-retraction-hides-the-history.md) | fixed |
| [A failed `--from-save` of the newest checkpoint lifted the bars on bad machines](failed-going-back-to-the-newest-lifts-bars.md) | fixed |
| [`--set version=1.10` passed 1.1](set-turns-text-into-a-number.md) | fixed |
| [The event of a skipped step had the loss 0](skipped-step-has-the-loss-zero.md) | fixed |
| [An auxiliary loss that only a rare input injects is not refused](gradient-that-a-rare-input-adds.md) | fixed |
| [A filtered held-out `Mixture` evaluated other examples](filtered-mixture-evaluates-other-examples.md) | fixed |
| [A start whose data check was killed made a later fork swap two sources](brief-data-check-forgets-the-sources.md) | fixed |
| [An evaluation sees values that the next step has left](evaluation-sees-the-next-step.md) | fixed |
| [A file that only later passes read is not pinned](file-of-a-later-pass-is-not-pinned.md) | fixed |
| [An injected loss or a clipping hook that acts only for a short while is accepted](gradient-that-is-added-between-the-trials.md) | fixed |
| [A `--from-save` that failed lifted all bars](failed-from-save-lifts-the-bars.md) | fixed |
| [A `Mixture` that a wrapper read in a thread never reached some examples](mixture-in-a-thread.md) | fixed |
| [A changed digit in the history blocked a resume](changed-digit-blocks-a-resume.md) | fixed |
| [A failed start without `--retract` brought retracted steps back](later-start-takes-back-a-retraction.md) | fixed |
| [A fork kept the weight decay and the momentum that its parent's scheduler had set](fork-keeps-a-scheduled-decay.md) | fixed |
| [A fork took a damaged record of a `Mixture` for none](fork-misreads-a-damaged-record-of-a-mixture.md) | fixed |
| [A gradient hook of a fork with --weights-only changed at a resume](hook-of-a-fork-forgets-the-parent.md) | fixed |
| [A loss that overflowed in the division by its count was recorded as null](loss-overflows-in-the-division.md) | fixed |
| [A metric that a resume had redefined failed `replay`, or refused that resume](redefined-metric-fails-a-replay.md) | fixed |
| [A metric that counted no items was reported as 0](metric-without-items-is-zero.md) | fixed |
| [A refusal brought back a checkpoint whose steps had been recomputed and put in doubt](refusal-reinstates-doubted-steps.md) | fixed |
| [A superseded coordinator's late write could fail `verify`](late-write-of-a-superseded-coordinator.md) | fixed |
| [An adapter's export named a model of the hub that lacked the job's edits](adapter-of-a-hub-model-loses-edited-weights.md) | fixed |
| [Some forks into or out of a `Mixture` repeated a source's examples](fork-loses-a-source-s-place.md) | fixed |
| [The first resume of a run of 0.2 accepted a wrong argument, or refused the right job](older-run-takes-a-changed-argument.md) | fixed |
| [A resume accepted another variable of the environment, or another teacher, that acts after step 1](changed-environment-is-accepted.md) | fixed |
| [A fork kept its parent's rates under a new schedule, or was refused a lower rate](fork-keeps-its-parent-s-rates.md) | fixed |
| [A compiled layer lost its hooks](compile-drops-hooks.md) | fixed |
| [An evaluation without items had the loss 0](evaluation-without-items.md) | fixed |
| [An added metric hid an edit of the loss](added-metric-hides-an-edited-loss.md) | fixed |
| [An evaluation sees a flag that the next step sets for good](evaluation-sees-a-lasting-flag.md) | fixed |
| [A changed variable passed if the job held it as a table, a text or a long float](variable-behind-a-table.md) | fixed |
| [A layer's own `train()` was never called](override-of-train-never-acts.md) | fixed |
| [`Parameter(torch.empty(...))` turned off the pins of all constant tensors](empty-weight-unpins-all-constants.md) | fixed |
| [A large file that a builder reads was not pinned](file-of-a-builder-is-not-pinned.md) | fixed |
| [A fork ignored a setting that lives only in a buffer](fork-drops-a-setting-in-a-buffer.md) | fixed |
| [LoRA on some blocks crashed if it saved a module of the others](saved-module-in-a-block-without-targets.md) | fixed |
| [The check of labels skipped a wrapped first layer, and refused a denoising loss](labels-of-wrapped-and-denoising-models.md) | fixed |
| [More `steps` changed a loss that read them from a configuration object](steps-behind-a-configuration.md) | fixed |
| [A stored run went on with other bits after four fixes](fixes-change-a-stored-run-s-bits.md) | fixed |
| [A compiled layer read a number from `random` as garbage](compile-misreads-a-random-float.md) | fixed |
| [A fork resumed although another run had replaced its parent](fork-of-a-replaced-parent-resumes.md) | fixed |
| [A fork with --weights-only lost the weights that `optimizer` initialises](fork-loses-weights-that-optimizer-initialises.md) | fixed |
| [A list made from a `Mixture` lacked some examples](listed-mixture-leaves-out-examples.md) | fixed |
| [One host's bar for wrong results ends when that host is restarted](bar-of-a-host-ends-with-its-process.md) | fixed |
| [A machine that was barred for wrong results is trusted again after 100 steps](bar-for-wrong-results-is-forgotten.md) | fixed |
| [A module's conversion on loading spoiled an export](export-is-converted-as-it-is-loaded.md) | fixed |
| [A resume with more steps changed a schedule behind a cache or in a hook](more-steps-change-a-cached-schedule.md) | fixed |
| [An auxiliary loss or a clipping hook that began after step 1 was accepted](gradient-that-is-added-after-a-warm-up.md) | fixed |
| [An export missed patches of transformers, and blocks in another order](export-misses-patches.md) | fixed |
| [An export mixed two tokenizers, or kept a part of the export before it](export-mixes-files.md) | fixed |
| [An export named a base that had moved, or had the tokenizer of a start that never trained](export-has-the-first-start-s-record.md) | fixed |
| [Groups from a configuration made all optimizers train one layer](groups-shared-between-layers.md) | fixed |
| [Loading ahead trained wrong bits, hung workers and leaked processes](loader-trains-wrong-bits.md) | fixed |
| [The dashboard and `status` showed what did not happen](reports-show-what-did-not-happen.md) | fixed |
| [The spot checks' budget let a miscalculating machine escape](budget-lets-a-bad-machine-escape.md) | fixed |
| [The steps that a caught machine had computed alone were not always put in doubt](lone-steps-escape-a-finding.md) | fixed |
| [The type that a refusal advised for a file of int64 read halves of its tokens](advised-token-type-is-wrong.md) | fixed |
| [Without texts/0.json an edited job resumed, and `verify` passed](lost-pin-lets-an-edit-resume.md) | fixed |
| [`from_pretrained` made another model of some exports than the run had trained](export-is-not-the-trained-model.md) | fixed |
| [A job started without the adapter in its model's folder](source-s-adapter-is-dropped.md) | fixed |
| [Texts with a byte order mark, or in UTF-16, were garbled or refused blindly](texts-from-windows-are-misread.md) | fixed |
| [`TokenShards` read headers, and halves of wider ids, as tokens](header-is-read-as-tokens.md) | fixed |
| [`TokenShards` took hidden files on S3, and left out shards behind broken links](pattern-gives-other-shards.md) | fixed |
| [A fork with other weights repeated or passed over a source's examples](fork-repeats-a-source-s-examples.md) | fixed |
| [A `Mixture` that was nested, wrapped or held out never reached some examples](nested-mixture-leaves-out-examples.md) | fixed |
| [A host that is wrong in every step escapes by leaving within 32](wrong-host-leaves-before-its-check.md) | a limit |
| [A stage with no room for a witness has one update in 32 checked](updates-without-a-witness-were-sampled.md) | a limit |
| [Spot checks miss a wrong result that is not sampled, and their advice can then be wrong](sampling-misses-rare-faults.md) | a limit |
| [A failed spot check is forgotten if the run is stopped while no host reaches the store](finding-lost-in-a-stop-without-the-store.md) | cannot be fixed |
| [A layer that acts on a count that the preflight's trials do not reach is not exact, and may go unnoticed](count-that-no-trial-reaches.md) | fixed |
| [A layer that acts on the clock or on a changing file, rarely or only later, is not exact and may go unnoticed](layer-reads-the-clock.md) | cannot be fixed |
| [A `--from-save` that is refused still ends a tie](refused-going-back-ends-a-tie.md) | fixed |
| [A `join` with another etcd trains in a live run's directory](second-cluster-in-a-live-dir.md) | fixed |
| [A `zero_grad` that first keeps gradients after 53 updates is ignored](zero-grad-that-acts-late.md) | fixed |
| [A backbone that was thawed into another group trained unlike the plain loop](thaw-into-a-counted-group.md) | fixed |
| [A barred host trains alone if all who knew of its bar are gone](bar-dies-with-all-who-knew.md) | fixed |
| [A barred host's restarted worker never hears of the bar, and trains alone after a failover](restarted-worker-misses-its-bar.md) | fixed |
| [A batch lost its `requires_grad`, so layers with reentrant checkpointing were never trained](batch-loses-requires-grad.md) | fixed |
| [A causal model's unshifted labels trained in silence](labels-shifted-never-or-twice.md) | fixed |
| [A checkpoint's own `lm_head` was replaced by the embedding if its configuration tied the two](huggingface-head-discarded.md) | fixed |
| [A cluster that was restarted within 30 s did not check its data](quick-restart-skips-the-data-check.md) | fixed |
| [A constant in a host's batches was taken for a mark, although the model used it](other-constant-taken-for-a-mark.md) | fixed |
| [A dashboard showed a deleted run's losses for the next run in its directory](dashboard-keeps-a-replaced-history.md) | fixed |
| [A disputed update can be kept if no third host can check it](disputed-update-without-a-third-host.md) | fixed |
| [A failed spot check that was marked after --from-save was ignored, even if the run still built on its steps](finding-after-going-back-is-ignored.md) | fixed |
| [A failed spot check was thrown away if its worker had died](finding-dies-with-the-worker.md) | fixed |
| [A faulty host that is restarted during a tie confirms its own wrong update](restarted-host-confirms-itself.md) | fixed |
| [A fork or an export misses a change in the job](fork-ignores-changed-code.md) | fixed |
| [A fork that lists its groups in another order gets their settings swapped](fork-swaps-its-groups.md) | fixed |
| [A frozen host can undo a backup that needed no --forget-run](backup-that-nobody-recognises.md) | fixed |
| [A global or scheduler's step hook loses state that first acts beyond the trials](unsaved-state-of-a-global-hook.md) | fixed |
| [A group's count of steps fell behind in a layer that some batches did not use](group-count-with-skipped-layer.md) | fixed |
| [A hash that is reported in a quiesce is lost with its worker, and the wrong update is kept](hash-in-a-quiesce-is-lost.md) | fixed |
| [A hash that shows a wrong update is ignored if its worker is lost before the others report](reported-hash-is-lost-with-its-worker.md) | fixed |
| [A hook that reports a metric switches off two checks of the run](logging-hook-hides-checks.md) | fixed |
| [A hook that saved weights switched a check off](saving-hook-hides-a-dependence.md) | fixed |
| [A host that is caught with a wrong update keeps the same step's update of another stage](outvoted-host-keeps-its-other-stage.md) | fixed |
| [A host that slept while `steps` was raised reported the longer run as finished](old-host-reports-a-false-finish.md) | fixed |
| [A host that was barred for wrong updates trains alone after a failover](barred-host-trains-alone-after-a-failover.md) | fixed |
| [A host that was frozen or cut off brought its steps in doubt back after --from-save](old-host-undoes-from-save.md) | fixed |
| [A host that was frozen undid a backup that had been put back](frozen-host-undoes-a-backup.md) | fixed |
| [A host whose copy of the data differed in one example changed the bits in silence](stale-copy-of-the-data.md) | fixed |
| [A host with another copy of the held-out set changed the evaluations in silence](stale-held-out-set.md) | fixed |
| [A host's wrong update is kept although other hosts have disputed it](one-host-decides-a-dispute.md) | fixed |
| [A label in an object that is nearly always the same was not compared between hosts](rare-label-taken-for-a-note.md) | fixed |
| [A layer that acted on every 256th call trained on, with other bits after a resume](layer-acts-on-a-count.md) | fixed |
| [A layer that kept a value in an attribute for its backward pass got wrong steps in a pipeline](value-kept-for-the-backward-pass.md) | fixed |
| [A layer that refills the buffer it returns got wrong held-out losses, or ended the run on Gloo](reused-output-buffer.md) | fixed |
| [A layer was never trained if `optimizer` told its parameters by a dictionary attribute or by their class](marked-layer-never-trained.md) | fixed |
| [A loss that returns a mean beside a count trains in silence](mean-beside-a-count.md) | fixed |
| [A loss's count that had a gradient was detached in silence](count-with-a-gradient.md) | fixed |
| [A machine that was caught trains alone, after a restart or while the store is away](caught-machine-trains-alone.md) | fixed |
| [A mean beside a count is accepted if the loss takes only one size of batch](mean-for-one-size-of-batch.md) | fixed |
| [A model with `is_causal: false` was trained with causal attention](huggingface-is-causal-ignored.md) | fixed |
| [A norm within each of PyTorch's groups by device spanned only one layer](clipping-in-pytorch-s-device-groups.md) | fixed |
| [A pinned file may be deleted if the data set can do without it](missing-file-is-no-edit.md) | fixed |
| [A random mask in `optimizer` can hide a factor that is meant for one layer](random-mask-hides-a-factor.md) | fixed |
| [A rebuilt read-only mapping lost its attributes or its class](read-only-mapping-loses-its-class.md) | fixed |
| [A repaired group stays on one machine while a learner builds](learner-keeps-a-group-on-one-machine.md) | fixed |
| [A restarted side of a tie computes the steps before it alone](restarted-side-trains-alone.md) | fixed |
| [A restore lost a scheduler's attributes that could not be flattened](scheduler-state-dropped-in-silence.md) | fixed |
| [A resume accepts another setting that step 1 does not show](resume-with-a-late-setting.md) | fixed |
| [A resume loses an optimizer's tensors in a global](optimizer-state-in-a-global.md) | fixed |
| [A resume lost an optimizer's own tensors, and those of a hook that is a method or an object](own-attributes-left-out.md) | fixed |
| [A resume lost the state of a held optimizer, or of a helper from another file](held-state-lost-at-resume.md) | fixed |
| [A resume lost what an optimizer kept in plain attributes](optimizer-attributes-lost.md) | fixed |
| [A resume misses an edit that changes few examples](resume-compares-one-second.md) | fixed |
| [A resume on other data was accepted if the data was within objects](data-within-objects-not-compared.md) | fixed |
| [A resume takes an edit that only a later step shows](edit-that-acts-later.md) | fixed |
| [A resume thawed a layer that the optimizer had frozen](requires-grad-not-saved.md) | fixed |
| [A resume was accepted although it changed the rates of steps that were already trained](resume-with-other-rates.md) | fixed |
| [A run exited after a failed spot check without marking the store, so a plain resume was accepted](finding-never-reaches-the-store.md) | fixed |
| [A run finishes on the steps that a machine computed alone, although it has proved that machine wrong](lone-steps-of-a-faulty-machine.md) | fixed |
| [A run of revision 1 went on with a weakened auxiliary loss, or with held-out losses that depend on the layout](older-run-goes-on-with-a-warning.md) | fixed |
| [A run that fails in a tie forgets it, and the faulty side then finishes alone](failure-forgets-an-open-tie.md) | fixed |
| [A run whose directory was moved away saved into a new run at that path, which then loaded its weights](old-run-writes-into-a-new-run.md) | fixed |
| [A scheduler may first go wrong beyond the steps that are tried](scheduler-beyond-its-trials.md) | fixed |
| [A scheduler that read the weights or the gradients gave each layer another rate](scheduler-reads-weights.md) | fixed |
| [A scheduler that swapped the optimizer's function or hooked a parameter resumed with other bits](scheduler-swaps-a-function.md) | fixed |
| [A scheduler that went by its groups' positions after step 256 trained otherwise than the plain loop](scheduler-goes-by-position-late.md) | fixed |
| [A scheduler that went by the model's size got each layer's size](scheduler-by-model-size.md) | fixed |
| [A second host on a side's machine confirms its wrong update, if the first still runs](second-host-confirms-its-machine.md) | fixed |
| [A server that ignores If-None-Match was accepted](store-that-creates-twice.md) | fixed |
| [A short pause of the only other host lets a host with two workers keep its wrong update](hiccup-lets-one-host-keep-its-wrong-update.md) | fixed |
| [A smaller host that slept through a restart with other flags led the run for a while](sleeper-takes-a-restarted-run.md) | fixed |
| [A sparse gradient that came from no `nn.Embedding` reached the optimizer dense, or as whole rows](sparse-gradient-made-dense.md) | fixed |
| [A state that the replicas' hashes had rejected was adopted by the next coordinator](rejected-state-adopted-after-failover.md) | fixed |
| [A state that was reported as corrupt is adopted after a failover, if two workers of the faulty host hold it](two-condemned-workers-are-adopted.md) | fixed |
| [A step hook that is registered globally, or in `lr_scheduler`, is not checked](hook-of-a-stock-optimizer-is-unseen.md) | fixed |
| [A stop forgets an open tie, and one side then computes the disputed update alone](stop-forgets-an-open-tie.md) | fixed |
| [A stop saved and exited without waiting for the spot checks](stop-skips-spot-checks.md) | fixed |
| [A tied weight reached `optimizer` under another name than in the plain loop](tied-weight-has-another-name.md) | fixed |
| [A weight that an update has laid out anew comes back in the builder's layout](weight-s-strides-are-not-saved.md) | fixed |
| [A write through `.data` to a hook's huge tensor was not saved](huge-tensor-in-a-hook-not-saved.md) | fixed |
| [A wrong update is kept if everyone who saw the replicas' hashes differ dies before the store has that](tie-dies-with-all-who-knew.md) | fixed |
| [A wrong update that all workers of a stage share is not noticed](group-on-one-host-shares-a-mistake.md) | fixed |
| [After a flipped bit in the store, `history` prints a wrong number](flipped-bit-in-the-history.md) | fixed |
| [After a restore under the same coordinator, recomputed steps were not compared with what it had reported](own-steps-do-not-bind.md) | fixed |
| [After a tie, its faulty side can compute the steps since the checkpoint alone](side-of-a-tie-alone-before-the-tie.md) | fixed |
| [After any failure, a wrong copy of a large data set was taken for a mend](any-failure-lets-other-data-in.md) | fixed |
| [After one lost node, Slurm reported an unfinished or failed run as completed](slurm-calls-a-lost-node-completed.md) | fixed |
| [An `optimizer` that froze, hooked or scaled parameters by the whole model was applied layer by layer](whole-model-optimizer-missed.md) | fixed |
| [An auxiliary loss that an autograd function injects was divided by the batch's count](injected-auxiliary-loss.md) | fixed |
| [An earlier run could not be resumed if its scheduler had no `last_epoch`](earlier-scheduler-without-last-epoch.md) | fixed |
| [An earlier version's checkpoint resumes without what its optimizer had frozen, or kept in a small helper](earlier-checkpoint-lacks-state.md) | fixed |
| [An edit of a large data set goes unnoticed on a host that trains alone](large-data-set-on-a-host-alone.md) | fixed |
| [An evaluation depended on which micro-batches a worker had seen](evaluation-depends-on-the-layout.md) | fixed |
| [An optimizer or scheduler that acts across layers at isolated steps that no count names is accepted](rare-effect-across-layers.md) | fixed |
| [An optimizer that goes by signs could accumulate through `zero_grad` unnoticed](sign-hides-a-zero-grad.md) | fixed |
| [An optimizer that keeps gradients in its own `zero_grad` trains unlike the plain loop](zero-grad-is-never-called.md) | fixed |
| [An optimizer that looked across layers only after a warm-up was accepted](late-coupling-accepted.md) | fixed |
| [An optimizer that swaps a function on a rare gradient can resume with other bits](function-swapped-by-a-gradient.md) | fixed |
| [An optimizer's count that the preflight cannot set is left to spot checks](optimizer-counts-out-of-reach.md) | fixed |
| [An outvoted host with most of the workers was never doubted, and later trained alone](outvoted-host-clears-itself.md) | fixed |
| [An update that swapped a function or hooked a parameter resumed with other bits](update-swaps-a-function.md) | fixed |
| [Another constant is accepted if the job raises with the run's, or if its object cannot be copied](constant-that-only-its-host-can-use.md) | fixed |
| [Another constant went unnoticed within a read-only mapping](constant-in-a-read-only-mapping.md) | fixed |
| [Beyond the table of rates, `learning_rate` was asked for earlier steps just before an update](rate-asked-out-of-order.md) | fixed |
| [Beyond the table of rates, a resume compared only samples of the rates](rates-beyond-the-table.md) | fixed |
| [Beyond the table of rates, hosts with different schedules can still take turns unnoticed](schedules-take-turns-beyond-the-table.md) | fixed |
| [Extra state that a checkpoint cannot hold was assumed constant, even if the optimizer changed it](extra-state-that-cannot-be-saved.md) | fixed |
| [Gradients of float64 parameters near 1e-316 became 0](tiny-float64-gradients-become-0.md) | fixed |
| [Hosts with different schedules could each train a part of one run](hosts-with-different-schedules-take-turns.md) | fixed |
| [In a large model, an `optimizer` that reads weights and rewrites the wide ones is not compared](large-model-s-optimizer-is-not-compared.md) | fixed |
| [In a tie between two hosts on one machine, a restarted host confirms its own wrong update](restart-in-a-tie-on-one-machine.md) | fixed |
| [Layer-wise decay gave every layer the full rate](layer-wise-decay-flat.md) | fixed |
| [Layers that `add_param_group` added late were never trained](late-unfreezing-never-happens.md) | fixed |
| [Loading batches early changed some jobs' bits](early-loads-change-the-bits.md) | fixed |
| [Machines with different long or dotted host names count as one](long-host-names-forget-a-tie.md) | fixed |
| [Many later faults make the run forget a tie, and the faulty machine then finishes alone](restart-loop-forgets-a-tie.md) | fixed |
| [NumPy and PyTorch drew the same random numbers in every call](numpy-and-torch-draw-the-same-numbers.md) | fixed |
| [One side of a tie repeats its wrong update alone, and it is kept](last-side-of-a-tie-decides-it.md) | fixed |
| [Optimizers that look across parameters were accepted, and then worked on each layer by itself](coupled-optimizers-accepted.md) | fixed |
| [Sixteen refused resumes, or one damaged history file, turned off the check of recomputed steps](recorded-results-stop-binding.md) | fixed |
| [Spot checks compared neither the loss's count nor any evaluation](spot-checks-ignore-count-and-evaluations.md) | fixed |
| [Spot checks skipped the evaluations of compiled layers](compiled-evaluations-not-checked.md) | fixed |
| [TensorBoard and the dashboard showed the losses of retracted steps for good](reports-keep-retracted-steps.md) | fixed |
| [The coordinator's clipping factor has no witness](clipping-factor-has-no-witness.md) | fixed |
| [The first and the last stage loaded different batches, and the run trained on the mixture](last-stage-on-other-targets.md) | fixed |
| [The last evaluation used a cached copy of the weights of the step before](last-evaluation-used-stale-weights.md) | fixed |
| [The layers' schedulers took milestones out of one list](schedulers-share-their-milestones.md) | fixed |
| [The preflight missed a fault in the fourth of like layers, and a gradient between two ranges of layers](preflight-skips-layers-and-ranges.md) | fixed |
| [Two clusters that start at once both train in one directory](two-clusters-start-at-once.md) | fixed |
| [Two hosts of one faulty machine outvote another machine](two-joins-outvote-another-machine.md) | fixed |
| [Two hosts with different schedules trained one model together](hosts-with-other-rates.md) | fixed |
| [Two new hosts on a side's machine confirm its wrong update](two-joins-confirm-their-machine.md) | fixed |
| [What a scheduler set in an optimizer's attribute was not saved](scheduler-sets-an-attribute.md) | fixed |
| [Whole layers were never trained if one share of their parameters was empty](layers-never-trained.md) | fixed |
| [With many compiled layers, a run's bits depended on its layout](compiler-limit-changes-the-bits.md) | fixed |
| [`--set shuffle=false` meant true](set-false-means-true.md) | fixed |
| [`export --huggingface` took another model's configuration](export-takes-another-configuration.md) | fixed |
| [`learning_rate` did not reach optimizers that another one held](learning-rate-misses-held-optimizers.md) | fixed |
| [`orthogonal_` and `trunc_normal_` in `optimizer` escaped the comparison with the whole model](orthogonal-init-unseen.md) | fixed |
| [`reference` and `replay` exited 0 in mid-run if the job's code ended its process with status 0](reference-exits-0-unfinished.md) | fixed |
| [`replay` blamed a sound worker if its own copy of the data differed](replay-blames-a-worker-for-edited-data.md) | fixed |
| [`replay` blamed sound workers](replay-blames-sound-workers.md) | fixed |
| [`replay` on a live run called a checkpoint damaged that the run had merely cleaned up](replay-calls-a-cleaned-up-checkpoint-damaged.md) | fixed |
| [`run` and `export` accepted a manifest that listed no state](manifest-without-state-is-accepted.md) | fixed |
| [`status` called a `reference` with long steps dead](status-calls-a-slow-reference-dead.md) | fixed |
| [`torch.linalg.lstsq` gave other bits from call to call](lstsq-not-repeatable.md) | fixed |
| [`verify DIR --against DIR` called a run exact](verify-against-itself.md) | fixed |
| [`verify` and `export` passed a checkpoint whose weights had another shape or type](verify-passes-a-changed-shape-or-type.md) | fixed |
| [`verify` failed sound runs, and passed a fork that could not resume](verify-misjudges-forks-and-retractions.md) | fixed |
| [`verify` passed a damaged log of pins](verify-passes-a-damaged-pin.md) | fixed |
| [`verify` passed a directory whose fingerprints or hint kept every host from resuming](verify-skips-the-newer-records.md) | fixed |
| [`verify` passed a run of 0.2 whose hashes of the batches were damaged](verify-passes-older-hashes.md) | fixed |
| [`verify` passed a run whose arithmetic.json was damaged or missing, which no host can resume](verify-passes-a-run-that-cannot-resume.md) | fixed |
| [`verify` passed a run whose older checkpoint had been deleted with its folder](verify-misses-a-deleted-older-checkpoint.md) | fixed |
| [verify failed a mended run for good, if a spot check had failed after the run's end](retracted-finish-fails-verify.md) | fixed |
| [A state hash does not cover the shape of an optimizer's tensor](shape-of-an-optimizer-s-tensor.md) | not a bug |
| [A bit that flips during an update gets a valid hash, if no replica makes that update](flip-in-an-update.md) | **open** |
| [A restore kept the later values of `unchecked` attributes](restore-keeps-unchecked-attributes.md) | fixed |

## Security

| bug | status |
|---|---|
| [Whoever can write to the store can replace the weights](store-is-unsigned.md) | **open** |
| [A burst of connections ends a host whose hard limit of open files is low](burst-exhausts-a-low-limit-of-files.md) | fixed |
| [Another user of the machine could hang a run through its etcd, and read its dashboard](other-users-reach-etcd-and-the-dashboard.md) | fixed |
| [On etcd's machine, `join` listened on whichever interface came first](join-listens-on-an-unrelated-interface.md) | fixed |
| [Strangers' connections could exhaust a host, or block its dashboard](floods-exhaust-a-host.md) | fixed |
| [`export` ignored the umask](export-ignores-the-umask.md) | fixed |
| [`replay` ran whatever job a copy of a stranger's run named](copied-run-chooses-the-job.md) | fixed |
| [A forged checkpoint could put a function, a library's object or a path into an optimizer](checkpoint-could-plant-a-function.md) | fixed |
| [A host with a wrong token is not refused while the run has no coordinator](wrong-token-between-two-coordinators.md) | fixed |
| [A writer of the store could choose the file that an optimizer's hook writes to](alias-sets-a-hook-s-path.md) | fixed |
| [Another user who could write to the run's folders got code run by the owner's `replay`](store-writer-gets-code-run-by-replay.md) | fixed |
| [One forged answer from etcd crashed every host, or left them without a coordinator for good](junk-from-etcd-ends-every-host.md) | fixed |
| [Two copies of one run's directory have the same keys](copies-of-a-run-share-their-keys.md) | fixed |
| [Two swapped TCP connections changed the trained weights, with no token and no warning](message-reaches-the-wrong-worker.md) | fixed |
| [With `--exchange torch`, whoever reached Gloo's port could pose as a member](gloo-is-open-to-the-network.md) | fixed |

## Crash or hang

| bug | status |
|---|---|
| [After a restore, a few unrelated flipped bits end a sound run](flips-in-repeated-steps-blame-the-job.md) | fixed |
| [A plan for many unequal hosts takes so long that every coordinator is replaced](planning-deposes-every-coordinator.md) | fixed |
| [In a split of a large run, the sides depose each other again and again](split-halves-depose-each-other.md) | fixed |
| [Without repairs, a host's short stalls keep a long step from ever ending](hiccups-discard-every-long-step.md) | fixed |
| [Spot checks take memory that no plan counts](spot-checks-take-memory-beyond-the-plan.md) | **open** |
| [One flipped bit hung `--checks all`, evicted a sound learner, or was reported twice](flips-are-blamed-twice-or-hang.md) | fixed |
| [A stop beside a frozen host is not recorded as a stop](stop-beside-a-frozen-host-looks-dead.md) | fixed |
| [A job whose `optimizer` led to `sys.modules` never started](optimizer-that-uses-sys-hangs-the-start.md) | fixed |
| [Two hosts with wrong results can end a sound job](two-wrong-hosts-end-a-sound-job.md) | fixed |
| [A new layout keeps the third machine from deciding a spot check](tie-of-a-spot-check-ends-with-its-layout.md) | fixed |
| [After thirty attempts that all differ, no sound host ends the pause](thirty-ties-pause-for-good.md) | fixed |
| [A host aborted after its run had finished](host-aborts-as-it-exits.md) | fixed |
| [The ledger and the notes took floats that are not finite](ledger-takes-an-infinite-float.md) | fixed |
| [Expired keys for the data's S3 server hung the run](expired-keys-count-as-an-outage.md) | fixed |
| [The preflight of a layer with thousands of parameters seems to hang](preflight-is-quadratic-in-a-layer-s-parameters.md) | fixed |
| [`compile=True` with an empty cache ended in a RecursionError](listener-hears-itself.md) | fixed |
| [`run` did not wait for S3 at its start, and one brief error ended a `reference`](start-and-reference-do-not-wait-for-the-store.md) | fixed |
| [A store that was over its quota never got room again](store-over-its-quota-never-makes-room.md) | fixed |
| [An outage of the server of `TokenShards` failed the run, or cost its unsaved steps](outage-of-the-data-s-store-fails-the-run.md) | fixed |
| [Runs that started side by side pinned each other's records as data](runs-of-a-sweep-pin-each-other.md) | fixed |
| [A `Mixture` was refused for its weights at positions that the run never has](mixture-asks-beyond-the-run.md) | fixed |
| [In a lasting cut, a larger side that cannot train keeps deposing the side that can](run-never-settles-after-two-wrong-sums.md) | fixed |
| [`--retract` ended every host of a live run](retract-ends-every-host.md) | fixed |
| [With `--exchange torch`, a link that dropped large packets stopped the run for minutes](stalled-link-stops-a-run-on-gloo.md) | fixed |
| [With `--exchange torch`, a reset that only the sender got stopped the run for a minute](one-reset-stops-a-run-on-gloo.md) | fixed |
| [A paused side challenges a smaller side that trains, again and again](paused-side-deposes-the-training-side.md) | fixed |
| [A side that lacks a stage and the store keeps the leadership from a side that could train](side-without-the-store-keeps-the-leadership.md) | fixed |
| [--from-save waited for ever if reading a newer manifest gave an I/O error](unreadable-manifest-blocks-from-save.md) | fixed |
| [A MemoryError, or an exception with a huge or non-UTF-8 message, was blamed on Unbroken or paused the run](odd-exceptions-are-misreported.md) | fixed |
| [A NaN from one faulty host ends the run](nan-of-one-host-ends-the-run.md) | fixed |
| [A backup on another mount could not be resumed with a new token](backup-and-new-token-cannot-start.md) | fixed |
| [A bad host ends the run if nothing shows which host it is](bad-host-that-cannot-be-singled-out.md) | fixed |
| [A bug that hits hundreds of workers is retried for ever](faults-of-a-large-run-crowd-each-other-out.md) | fixed |
| [A call in which every worker was killed was retried for ever](killed-call-is-retried-for-ever.md) | fixed |
| [A coordinator that kept crashing was replaced for ever](crashing-coordinator-is-replaced-for-ever.md) | fixed |
| [A cut is never ended while one of its ends keeps stalling](cut-with-a-stuttering-end.md) | fixed |
| [A data set that held an .npz file crashed the start](npz-file-crashes-the-start.md) | fixed |
| [A deposed coordinator overwrote the status, even after the run had finished](deposed-coordinator-overwrites-the-status.md) | fixed |
| [A fault while a skipped step is confirmed can end the run](fault-while-a-skip-is-confirmed.md) | fixed |
| [A firewall that rejects connections caused two elections a second](rejecting-firewall-makes-elections-endless.md) | fixed |
| [A first batch that was not finite crashed the preflight](first-batch-that-is-not-finite.md) | fixed |
| [A frozen coordinator was never replaced if it had the last port of `--ports`](frozen-coordinator-keeps-the-last-port.md) | fixed |
| [A healthy worker crashed as it looked at its training thread's frames](stall-timer-reads-a-freed-frame.md) | fixed |
| [A hook that collects a pool's tasks with `as_completed` stalled the start](as-completed-stalls-the-start.md) | fixed |
| [A hook that logged through a bounded queue delayed a start by 100 s](bounded-queue-stalls-trials.md) | fixed |
| [A hook that waits for a pool of processes delays every start by minutes](process-pool-stalls-the-start.md) | fixed |
| [A host from before the salted keys is not told why it cannot join](older-host-is-not-told.md) | fixed |
| [A host of another version was not refused](host-of-another-version-waits-in-silence.md) | fixed |
| [A host that missed the run's failure stayed paused for ever, and hid the failure](host-misses-the-failure.md) | fixed |
| [A host that was cut off from all others could keep the run paused for ever](cut-off-host-outlasts-the-others.md) | fixed |
| [A host that woke after --from-save made the run fail with "the checkpoint is damaged"](old-host-fails-the-run-after-from-save.md) | fixed |
| [Healthy hosts crashed when the network returned](agent-reads-a-closed-line.md) | fixed |
| [A host waited in silence if its first load of the job hung](first-load-of-the-job-hangs.md) | fixed |
| [A restore over a thin link choked on its own repeats](restore-chokes-on-its-own-repeats.md) | fixed |
| [A checkpoint of many shards swamped the coordinator](reports-grow-with-the-square-of-the-shards.md) | fixed |
| [A checkpoint waited for ever for a writer that had never begun](checkpoint-waits-for-a-writer-that-never-began.md) | fixed |
| [A host whose terminal had closed exited as if its job had failed](closed-terminal-changes-the-status.md) | fixed |
| [A job that failed to load only in the workers left the run paused for ever](failed-loads-pause-for-ever.md) | fixed |
| [A job that mapped one of its functions over spawned processes hung every command](spawned-pool-hangs.md) | fixed |
| [A job that terminated a process of its own hung the start, or dismissed its worker](job-cannot-terminate-its-processes.md) | fixed |
| [A line break in an AWS variable hung the start](aws-variable-with-a-line-break.md) | fixed |
| [A machine that miscalculates a recomputed step ends the run, and the job is blamed](bad-machine-in-recomputed-steps.md) | fixed |
| [A malformed `--advertise` crashed the other hosts, and an interface in `--bind` hung in silence](bad-address-crashes-every-host.md) | fixed |
| [A new coordinator paused for ever a run whose workers were just large enough](successor-finds-the-workers-too-small.md) | fixed |
| [A new host replaced a live coordinator whose lease had lapsed](newcomer-unseats-a-living-coordinator.md) | fixed |
| [A new host that nobody could reach won an election and kept the leadership](unreachable-newcomer-keeps-the-leadership.md) | fixed |
| [A new host with other flags won an election, and all other hosts exited without a checkpoint](newcomer-with-other-flags-ends-the-run.md) | fixed |
| [A parameter with a `grad_dtype` of its own crashed the preflight](grad-dtype-crashes.md) | fixed |
| [A pool's task that nobody waited for delayed every start by minutes](pool-s-task-runs-in-the-trial.md) | fixed |
| [A read error under a large spilled shard killed the worker](disk-error-under-a-large-spill.md) | fixed |
| [A restarted host could not rejoin once the checkpoint of its --from-save had been pruned](from-save-locks-a-restarted-host-out.md) | fixed |
| [A run never ends if only workers that were left out as slow can write its last checkpoint](slow-worker-is-not-called-in-to-write.md) | fixed |
| [A run on the CPU failed on a host with a GPU](cpu-runs-fail-beside-a-gpu.md) | fixed |
| [A scheduler whose hook counts in the scheduler was refused](scheduler-s-hook-is-refused.md) | fixed |
| [A sound job was stopped when it thawed a whole parameter group](frozen-group-stops-the-run.md) | fixed |
| [A stop took twice --stop-timeout, or never ended if nobody read the output](stop-overruns-its-timeout.md) | fixed |
| [A temporary folder that hung under a spilled shard stopped all checkpoints](hung-temporary-folder-stops-checkpoints.md) | fixed |
| [A temporary folder that was missing, cleaned or read-only crashed the host](temporary-folder-crashes-the-host.md) | fixed |
| [A tie ends the run although a host that was mended could help to break it](mended-host-does-not-break-a-tie.md) | fixed |
| [A tie ends the run if the other hosts cannot hold the pipeline alone](pair-with-one-other-host-stays-tied.md) | fixed |
| [A tie with a witness ends a run that used to pause](witness-s-tie-ends-the-run.md) | fixed |
| [A tokenizer with threads hung the preflight](parallel-tokenizer-hangs-the-preflight.md) | fixed |
| [A training thread that stalled outside a timed call was never evicted](stall-between-calls.md) | fixed |
| [A worker crashed if an update began just as an upload ended](upload-ends-at-an-update.md) | fixed |
| [A worker that hung while it loaded the job was never replaced](worker-hangs-as-it-starts.md) | fixed |
| [After a tie has ended the run, a resume on both machines fails at once, although the faulty one is mended](mended-host-fails-at-once.md) | fixed |
| [After one tie, a restart of the larger host pauses the run for good](restart-after-a-tie-pauses-sound-hosts.md) | fixed |
| [After one tie, the loss of the faulty host pauses two sound hosts](sound-hosts-pause-after-a-tie.md) | fixed |
| [An input's gradient that was sparse, or zeros without memory, crashed the preflight](sparse-or-zero-input-gradient.md) | fixed |
| [An optimizer that copied a tied weight saw another initial value on a later stage](tied-weight-wrong-start.md) | fixed |
| [An optimizer with quantised state crashed the preflight](quantised-optimizer-state-crashes.md) | fixed |
| [Beyond the table of rates, the whole run waited while a new worker replayed the scheduler](new-worker-replays-the-scheduler.md) | fixed |
| [Checkpoints stopped while etcd was away and the coordinator's host lacked the store](no-checkpoints-without-etcd-and-the-coordinators-store.md) | fixed |
| [Doubts about three of six hosts pause the run for ever](doubts-pause-the-run-for-ever.md) | fixed |
| [If a spot check's `failed` event was lost, the mended run had to repeat the wrong results](steps-in-doubt-bind-the-mended-run.md) | fixed |
| [If a tie loses one side, and the other has two workers, the run ends](last-side-with-two-workers-ends-the-run.md) | fixed |
| [If only a host's main process froze, the whole run waited for 20 s](frozen-agent-stalls-everyone.md) | fixed |
| [Most threads could die unnoticed](threads-die-unnoticed.md) | fixed |
| [One bad host fails the job if another has two transient errors in the same step](bad-host-and-two-transient-errors.md) | fixed |
| [One host that keeps hanging, crashing or flipping bits ends the run, and the job is blamed](one-bad-host-fails-the-job.md) | fixed |
| [One host that misreads a sound checkpoint ends the run, and calls the checkpoint damaged](one-bad-read-fails-a-restore.md) | fixed |
| [One host whose messages keep getting lost stops the run for ever](host-that-loses-messages-stops-the-run.md) | fixed |
| [One host with wrong updates ties with the same replica again and again, until the job is blamed](wrong-updates-of-one-host-fail-the-job.md) | fixed |
| [One infinite number in etcd ended every host with status 70](infinite-silence-crashes-hosts.md) | fixed |
| [One preemption in the preflight made every worker of a host crash](preemption-in-the-preflight.md) | fixed |
| [One request to the store that never returned stopped a restore, or all checkpoints](one-hung-request-to-the-store.md) | fixed |
| [One worker that reaches no peer gets each healthy one evicted in its place](unreachable-worker-bars-the-healthy.md) | fixed |
| [Replicas were evicted as corrupt if the optimizer's groups were made from sets](groups-from-sets-look-corrupt.md) | fixed |
| [Saving one large tensor got its healthy worker evicted, again and again](large-tensor-evicts-its-writer.md) | fixed |
| [Some bad input gave a traceback and status 1, or a run that only paused](bad-input-gives-a-traceback.md) | fixed |
| [Sound optimizers were refused for their `zero_grad`](sound-zero-grad-is-refused.md) | fixed |
| [Sparing a hook's files made sound hooks fail](spared-files-break-hooks.md) | fixed |
| [The default of --memory missed the limit of a Slurm job](memory-limit-of-a-job.md) | fixed |
| [The preflight never ended if a layer's inputs took a sixteenth of `--memory`](preflight-loops-on-large-inputs.md) | fixed |
| [The run waited at the end of its table of rates](table-s-end-stalls-the-run.md) | fixed |
| [The wait after five kills lasted six times an earlier pause](wait-after-kills-counts-a-pause.md) | fixed |
| [Two passing ties pause a run in which every host is alive and sound](two-ties-pause-a-whole-cluster.md) | fixed |
| [Two transient wrong sums in one step can fail a sound job](two-wrong-sums-fail-the-job.md) | fixed |
| [Two wrong sums of one worker put all of its machine's lone steps in doubt](one-worker-condemns-its-machine-s-lone-steps.md) | fixed |
| [With `--checks all`, a run stays paused after its second machine is back](checks-all-pauses-for-good.md) | fixed |
| [With a garbling host, a short pause of a sound host ends the run](garbler-and-a-hiccup-end-the-run.md) | fixed |
| [With logins to etcd, a failover could take minutes, or never end](logins-to-etcd-hold-up-a-failover.md) | fixed |
| [Logins can still hold up a failover, if etcd is short of processor time](logins-swamp-a-busy-etcd.md) | **open** |
| [ZeroMQ could abort a worker that had closed a connection in mid-message](zeromq-aborts-after-a-hang-up.md) | fixed |
| [`export` of a live run began again for ever if checkpoints were cleaned up faster than it read them](export-outpaced-by-the-run.md) | fixed |
| [`replay` of a run on S3 died of a segmentation fault](replay-on-s3-crashes.md) | fixed |
| [deploy/slurm.sh never restarted a task that got SIGTERM, or that found etcd away](slurm-gives-up-a-task-that-ends-alone.md) | fixed |
| [A run that a tie had paused blamed the job when the coordinator's side was lost](successor-blames-the-job-for-a-tie.md) | fixed |
| [A coordinator that woke in a backup took the ledger for damaged](woken-host-once-did-not-rejoin.md) | fixed |

## Broken promise

| bug | status |
|---|---|
| [An edit on a data server can put sound steps in doubt](served-edit-is-blamed-on-the-job.md) | **open** |
| [A host with a very thin link can get a healthy peer evicted](thin-host-gets-its-peer-evicted.md) | **open** |
| [A mask by length was refused as another branch](mirrored-comparison-is-another-branch.md) | fixed |
| [Four layers that only log or guard are refused](layers-that-only-log-are-refused.md) | fixed |
| [A resume was now and then refused for a time that its job held](short-clock-reading-is-a-setting.md) | fixed |
| [Sound shards with a fixed pattern are refused, and their stored run then needs a fork](sound-shards-look-misread.md) | fixed |
| [A flag file for logs stops the run if the layer returns early without it](debug-flag-with-an-early-return.md) | **open** |
| [A `collate` that clips a stored tensor in place is stopped in the second epoch](collate-that-clips-in-place-is-stopped.md) | **open** |
| [The pins of examples would have swamped a large run's coordinator](pins-swell-a-large-run-s-messages.md) | fixed |
| [One key on S3 can make a whole folder unreadable](listing-fails-for-one-key.md) | **open** |
| [A host that stalls briefly now and then changes the layout for ever](hiccups-keep-changing-the-layout.md) | fixed |
| [One host's thin link holds the whole run to its speed](thin-link-holds-the-run-to-its-speed.md) | fixed |
| [The loss of all relays at once evicts healthy workers](loss-of-all-relays-evicts-healthy-workers.md) | fixed |
| [With sites and racks, the whole model sat on one worker beside spares](lone-worker-wins-over-one-rack.md) | fixed |
| [A coordinator that gets too little of a core keeps the lead beside an idle host](starved-coordinator-keeps-the-lead.md) | fixed |
| [The dashboard and `status` have small faults](small-faults-of-the-dashboard.md) | **open** |
| [With `--wandb`, a set that a resume adds lacks its first point](followed-tracker-lacks-a-first-point.md) | **open** |
| [`unbroken plan` is about 20% too hopeful on separate hosts](plan-is-too-hopeful-on-separate-hosts.md) | **open** |
| [A killed upload of over 4 GiB leaves its parts on S3](killed-uploads-leave-parts-on-s3.md) | **open** |
| [Some late or false evictions on busy machines are unexplained](unexplained-evictions-under-load.md) | **open** |
| [The manual's DPO loss, and a module that sums its own loss, were refused as means](sum-is-taken-for-a-mean.md) | fixed |
| [In the first hour after a boot, `eps=1e-8` was taken for a reading of the clock](eps-is-taken-for-a-clock.md) | fixed |
| [Unchanged data was refused at another path, if an array held its paths or Arrow its fingerprint](moved-data-in-an-array-is-refused.md) | fixed |
| [One host that could not read the data's S3 stalled all the others](late-data-read-stalls-all-replicas.md) | fixed |
| [A new run whose first load was interrupted reported `restored`](interrupted-first-load-is-called-a-restore.md) | fixed |
| [Under churn, a full worker exceeded `--memory`](replaced-bucket-stays-in-memory.md) | fixed |
| [Each checkpoint waited for one delete after another](checkpoints-wait-for-deletes-in-a-row.md) | fixed |
| [Uploads over a thin link were repeated while they got on](uploads-choke-on-their-own-repeats.md) | fixed |
| [A simulation's test failed only after another test](tests-find-what-others-left.md) | fixed |
| [On busy hosts, a dead worker's last sighting moved forward, and its eviction was late](sightings-grow-younger.md) | fixed |
| [The export lacks the extra state of a `model` itself](export-lacks-the-model-s-extra-state.md) | fixed |
| [A run that was extended kept the rate that its scheduler had for the step after the end](next-rate-outlives-a-new-end.md) | fixed |
| [TensorBoard lacked the first evaluation of a set that a resume had added](new-set-lacks-its-first-point.md) | fixed |
| [A fork took its parent's own export for another model](own-export-is-another-model.md) | fixed |
| [A future that was chosen in a default, or written with a slash, was refused](future-in-a-default-is-refused.md) | fixed |
| [`evaluate` always failed on a live run whose model builds slowly](evaluate-loses-the-race-with-pruning.md) | fixed |
| [A coordinator that was elected after the run had finished evicted healthy workers](successor-evicts-a-finished-run.md) | fixed |
| [Hosts that started one after another all connected to the coordinator](trickling-crowd-is-not-seen.md) | fixed |
| [A run went back to step 0 without a `restored` event](return-to-step-0-is-not-reported.md) | fixed |
| [After a long outage of the store, one crash stopped the run](messages-grow-with-an-outage.md) | fixed |
| [With thousands of metrics, a piece of the history outgrew the largest message](large-events-outgrow-a-message.md) | fixed |
| [A newcomer's emergency checkpoint could leave a gap in the history](newcomer-s-stop-leaves-a-gap.md) | fixed |
| [Live hosts wrote their evidence into a backup that was put back](old-hosts-write-evidence-into-a-backup.md) | fixed |
| [`unbroken stop` missed a host that was starting, frozen or cut off](stop-misses-a-starting-host.md) | fixed |
| [Gemma 3 and ModernBERT, as a `model`, stop at the first batch with padding](late-padding-stops-a-module.md) | fixed |
| [A count for a log is refused if it shares a dictionary with a setting](count-among-settings-is-refused.md) | fixed |
| [A `collate` with its own generator was refused with a false cause](own-generator-in-collate-blames-a-layer.md) | fixed |
| [A copy in spare memory took a worker past `--memory` at a hand-over](copy-in-memory-exceeds-the-limit.md) | fixed |
| [`---` at the top of a YAML file refused a resume](yaml-marker-refuses-a-resume.md) | fixed |
| [Flat tokens in a file named .npy were refused](flat-tokens-named-npy.md) | fixed |
| [The advice to fork a fork skipped examples a second time](advice-to-fork-keeps-spent-flags.md) | fixed |
| [No run could start in a full store](full-store-refuses-every-start.md) | fixed |
| [The workers of one host together filled `TMPDIR`](copies-of-all-workers-fill-tmpdir.md) | fixed |
| [A sound run with a compiled float from `random` is refused at a resume](compiled-random-float-needs-a-fork.md) | **open** |
| [An Emu3 trained, but `export --huggingface` refused it](emu3-cannot-be-exported.md) | fixed |
| [A new coordinator repeats a cut-off host's eviction of a worker that it hears](new-coordinator-repeats-a-false-eviction.md) | fixed |
| [Only `status` knows of a stop that its coordinator did not record](only-status-knows-of-an-emergency-stop.md) | fixed |
| [Two simulated runs evict a worker just after the deadline](eviction-just-after-the-deadline.md) | fixed |
| [A worker that is lost with every host that knew of it gets no event](worker-is-lost-with-all-who-knew-of-it.md) | **open** |
| [No host can join while every member lacks the store](no-join-without-the-store.md) | **open** |
| [A firewall that begins to reject a host's connections costs an election](new-firewall-rule-costs-an-election.md) | fixed |
| [After two hangs that ended by themselves, a third in the same call is noticed late](third-hang-is-noticed-late.md) | **cannot be fixed** |
| [A coordinator that was behind with its messages delayed a stop by two deadlines](backlog-delays-a-stop.md) | fixed |
| [A dead worker's eviction was shown twice after a failover](newer-layout-redates-an-eviction.md) | fixed |
| [A host that wakes as the run ends can report a dismissed worker as evicted](late-winner-evicts-a-dismissed-worker.md) | fixed |
| [Hosts that woke one by one put off another's eviction](waking-hosts-put-off-an-eviction.md) | fixed |
| [A dead worker's eviction was shown twice after two failovers](awaited-worker-is-redated.md) | fixed |
| [A host that came back from a cut delayed the evictions of others](returning-host-delays-evictions.md) | fixed |
| [Evictions waited for an etcd that was waiting for a core](private-etcd-waits-for-a-core.md) | fixed |
| [After a failover that took the relays, the run had no watchers for over a deadline](dead-relays-leave-no-watchers.md) | fixed |
| [A restart with few `--ports` took its own port for a frozen run](restart-waits-for-its-own-port.md) | fixed |
| [An outage of the data's S3 server holds up a stop, and silences `reference`](outage-of-the-data-holds-up-a-stop.md) | fixed |
| [A host never reads a renewed certificate for etcd](renewed-certificate-is-never-read.md) | fixed |
| [A hang is noticed late in a first call, or in one that has been slow twice](slow-call-looks-like-a-hung-one.md) | **cannot be fixed** |
| [Where two faults look alike, an eviction is late in one or false in the other](late-or-false-evictions.md) | **cannot be fixed** |
| [If several faults overlap, an eviction can be late, missing or false](seeds-with-late-evictions.md) | fixed |
| [A new watcher evicted the worker of a host that had never been told of it](watcher-that-a-host-never-knew.md) | fixed |
| [A coordinator repeated a cut-off host's evictions, which could hide true ones](verdict-counts-against-a-worker-that-is-heard.md) | fixed |
| [Evictions are late if most hosts die just after the coordinator has made way for them](doubt-outlives-its-hosts.md) | fixed |
| [A coordinator whose link flaps reports the other hosts' workers as evicted](flapping-coordinator-evicts-the-healthy.md) | fixed |
| [In a cut, a larger side that trained but could not save kept the leadership](side-that-cannot-save-keeps-leading.md) | fixed |
| [A quota that stays exceeded leaves a listed checkpoint without its files](exceeded-quota-leaves-a-checkpoint-without-files.md) | fixed |
| [A compiled layer makes a float64 of a mask times a number from `random`](compiled-mask-times-a-random-float.md) | fixed |
| [The job's own optimizer is refused if its groups come from a configuration](own-optimizer-with-configured-groups.md) | fixed |
| [The rule of one set of metrics for a launch kept sound workers out](metrics-of-a-launch-lock-out-workers.md) | fixed |
| [`--retract` on a live run ended a healthy host](live-retract-ends-a-slow-host.md) | fixed |
| [`replay` blamed a worker for an older fork's first weights](replay-blames-an-older-fork.md) | fixed |
| [A stored run could not raise its steps, since two hashes had changed their meaning](stored-hashes-changed-their-meaning.md) | fixed |
| [More steps were refused if each step read a file of the same name](later-files-of-one-name.md) | fixed |
| [The guards for older runs refused sound ones](guards-refuse-sound-stored-runs.md) | fixed |
| [A resume could not turn `global_batch` into a function, or add a metric with more epochs](allowed-changes-are-refused.md) | fixed |
| [A wrong variable at the upgrade locked out the right job](upgrade-pins-a-wrong-variable.md) | fixed |
| [A host that kept stalling for less than the deadline held the whole run back](stuttering-host-holds-the-run-back.md) | fixed |
| [Sound uint16 shards are refused if every other id is below 8](pairs-look-like-wider-tokens.md) | fixed |
| [A file that another program wrote beside shards that are read in C stopped the run](bystander-beside-shards-read-in-c.md) | fixed |
| [CI passed although its fault tests were skipped](ci-passes-without-its-fault-tests.md) | fixed |
| [`status` called a run dead that had stopped in order on a slow store](stopped-run-on-a-slow-store-is-called-dead.md) | fixed |
| [A resume was refused for changes that the manual allows](allowed-changes-are-refused.md) | fixed |
| [A configuration of pydantic turned off the spot checks](pydantic-turns-off-the-spot-checks.md) | fixed |
| [A fork would not replace the export of its first checkpoint](fork-refuses-its-own-export.md) | fixed |
| [A store can need room for more than four checkpoints](room-for-four-is-not-always-enough.md) | **open** |
| [An eviction is late if the coordinator fails just before it, and no election fits in the rest of the deadline](election-outlasts-the-rest-of-a-deadline.md) | **open** |
| [A stop during a large run's failover stalled, and evicted the relays' own workers](stop-in-a-large-failover-stalls.md) | **open** |
| [A successor whose core is full waits for lost workers for two deadlines](busy-successor-awaits-the-lost.md) | **open** |
| [If etcd is away in a failover, evictions are late](evictions-need-etcd-in-a-failover.md) | **open** |
| [A busy coordinator evicts workers whose reports it has yet to read](busy-coordinator-evicts-unread.md) | fixed |
| [A host that became a relay and a watcher took ten more file descriptors](watcher-s-descriptors.md) | fixed |
| [A killer that strikes only within one call is taken for a memory limit](killer-that-acts-as-a-memory-limit.md) | cannot be fixed |
| [A new layout's handshakes hold up a worker's heartbeats](handshakes-hold-up-heartbeats.md) | fixed |
| [A process that was forked while its host was briefly stopped never ran, which cost the host its worker](starved-agent-costs-its-worker.md) | fixed |
| [A successor evicted the hosts whose relays had frozen with all watchers](successor-trusts-an-old-table.md) | fixed |
| [A sum over a ragged or packed batch was refused as a mean](ragged-sum-is-refused-as-a-mean.md) | fixed |
| [A winner that nobody had found reported all workers as evicted](unfound-winner-evicts-everybody.md) | fixed |
| [A worker that had just returned from a cut was evicted again](worker-is-back-before-its-agent.md) | fixed |
| [A worker that has recovered from a stall is evicted when it next misses its pings for a second](stall-counts-again-after-a-missed-ping.md) | fixed |
| [A worker that takes no commands is evicted late if it also stalls, or is cut off one way](deaf-worker-gets-a-new-deadline.md) | fixed |
| [A worker that was killed during its hand-over was never evicted](killed-leaver-is-never-evicted.md) | fixed |
| [After a loss of power, a run with relays went on only after the deadline](restore-waits-behind-dead-relays.md) | fixed |
| [After the loss of half of the hosts, a host evicted healthy workers](notices-evict-training-workers.md) | fixed |
| [If etcd is emptied while all hosts are down, a first host without its mount trains on its own disk](late-mount-and-an-emptied-etcd.md) | cannot be fixed |
| [A --from-save that is still on the restart line is obeyed again if a later finding advises the same step](restart-line-lifts-a-finding.md) | fixed |
| [A Hugging Face model from scratch left its activation's parameters uninitialised](activation-left-uninitialised.md) | fixed |
| [A bit flip during a pause also got the workers that were given the state evicted as corrupt](flip-in-a-pause-blames-the-receiver.md) | fixed |
| [A compiled layer that kept coming to a worker used up the compiler's variants, and stopped a sound run](rebuilt-layers-use-up-variants.md) | fixed |
| [A coordinator that could only send dismissed the watchers](deaf-coordinator-dismisses-the-watchers.md) | fixed |
| [A coordinator that has just been cut off reports an eviction, and its successor repeats it](cut-off-coordinator-s-eviction-is-repeated.md) | fixed |
| [A coordinator that was cut off reported the healthy workers as evicted](cut-off-coordinator-evicts-the-healthy.md) | fixed |
| [A coordinator that was paused again and again kept its leadership, and evicted late](starved-coordinator-evicts-late.md) | fixed |
| [A cut between two workers is overlooked after a layout that never stood](cut-forgotten-after-an-unfinished-layout.md) | fixed |
| [A cut between workers was ended late if the coordinator died during a new layout](new-layout-withdraws-a-charge.md) | fixed |
| [A cut-off coordinator reported the others as evicted after the run had finished](old-coordinator-evicts-after-the-end.md) | fixed |
| [A cut-off coordinator that misses its rival in the store reports healthy workers](store-hides-a-rival.md) | fixed |
| [A data set that kept a file open was refused](open-file-refused.md) | fixed |
| [A dead worker is reported twice if the coordinator dies just after the first report](dead-worker-reported-twice.md) | fixed |
| [A dead worker was reported again by a coordinator that had missed its eviction](dead-worker-is-reported-again.md) | fixed |
| [A death is in the history twice if an outdated coordinator reports it first](dead-worker-twice-in-the-history.md) | fixed |
| [A deleted timeline record was reported as too many elections](deleted-timeline-record-is-misnamed.md) | fixed |
| [A failed worker is never reported if all hosts that knew it are away during a failover](only-sleeping-hosts-know-the-worker.md) | fixed |
| [A finding that is marked after the new timeline's coordinator has read the history can stop the run once](late-finding-stops-the-recomputation-once.md) | fixed |
| [A hang for which a worker was evicted raised the timeout of its next one](stall-raises-its-own-timeout.md) | fixed |
| [A hook that first logged after the preflight's trials ended the run](late-log-stops-the-run.md) | fixed |
| [A hook that is a bound method stopped a sound run when it first changed its copy of the weights](method-hook-stops-the-run.md) | fixed |
| [A hook that only logs made each step slower than the last](logging-hook-slows-every-step.md) | fixed |
| [A host that had no time to find the last coordinator gets none to find the next](short-term-counts-as-a-long-silence.md) | fixed |
| [A host that joined a live run with --from-save reported a going back that never happened](joining-host-reports-a-false-going-back.md) | fixed |
| [A host that was refused had already bound the run to its later rates](refused-host-rewrites-the-record.md) | fixed |
| [A host that woke during a failover put off other workers' evictions](frozen-host-s-roster-delays-an-eviction.md) | fixed |
| [A host with a slow cache is taken for a copy, if it starts before the coordinator](cached-mount-of-an-early-host.md) | fixed |
| [A host with the old `--dir` resumes the copy that a move left behind](old-path-locks-out-the-moved-run.md) | fixed |
| [A job that sends large tensors between stages was refused with a `--memory` that it would keep to](plan-far-above-the-peak.md) | fixed |
| [A job with a compiled update took almost three times as long to start](compiled-update-starts-slowly.md) | fixed |
| [A large constant in a hook slows every step](large-constant-in-a-hook-is-slow.md) | fixed |
| [A late dataclass that two places referred to stopped the run](record-held-twice-stops-the-run.md) | fixed |
| [A layer whose spot checks always raised got no warning if another stage on its host passed](layer-that-always-raises-in-checks.md) | fixed |
| [A model of about 700 layers never started, and one of 600 made a failover's eviction late](deep-model-stalls-the-coordinator.md) | fixed |
| [A new coordinator evicts an awaited worker at once in a large run, or before a restore](awaited-worker-evicted-at-once.md) | fixed |
| [A new host that wins while the others lack etcd can evict their healthy workers](winner-evicts-hosts-that-lacked-etcd.md) | fixed |
| [A new watcher evicted a healthy worker at once](new-watcher-evicts-at-once.md) | fixed |
| [A new worker that freezes is evicted late if its last report is delayed](delayed-report-of-a-new-worker.md) | fixed |
| [A one-way cut just before a failover is ended late, if no peer watches the worker](one-way-cut-before-a-failover.md) | fixed |
| [A one-way cut just before a pause of the coordinator is ended late](one-way-cut-just-before-a-pause.md) | fixed |
| [A pause of the coordinator that ended just before an election made an eviction late](pause-early-in-a-silence-delays-an-eviction.md) | fixed |
| [A pause of the coordinator that was too short for a failover delayed an eviction](pause-of-the-coordinator-delays-an-eviction.md) | fixed |
| [A paused coordinator that had been replaced reported an eviction when it woke](replaced-coordinator-reports-on-waking.md) | fixed |
| [A process id or a host's name in a batch's own dictionaries or tensors was taken for other data](process-id-outside-an-object.md) | fixed |
| [A rank, a folder or a random id that collate put into a batch's own dictionary was taken for other data](other-mark-of-a-process-in-a-batch.md) | fixed |
| [A refused `--from-save` closed a run to the earlier release](refused-from-save-leaves-the-marker.md) | fixed |
| [A repaired step's `seconds` leaves out the time before the repair](repaired-step-understates-its-time.md) | fixed |
| [A restarted worker held the run up while it computed every rate since its host had started](restarted-worker-recomputes-rates.md) | fixed |
| [A run that ended on a borrowed store was shown as dead, and its history lacked the end](borrowed-store-misses-the-end.md) | fixed |
| [A run whose `steps` was lowered to its saved step finished without evaluating it](lowering-steps-skips-the-last-evaluation.md) | fixed |
| [A run with no faults changed its layout again and again](calm-run-changes-its-layout.md) | fixed |
| [A run's end was not recorded if the host that lent its store failed just then](lender-fails-at-the-end.md) | fixed |
| [A server without bulk deletes kept every checkpoint](server-without-bulk-delete.md) | fixed |
| [A short stall that begins at the end of a slow election gets its worker evicted](hiccup-at-the-end-of-an-election.md) | fixed |
| [A silent name server got the workers that dialled a name evicted](silent-name-server-evicts-the-healthy.md) | fixed |
| [A sound job was refused, since `optimizer` registered its hook twice on a tied weight](tied-weight-hooked-twice.md) | fixed |
| [A sound run of one host gives way to a host that has another run's checkpoints at the same path](lone-run-gives-way-to-a-leftover.md) | fixed |
| [A stalled newcomer, or a worker that died with the coordinator, was never evicted](worker-forgotten-in-a-failover.md) | fixed |
| [A stalled worker that wakes into a one-way cut gets a new deadline](stall-that-ends-in-a-one-way-cut.md) | fixed |
| [A stray file among the logs made `verify` and `history` fail on a sound run](stray-file-damages-the-history.md) | fixed |
| [A successor counted its predecessor's pause twice, and evicted a worker late](pause-counts-twice-in-a-failover.md) | fixed |
| [A successor took a stall that had just ended for a cut, and evicted the healthy peer](successor-takes-a-stall-for-a-cut.md) | fixed |
| [A tie that ends the run is reported for an earlier step](tie-s-error-names-an-earlier-step.md) | fixed |
| [A winner reported the workers that still followed a coordinator without etcd](winner-reports-a-rival-s-workers.md) | fixed |
| [A worker exceeded `--memory` in an evaluation, if its job fitted only in lockstep](evaluation-breaks-the-lockstep.md) | fixed |
| [A worker is evicted as cut off a second after the cut has healed](dial-outlasts-a-cut.md) | fixed |
| [A worker that stalls twice across a failover gets its healthy peer evicted](second-stall-across-a-failover.md) | fixed |
| [A worker that stalls twice in a row gets its healthy peer evicted](second-stall-looks-like-a-cut.md) | fixed |
| [A worker that took no commands and then froze was evicted late](deaf-worker-that-freezes-is-evicted-late.md) | fixed |
| [A worker that waited for the copy of a large sample was evicted](wait-for-a-sample-counts-as-a-stall.md) | fixed |
| [A worker that was slow again soon after it had recovered stayed out ever longer](second-slow-spell-lengthens-the-wait.md) | fixed |
| [A worker that was slow for a few seconds stayed out for twelve deadlines](briefly-slow-worker-stays-out.md) | fixed |
| [A worker was evicted as cut off a second after its cut had ended](stale-connection-after-a-cut.md) | fixed |
| [A worker with many equal layers exceeded the plan in some runs](holes-left-by-gradients.md) | fixed |
| [A worker's deadline started anew when the coordinator changed](deadline-starts-anew-in-a-failover.md) | fixed |
| [A worker's death is not reported after two unfinished layouts without it](worker-left-out-by-two-unfinished-layouts.md) | fixed |
| [A wrong layer time was never corrected, so healthy workers were left out as slow, or the layout never settled](wrong-layer-time-is-blamed-on-workers.md) | fixed |
| [A wrong update that the run had discarded could still stop it, if its worker was away at the time](discarded-update-stops-a-sound-run.md) | fixed |
| [After --from-save, the metrics named a checkpoint that was set aside, and ignored the new ones](metrics-name-a-checkpoint-that-was-set-aside.md) | fixed |
| [After a clean stop, status could say that the run was killed](clean-stop-reported-as-killed.md) | fixed |
| [After a coordinator's crash, a worker was evicted for under a second of silence](healthy-worker-evicted-after-a-crash.md) | fixed |
| [After a loss of power, a dead coordinator's pulse got the real directory refused as a copy](pulse-outlives-a-loss-of-power.md) | fixed |
| [After a refused --from-save, `status` said that a finished run was at step 0](status-after-a-refused-going-back.md) | fixed |
| [After a return to a checkpoint that was set aside, the steps in between were not read](detour-hides-recorded-steps.md) | fixed |
| [After a short pause the coordinator waited for etcd, and an eviction was late](pause-waits-for-etcd.md) | fixed |
| [After the loss of every whole table, evictions were hidden or missing](incarnations-start-again.md) | fixed |
| [After two quick failovers, a long silent worker was evicted late](second-successor-waits-for-a-long-silent-worker.md) | fixed |
| [An `optimizer` that gives each matrix a random sparse mask was refused by chance](random-mask-refused.md) | fixed |
| [An `optimizer` that zeroes whole parameters at random was refused by chance](random-zeroing-refused-by-chance.md) | fixed |
| [An error that every host had counted towards the eviction of one of them](shared-error-counts-against-one-host.md) | fixed |
| [An eviction for a cut between two workers was late if the layout or the coordinator changed meanwhile](late-complaint-in-a-failover.md) | fixed |
| [An eviction that hosts have shown is missing from the history if the coordinator dies next](shown-eviction-is-not-in-the-history.md) | fixed |
| [An eviction's time is earlier than the crash that caused it](eviction-predates-its-cause.md) | fixed |
| [An export lacks sparse buffers, and extra state that is not one tensor](export-needs-strict-false.md) | fixed |
| [An isolated host that wins a second time reports the healthy workers](isolated-host-wins-again.md) | fixed |
| [An object in a batch that notes its process was taken for other data](process-id-in-a-batch.md) | fixed |
| [An old checkpoint is reported again, and `verify` then fails a sound run](old-checkpoint-is-reported-again.md) | fixed |
| [An older run that multiplied its injected mean loss by a fixed count is refused](mean-weighted-on-purpose-is-refused.md) | fixed |
| [An optimizer that acted on the length of a saved deque was refused](saved-deque-refused.md) | fixed |
| [Emergency checkpoints pile up](emergency-checkpoints-pile-up.md) | fixed |
| [Errors and crashes in the job's code can go uncounted](failures-of-the-job-go-uncounted.md) | fixed |
| [If only slow workers held a layer whose time was too long, the layout could change for ever](slow-workers-hide-a-wrong-layer-time.md) | fixed |
| [In a few simulated runs, an eviction is needless or late](seeds-with-wrong-evictions.md) | fixed |
| [In a large run, a failover can evict healthy workers whose first packets are slow](failover-in-a-large-run.md) | fixed |
| [In a partition, `restored` named a step older than one that the other side had reported as saved](restore-older-than-a-reported-save.md) | fixed |
| [In a two-way pipeline, a micro-batch could pass through fewer workers than `--stages`](two-way-skips-stages.md) | fixed |
| [Kills from outside failed a sound job if they kept striking one call and no step got through](storm-in-one-call-fails-the-job.md) | fixed |
| [LoRA with `ensure_weight_tying` was refused as a lazy module](tied-adapters-are-refused-as-lazy.md) | fixed |
| [Most of a gradient was lost in the integer sum, and the run gave no warning](dropped-gradients-without-warning.md) | fixed |
| [On a slow network, the all-reduce got healthy workers evicted](busy-link-evicts-healthy-workers.md) | fixed |
| [One worker's hiccups make the run wait for any frozen worker until its eviction](hiccups-switch-off-suspicion.md) | fixed |
| [Processes that a job started outlived the run](job-processes-outlive-the-run.md) | fixed |
| [Some workers of a host stay out long after its bar has ended](barred-host-returns-only-in-part.md) | fixed |
| [TensorBoard counted an eviction twice after a failover](tensorboard-counts-an-eviction-twice.md) | fixed |
| [The coordinator sometimes stepped down just as the store came back for everyone](needless-failover-when-an-outage-ends.md) | fixed |
| [The coordinator stepped down if the whole store vanished just as a checkpoint began](needless-failover-when-an-outage-begins.md) | fixed |
| [The coordinator stepped down if the whole store vanished while it wrote a manifest](needless-failover-during-a-commit.md) | fixed |
| [The documented alert never fired for a run that had never saved](no-alert-before-the-first-save.md) | fixed |
| [The export of a model with `checkpoint_wrapper` did not load into that model](export-of-wrapped-layers.md) | fixed |
| [The history has a gap if the run returns to steps whose mark was deleted](gap-after-deleted-marks.md) | fixed |
| [The logs grow until a small store takes no checkpoint](logs-fill-the-store.md) | fixed |
| [The trials at late counts sent false entries to a helper process](late-trials-reach-a-helper.md) | fixed |
| [Two stalls around a failover got a healthy peer evicted as cut off](two-stalls-look-like-a-cut.md) | fixed |
| [Two stalls with a report between them counted as one](two-stalls-add-up.md) | fixed |
| [Under an S3 prefix with a backslash, a run seemed to have no history](s3-prefix-with-a-backslash.md) | fixed |
| [What a data set put into its own objects in only some loads was taken for a cache](attribute-taken-for-a-cache.md) | fixed |
| [What a layer cached in a data set's objects was taken for other data](cache-in-a-data-set-s-object.md) | fixed |
| [When a cut healed, the last hosts to reach a new coordinator lost their workers](last-to-come-over-is-evicted.md) | fixed |
| [While the only worker of another machine was left out, the same layout was made again at every step](idle-worker-halts-every-step.md) | fixed |
| [With --exchange torch, a worker's port stayed open for a moment after its link was in use](port-sealed-after-its-link-was-in-use.md) | fixed |
| [With large examples, a worker takes more than `--memory`](large-batches-exceed-the-plan.md) | fixed |
| [With no fault, a worker used more memory than `plan` said, and than `--memory` allowed](worker-exceeds-the-plan.md) | fixed |
| [Without etcd, the loss of a second host delayed the eviction of the first](later-loss-restarts-the-wait-for-a-rival.md) | fixed |
| [`chaos` passed a late eviction, and looked for no false one](chaos-passes-a-late-eviction.md) | fixed |
| [Where hosts take turns at the coordinator, a healthy one that had lost its relays was evicted](hosts-without-a-route-are-evicted.md) | fixed |
| [A coordinator that wakes can make a death count twice, if a watcher had reported it](woken-coordinator-repeats-an-eviction.md) | **open** |
| [The death of a barred worker could have no event](death-of-a-barred-worker-had-no-event.md) | fixed |
| [With few micro-batches, a newcomer that would help stayed a spare](useful-newcomer-stays-a-spare.md) | fixed |
| [If all of a host's relays fail together with something else, an eviction can be late or false](evictions-when-all-relays-fail.md) | **open** |
| [`export` called a sound checkpoint damaged, if a return to it had been cut short](export-during-a-return.md) | fixed |
| [`status` called a killed run live if another run had the same --ports](another-run-on-the-same-port.md) | fixed |
| [`status` calls a run dead that was killed just after `finished`](finished-run-is-called-dead.md) | fixed |
| [`status` said `dead` of a run that trained while no host reached the store](status-calls-a-training-run-dead.md) | fixed |
| [`status` said `unknown` and `live` of a copy of a live run](status-of-a-copy-is-unknown.md) | fixed |
| [`verify` failed a sound run that had restored one of its retracted steps](retracted-restore-fails-verify.md) | fixed |
| [`verify` misses a changed digit in the records of the job](job-records-have-no-checksum.md) | fixed |
| [`verify` reported a lost checkpoint if the run went back while it read](verify-during-a-going-back.md) | fixed |
| [A test of joins fails when pids wrap around](join-test-and-wrapped-pids.md) | fixed |
| [--forget-run uses up the timeline that --timeline names](backup-uses-up-the-named-timeline.md) | not a bug |
| [--retract refuses other learning rates in the steps that it discards](retract-still-checks-rates.md) | not a bug |
| [After --from-save, a JSON reader that has only doubles rounds a layout's generation](generation-beyond-a-double.md) | not a bug |
| [A joiner whose clock was ahead replaced a live run's learning rates](skewed-joiner-rewrites-the-rates.md) | fixed |
| [A restarted host undid a later `--keep-saves`](restart-resets-what-is-kept.md) | fixed |
| [A start deleted a whole checkpoint that neither the ledger nor the history named](start-deletes-an-unreported-checkpoint.md) | fixed |
| [`--retract` let a machine that had been caught compute the retracted steps alone](retract-lifts-a-bar.md) | fixed |
| [`verify` failed a sound run for the losses of an attempt that a tie had discarded](verify-counts-a-tied-attempt.md) | fixed |
| [`verify` failed a sound run whose replicas had been corrupt long before](verify-distrusts-a-worker-for-good.md) | fixed |
| [A paused run's stop saved, but reported no `saved` event](poll-swallows-a-stop-s-saved-event.md) | fixed |
| [A cluster that was frozen for 10 s lost its unsaved steps to a starting host](frozen-cluster-loses-the-run.md) | fixed |
| [A store that was full for 10 s cost the checkpoint that is kept for silent hosts](full-store-drops-the-reserve.md) | fixed |
| [A second bad machine could still end the run](second-bad-machine-ends-the-run.md) | fixed |
| [A host whose store was a copy that is kept in sync joined a paused original](synced-copy-joins-the-original.md) | fixed |
| [A host that went wrong and then died took its open checks with it](host-dies-with-its-open-checks.md) | fixed |
| [A metric that was added to a live run's job put sound checkpoints in doubt](metric-edited-within-a-launch.md) | fixed |
| [An export missed a patch of transformers that used none of the job's code](export-misses-a-package-s-patch.md) | fixed |
| [An export missed a small edit of a constant](export-misses-an-edited-constant.md) | fixed |
| [An export's configuration did not load as the run's](export-s-configuration-loads-otherwise.md) | fixed |
| [An exported adapter loaded with other scales, or only in part](exported-adapter-loads-otherwise.md) | fixed |
| [A job in bfloat16 loses part of its source's adapter](merge-into-bfloat16-loses-training.md) | fixed |
