# Failures in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

Unless a case below says that the run fails, it ends with the same bits as `unbroken reference`, no step is missing from
`unbroken history`, and no surviving worker is restarted.

A *deadline* on this page is the value of `--deadline`, 5 s by default. The *store* is the run's `--dir`. A worker's *peer
replicas* are the other workers of its stage's data-parallel group. [Architecture](../../docs/architecture.md) explains the mechanisms.

Usually a worker or a host dies or stalls. The run evicts it within the deadline, recomputes its share of the step on the others, and takes it back
when it returns. The run goes back to a checkpoint only if no worker is left with a confirmed copy of some layer. You need do nothing.

## A worker

| if a worker | then |
|---|---|
| crashes | It is evicted as soon as its connection closes. If its [relay](cluster.md#hundreds-of-hosts) died with it, it is treated as frozen. The step is [repaired](#an-interrupted-step) without it, unless the step was already committed. Its host restarts it, up to `--max-restarts` times. |
| freezes, or is cut off from the network | After about a tenth of a deadline of silence (0.3 s at least) it is *suspected*: the run continues without it, provided that other workers hold its layers and most workers still report. The run waits for a worker that stalls during an update, unless two [parties](#a-bad-host) are left to check that update. The worker is evicted only if it stays silent, and then within the deadline. When it is back, it [catches up](#a-new-or-returning-worker). Each further eviction makes it wait longer to rejoin. |
| keeps stalling, each time for less than the deadline | If that takes over a fifth of the time, and costs more than its host adds, the run warns and gives it no work, provided that the others form a pipeline. It is back within six deadlines of its last stall. |
| is slow | Within the step, it offloads micro-batches to peer replicas that are ahead, as far as they have memory for them. In later steps it is assigned fewer micro-batches or layers, or none if it costs more time than it saves. It gets them back when it recovers: a worker without work is tried again after two deadlines, and then ever less often, up to twelve. One stall is not slowness, and neither is a layer that has become costlier on every worker that runs it. |
| hangs in your code | It is evicted within the [call's timeout](#long-calls), which for quick calls is the deadline. The eviction's reason names the call. After twice the timeout, its host kills and restarts it, if `--max-restarts` allows a restart. |
| stalls between two calls, as in a signal handler or a finaliser | The same, with the deadline as the timeout, or `--call-timeout` if that is longer. If your code keeps using the processor there, it gets 24 times that. |
| hangs while it loads the job | Its host warns, kills it and starts another, if `--max-restarts` allows. The limit is the [preflight's timeout](#long-calls), plus ten times what the load took in the preflight. It doubles with each start that is killed. |
| waits for spot checks on a host whose main process is frozen | It is evicted within the deadline. It returns when that process wakes, or after 20 s. Its work then goes unchecked until the process wakes. |
| raises an exception in your code | The work is [retried](#exceptions) on other workers, with a warning. |
| cannot reach another worker, but still reaches the coordinator | The run evicts as few workers as it takes to leave no broken link. Of a link's two ends, that is the one with more cuts of late, unless it is its stage's last worker. They return once they reach those peers again. If the run is paused and they outnumber those peers, the peers are evicted in their place. |
| has a connection reset | The step is repaired if a message was lost. If the connection was to the coordinator, the worker is evicted and returns at once. The run waits 0.4 deadlines for it rather than restore a checkpoint, unless its host says that it has died. |
| cannot write to the store, gets no answer from it, or finds it unmounted | After a deadline, its peer replicas write its checkpoint shards, with a warning, until it can write again. If none of a stage's workers can write, they are [left out](#a-bad-host) after two deadlines, and checkpoints wait only if the others are too few. |
| gets no answer from the store while it loads a checkpoint | After two deadlines (10 s at least), more workers of its group read the checkpoint, and one of them passes it on. A host that has failed twice is [left out](#a-bad-host). If too few can read it, the run keeps trying, and its warnings and `status` say so. One read that hangs is [repeated](checkpoints.md#when-the-store-has-trouble). |
| fails in Gloo three times at one step, with the same peers | The run warns, and uses `--exchange zeromq` until the coordinator changes. A connection that is reset counts as a failure, as does one whose packets go unanswered for half a deadline, and at least 3 s. |
| has a bit flip in its weights or optimizer state | Its hash reveals the flip before its gradient is applied. Only that worker is evicted. It drops its state and fetches a copy from a peer replica. A flip during the update, between the hashes before and after it, counts as a wrong update. |
| computes a wrong update | The majority of the group's [parties](#a-bad-host) wins. In a tie, as between two replicas or two machines, nobody can tell which is right: the whole group is reported `evicted` as corrupt and drops its state, and the run goes back to the last checkpoint. Those processes keep running, and are in the next layout, unless it [happens again](#a-bad-host). A [witness](#a-bad-host) counts as a member of the group. |
| is lost during an update, and leaves its stage on one machine | An update that two machines began counts only with both hashes. So the run warns, and goes back to the last checkpoint. If the coordinator is lost too, the same holds for two workers of one machine. A stage on three machines is not affected by the loss of one. |
| computes wrong gradients from a correct state | A [spot check](spot-checks.md) finds it, within 50 steps if the fault is persistent. If that singles out its machine, the run bars it and [goes back by itself](spot-checks.md#when-a-check-fails). Otherwise the run exits 1, and names the steps in doubt and the checkpoint to go back to. |
| is lost, and was the last to hold some layer | The run goes back to the last checkpoint, and reports `restored`. A worker that no `layout` event lists for that layer may still have a complete copy: a new worker, or one that was just being moved to that stage. Then nothing is lost. |
| is lost, and too few remain for one pipeline | The run reports `paused`, and continues by itself when there are enough workers. |

The deadline counts from when the worker last showed that it hears the coordinator and has taken its command. Only a coordinator can go on without a worker, but the event needs none. Three hosts are *watchers*.
While the coordinator is silent, they ask all hosts which workers are running, and if most answer, they evict those that nobody sees. A host also evicts its own frozen worker. No host shows an eviction twice.

If a worker is suspected when the final checkpoint is committed, `finished` waits until the worker is back or evicted, which is within the deadline.
A host that misses the end of the run, and then finds etcd gone, reads in the store that the run has finished, and exits 0.

## An interrupted step

A step that loses a worker is *repaired*: the survivors keep their finished passes, and the lost worker's peer replicas
recompute its micro-batches. The `layout` event then has `repaired: true`. Repair also works after several deaths at once,
after a death during a repair, and under a new coordinator. The step is instead computed from its start if

- the run has `--no-repair`, or `--memory` has no room for the tensors that a repair needs;
- so little of the step was done that a repair is no quicker;
- the step was already being computed a second time, because a gradient did not fit the integer sum's scale;
- a stage is down to one worker while another stage has workers to spare;
- the lost worker had sent tensors that differ from what its replacement computes.

## A new or returning worker

A new worker builds its layers while the others train, and gets a copy of the state from several of them during a step. It joins when that step ends,
or in its repair. If the copy takes longer, it applies each step's summed gradient until it has caught up. Only then does a `layout` event list it. The others do wait for it if

- it falls 64 steps behind, or as many steps as there is memory for;
- it failed while it was catching up, or other workers' faults have interrupted it twice;
- new workers outnumber the others, or the others are too few for a pipeline. A long step then starts over with all workers;
- steps are so long that sending its state takes less than a twelfth of a step.

Changing the layout briefly stops every worker. So new workers that arrive together join as one batch, and wait a step at most for each other if they add a sixteenth to the run. In a run of more than
about a hundred workers, a small batch waits for more, or for the next change of layout. That wait ends after about a minute.

A worker that missed at most one update keeps its state. It rejoins at the end of the step in which it returns, and
is sent only the summed gradients that it lacks, if its peer replicas had the memory to keep them. If it returns before the
others have continued, it keeps its place and is sent nothing. If it is not worth stopping the others for, it waits as a new worker does.

## A bad host

While the other hosts can hold a pipeline and reach the store, one host's faults do not end the run, provided that the others' results
single it out. The coordinator keeps a record of
faults by machine, by host and by worker, and a new coordinator inherits it. When faults repeat, the work is retried without that machine,
or as much of it as the pipeline can spare. If that succeeds and the faults have been frequent, it is *barred*, with a warning.

| fault | retried without it after | barred after | for, in deadlines |
|---|---|---|---|
| [an exception](#exceptions) | 1 | 3 | 6 to 48 |
| a call that times out or crashes | 2 | 3 | 1 to 48 |
| a bit flip | 2 | 3 | 0.25 to 48 |
| an update or a gradient sum that differs from a replica's | 2 | 2 | 3 to 768 |
| a message to or from it is lost or malformed, a tensor between stages is changed on its way, or its all-reduce adds wrongly | 3 | 4 | 1 to 48 |
| it cannot read a checkpoint, or it alone finds that damaged | 2 | | until the next step |
| its stage has no worker that can write a checkpoint | 1 | | until it can write and the next checkpoint is committed, or the others cannot write either |

Each relapse doubles the bar. A fault or a bar is forgotten after 100 steps and 60 deadlines, but a bar for wrong results only with `--from-save`. A barred host keeps running, sends any state that only
it holds, and has a place again at once if the others become too few. If ten attempts have lost its messages, it hands that state over through a checkpoint. If that lacks a writer while others reach the store, the run goes back to the last checkpoint.

**A disputed update or sum counts only once two parties have computed it.** Each machine is one *party*, since its workers may share a mistake. Machines are told apart by their host names.
Among workers of one machine, each host is a party, and among those of one host, each worker.

- Until the disputed step, each side needs a replica of another party. If there is none, but a third party could decide the tie or two can share a stage, it must reproduce the history's hash of all state instead.
  In the disputed step it may be alone, but its results are dropped unless its side, or its new result, is confirmed. Each of its other results must equal another party's from an earlier attempt.
- In that step, results that only a side's machine has computed are dropped too, unless that machine now gets the disputed one right. That costs a restore if it held a whole stage.
- In a tie between machines, a restarted host is the same side as before, and so are all hosts on its machine. On one machine, two hosts count as two only if they have run at the same time, and a later host may be any side that has ended.
- After a second tie, both sides are left out. If the others are too few for that, workers change places so that a third host computes the result, or else the sides' neighbours do. The side that it confirms is cleared.
- If no third host can, but some machine repeats its results or the machines differ about a sum, the run pauses until another machine joins or a host is restarted. That takes four ties on two machines, and six more for each further one. It also pauses if only one side is left, or if two machines keep differing after a third was lost in the dispute or one of them was barred.
- Otherwise the run ends with status 1 after the fourth tie, and names both sides. So it does after the third if too many workers are in dispute for another attempt, and after 30 even if results repeat.
- A worker whose results have been wrong twice never trains without a replica, and a host that was barred for that never trains without one on another host. If its whole machine was barred, that takes another machine, also after a restart.
- To give a worker a replica, hosts that were left out are taken back, and fewer stages are tried. Failing that, the run pauses rather than trust it, until another host joins or you resume with `--from-save`.

**Each mismatch, and each bar for wrong results, is in [the ledger](checkpoints.md#the-ledger) before training goes on,** so it outlives every process. If the store is away then, the run waits,
with a warning. A new coordinator reads the ledger before it lets one machine hold a stage. Only workers that have trained without a break since the ledger was
last read are exempt, so a failover does not wait for the store. If the ledger then shows that a machine which trained alone had been caught, those steps are put in doubt. A mismatch lasts until its step is done. Going back ends all mismatches, and `--from-save` without `--retract` also ends the bars.

Replicas cannot reveal a mistake that all of them share. So each stage gets workers of two machines, where the others can spare one. Otherwise it gets a *witness*:
a worker of another machine that holds the stage beside its own, takes part in its all-reduce, and applies every update. That costs the stage's state in memory, and about 6 bytes a parameter on the network in each step.
If no worker has that memory, another machine repeats [samples](spot-checks.md) of the updates.

Each worker checks the coordinator's loss, gradient norm and clipping factor before it applies them. If they are wrong, the step is computed again, with a warning. The third time, the run saves the step before and exits 1.

A machine that is alone in a run has no check. If others join, and within 100 steps prove two of its workers (or its only one) wrong twice each, or a spot check that may be about it fails, the run exits 1 and puts the steps that it computed alone [in doubt](spot-checks.md#when-a-check-fails).

## The job

A job that fails loses no good step: the run first saves the last step that its workers agreed on. If the failure destroys their state, as a crash does, it saves that step before the third attempt. It gives that up, with a warning, if the checkpoint
stands still for `--stop-timeout`. `unbroken reference` saves that step too. Nothing is saved if results have differed between replicas or from the history, or a spot check has failed.

A call into your code that times out or crashes on one worker after another ends the run with status 1, and the message names the call.
That takes three attempts, and corruption takes four. The attempts that failed only on one host, or one worker, do not count if the run can do without it.
An error in Unbroken's own code also ends the run with status 1. So do these, if no step gets past them:

| if | then |
|---|---|
| Workers get SIGKILL, or exit with status 0, in the same call at the same step. | After five attempts the run warns, and the workers wait for six times the longest attempt, or two deadlines. If they are not killed meanwhile, the run fails after eight attempts, and names the call. Kills that strike waiting workers or other calls as well are taken for a storm, and never end it. |
| The kernel kills workers for lack of memory. | The run fails after four attempts. Here too, one host's attempts do not count if the run can do without it. |
| The coordinator crashes again and again. | After its second crash, a host leaves the elections to the others for a while. The run fails after three crashes on hosts other than the one with most, or after four in `run`. A host exits 1 after eight of its own. |
| A worker fails to load the job five times in a row, and the run has been paused for 12 deadlines. | Its host stops as on SIGTERM, and exits with the job's error. |

A host that was cut off, frozen or still starting when the run failed reads the failure in the store, and exits with the same status and message.
A host that is launched after the failure resumes the run, unless the run failed on a checkpoint that is still damaged. `status` shows the failure until then.
Telling the two apart for a host that was starting takes clocks that agree to within the time between the failure and the restart.

### Exceptions

An exception from the data set, `collate`, a layer, the loss or an optimizer update, in a step or an evaluation, causes a warning.
The step is retried without the host that raised. If the other hosts are too few for a pipeline, only the worker that raised is
left out, and if even that worker is needed, it takes part in the retry. Workers that were left out rejoin after the step.

| if | then |
|---|---|
| The same call raises in three attempts, or ten attempts at one step fail. The attempts of one host do not count if the run can do without it, nor towards the three if several hosts raised. | The run ends with status 1 and your traceback. From the third attempt on, each attempt waits a second. |
| A host has raised in three of the last 100 steps, and other hosts completed those steps. | Its workers are `evicted`, with the error as the reason. They may return after 6 deadlines, doubling each time up to 48, or at once if the run pauses. In a run on a single host, this rule applies to each worker. |
| An update raised on the only worker that holds a layer. | Its state may be half updated, so the run goes back to the last checkpoint. |

A refusal of the job is not retried. A loss or gradient that is not finite is tried once more in a run of several hosts, without the host that had it first, if that can be spared.
If the number is then finite, that counts as a [failed spot check](spot-checks.md#when-a-check-fails), which singles out the host's machine if the second attempt did without it.
Otherwise the run saves the step before, and exits 1. With `on_nonfinite="skip"` it skips the step instead, unless it has several machines and the same one got that number both times.
The checks before step 1 (the *preflight*)
and `unbroken reference` have no other worker to retry on: they try to load an example three times, and stop at any other exception.

### Long calls

A step has no time limit. A single layer call, example load or optimizer update has a timeout:

| case | timeout |
|---|---|
| with `--call-timeout T` | T. |
| by default | The longer of the deadline and three times this call's longest duration on this worker or in its host's preflight, not counting first calls. A call that overran counts only if it is as slow again within two steps, or overruns a second time. A warning says when the timeout exceeds the deadline. |
| a first call, which may compile | At least ten times its longest duration in the preflight. Some calls get 24 times the longer of T and the deadline: a layer's builder, a call that the preflight did not make, and the first call of each kind of layer in a worker that was not restarted. |
| in the preflight | 24 times the longer of T and the deadline, plus 30 s, for each call. |

Time that a worker spends in `torch.compile`, Triton, Numba or `cpp_extension` does not count, for up to 120 times T or the
deadline. So a recompilation for a new shape evicts nobody. Set `--call-timeout` if a call is usually quick but occasionally
takes longer than the deadline.

These timeouts apply only to a worker that still sends heartbeats. A worker that is frozen or cut off is evicted within the deadline, and so is a worker
whose call holds Python's GIL throughout. Such a call should take at most half the deadline. PyTorch's operators release the GIL.

## The coordinator and etcd

| if | then |
|---|---|
| The coordinator crashes. | Any host starts a new one, which learns everything that it needs from the workers. |
| The coordinator freezes, or is cut off. | A new one takes over after 0.3 deadlines at the soonest, and after about 0.5 on real machines or in a [large run](cluster.md#hundreds-of-hosts). The old one resigns when it is back. The run continues without the workers of its host. They are evicted only if they stay silent, and then within the deadline. |
| The coordinator is cut off together with etcd's leader. | The same happens once etcd has a new leader. That adds up to 2 s with etcd's default timeouts. |
| The coordinator's host cannot write to the store, or gets no answer from it, but other hosts can write. | The coordinator steps down after a deadline in any of three cases: another host keeps writing to the store for a checkpoint; no other host had a share in that checkpoint and none reports trouble; or only the manifest is left to write and other hosts' trial writes succeed. Otherwise it stays, and warns that checkpoints are delayed. If it should step down while etcd is unavailable, it uses the store through another host's worker instead. |
| The coordinator's host cannot read the store when the run must go back to a checkpoint. | The coordinator steps down after a deadline of errors, or two deadlines of silence, if another host has workers. Without etcd, it reads through one of those. If no host can read the store, they take turns. |
| The coordinator reaches etcd, but not most workers. | It lets one of their hosts replace it, after about half a deadline. The same holds if it was cut off before it was elected. It reports none of those workers as evicted. |
| The coordinator reaches neither etcd nor more than half of the workers. | It trains on with the workers that it has, and reports the others once the store shows no later coordinator, after 0.8 deadlines (4 s at least). If it lost etcd and most workers in the same moment, it is probably cut off itself. Then it names them in a warning within the deadline, and reports them when etcd is back. |
| The coordinator lacks etcd, and a host that has lost it elects another. | Its other hosts see that in etcd, and go over to the winner. If they cannot reach the winner, and it misses most workers, they replace it. Hosts without etcd are left out until they have it again. |
| The coordinator's process is paused again and again, as by swapping or a processor quota. | It steps down at the second pause of over 0.15 deadlines (0.5 s at least), if workers ran meanwhile and etcd is available. |
| A new host wins an election, but the others cannot reach it, or it has other flags. | They replace it within about a deadline, unless it has more workers than they had. It then waits, or exits 2 if its flags differ. |
| Both sides of a partition reach etcd. | One leads, and the other waits. A side that can train comes first, then one that reaches the store, and then the one with more workers. The other side takes over once it is the better one, as when it gets the store back. |
| The network is partitioned. | Each side that has a coordinator and a pipeline keeps training, and computes the same bits. A side that is behind the other side's checkpoint loads it. It reports `restored` only if that checkpoint is still the newest once it is loaded, and otherwise loads again. Afterwards the run continues from the side that got further. `status` shows that side. `history` has both sides' events. `--json` skips a `saved` or `restored` that reaches the host only after a later checkpoint. |
| etcd loses its leader, its quorum or its disks, or its name cannot be resolved. | Training and recovery continue. Only elections and new hosts wait for etcd. It may come back empty. If that happens during an election, two coordinators may win, and one of them resigns. No host leaves the winner for the loser, but a host that found the loser first needs etcd to find the winner. |
| The private etcd of `unbroken run` dies. | `run` starts another. If that keeps dying as it starts, and there is no coordinator, `run` fails and prints etcd's last output. |

**A minority evicts nobody by itself,** since it cannot tell the others' death from its own cut. It needs answers from most hosts, or else etcd, where every side of a cut says which workers it has.
So `evicted` can be late if half of the hosts, or the coordinator and all three watchers, are lost while etcd is away, or when too little of a deadline is left for an election.
[The journal](../bugs/late-or-false-evictions.md) has the reasons.

## What is not noticed

- A worker that is lost together with the coordinator and every host that knew of it. It gets no `evicted` event.
- A wrong gradient, or a wrong update of a stage on one machine without a witness, that is too rare for the [spot checks](spot-checks.md#what-sampling-can-miss).

The [open bugs](../../README.md#known-issues) list the cases in which the code falls short of this page.
