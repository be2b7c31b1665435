# The journal

The journal records why Unbroken is built as it is. Each entry covers one decision, and opens with the problem, the options and the result.
The rest of an entry has every option that was tried with its measurements, what failed, and our wrong guesses.
Entries describe the code at the time. [The docs](../docs/architecture.md) say what is true now.

To understand the design, start with [gradient-sum.md](gradient-sum.md), [commit.md](commit.md) and [repair.md](repair.md). [bugs/](bugs/README.md) has one file for each bug, with its cause, its fix and its test.

- local-12, cluster-64, short-64, cluster-512 and large-model are [benchmark settings](../benchmarks/README.md#settings).
- **The ideal** is the summed speed of one plain PyTorch loop on each core. **The peers** are the other trainers that we compare with.
- A **race** is a timed comparison of variants, which usually take turns so that the machine's drift affects them alike. A **storm** is a run under a seeded series of faults.
- Some scripts and raw results that entries name have left the tree. Commit `fae5830` has them: `git show fae5830:benchmarks/NAME.py` for a script
  such as `race.py`, and `git show fae5830:benchmarks/results/NAME` for a result. To run such a script, check that commit out.
  [This table](readable-step.md#the-renaming) translates the words of that commit.

## Getting the same bits on any layout

| entry | subject |
|---|---|
| [gradient-sum.md](gradient-sum.md) | Gradients are summed as integers, so the order of the additions does not matter. |
| [one-optimizer-per-layer.md](one-optimizer-per-layer.md) | Each layer has its own optimizer, so the result cannot depend on how the model was cut into stages. |
| [sealed-update.md](sealed-update.md) | An update reads no other layer's values, and all that it can reach is saved or never changes. |
| [sealed-after-step.md](sealed-after-step.md) | `after_step` reads only constants and its layer's state, and writes only the values of buffers. |
| [prefetch.md](prefetch.md) | Token shards, mixtures, and why the process that loaded ahead was deleted. |
| [mixtures.md](mixtures.md) | A mixture is told where it stands, and a fork goes on in each of its sources. |
| [pinned-data.md](pinned-data.md) | Data is pinned by its contents when it is first used, so an edit cannot change the bits. |
| [outside.md](outside.md) | A layer that can act on a clock, a changing text or another layer's global is stopped. Logs are not. |
| [unmade-checks.md](unmade-checks.md) | A check that could not run refuses the job, and a guess needs a second computation. |
| [example-pins.md](example-pins.md) | What a data set returns is always pinned, whatever reads it. |
| [unpinned.md](unpinned.md) | Data that cannot be pinned, and a start that cannot compare, are refused unless the job declares it. |
| [one-arithmetic.md](one-arithmetic.md) | Only the newest arithmetic is kept. An older run resumes with its bits, or goes on as a fork. |
| [own-names.md](own-names.md) | A recipe gets the names of the uncut model, and checkpoints keep theirs. |
| [state-not-bytecode.md](state-not-bytecode.md) | A cut module's layers compare state around each call, and pass on what a later branch can reach. |
| [shared-replay.md](shared-replay.md) | A stage's layers share one run of `forward`, if their copies of a block are shown to be alike. |
| [whole-modules.md](whole-modules.md) | An ordinary module is cut by replaying its own `forward` from a log, and its routers can count. |
| [untouched-module.md](untouched-module.md) | The layers must have the initial values, losses and gradients of the module itself, built without the tape. |
| [whole-sources.md](whole-sources.md) | A pretrained model gets every tensor of its source, or is refused. |
| [huggingface.md](huggingface.md) | Each layer of a Hugging Face decoder runs its part of the model's own `forward`. |
| [held-out-sets.md](held-out-sets.md) | Several held-out sets are one evaluation inside, and several events outside. |
| [recipes.md](recipes.md) | bfloat16, checkpointing and `compile` wrap a layer's call. One tracker run for one training run. |
| [preflight.md](preflight.md) | Before step 1, the layers are compared with a plain PyTorch loop, and a job that differs is refused. |
| [leftovers.md](leftovers.md) | A count, a generator or a flag that a pass leaves behind is refused, unless it goes only into logs. |
| [spot-checks.md](spot-checks.md) | A fresh process recomputes samples of each step, to find inexact jobs and faulty machines. |
| [chain-check.md](chain-check.md) | A spot check also runs a layer together with the next ones, if they could tell its outputs from copies. |
| [portable-arithmetic.md](portable-arithmetic.md) | How to get the same bits on Intel and AMD processors, and what it costs. |
| [platforms.md](platforms.md) | What broke on other Pythons, PyTorches and S3 set-ups, and how each is tested. |

## Surviving faults

| entry | subject |
|---|---|
| [commit.md](commit.md) | A step is applied on every worker or on none. |
| [orders.md](orders.md) | `save`, `stop` and `drain` are signed files in the store, which only the coordinator reads. |
| [steps-that-were-shown.md](steps-that-were-shown.md) | After a crash, a forecast in the status and a note on each host say which steps count as trained. |
| [bounded-history.md](bounded-history.md) | Messages carry the newest unrecorded steps, and the rest travels in pieces. |
| [what-an-order-owes.md](what-an-order-owes.md) | An order succeeds only on a record that covers the highest reported step. |
| [checked-sums.md](checked-sums.md) | Each addition and rounding of the integer sum has a witness, most of them in every step. |
| [step-costs.md](step-costs.md) | Why the spot checks' budget of time was undone, and what the integer sum, the hashes and Python cost a step. |
| [guards-off-the-critical-path.md](guards-off-the-critical-path.md) | Spot checks leave during the step and run on idle cores. Copying the state in the background gained nothing. |
| [cold-code.md](cold-code.md) | An account of all that a worker spends beyond a plain loop, and the most that a leaner executor can gain. |
| [checks-all.md](checks-all.md) | With `--checks all`, another machine repeats every pass before the vote. |
| [cuda.md](cuda.md) | Training on GPUs, built and tested without one. |
| [cuda-probes.md](cuda-probes.md) | A throwaway port on a real GPU: which bits repeat, and what exactness costs. |
| [evidence.md](evidence.md) | An update counts only with both replicas' hashes, and a run that finds a faulty machine goes back by itself. |
| [bad-machines.md](bad-machines.md) | Telling a bad machine from a bad job, in recomputed steps and in ties. |
| [repair.md](repair.md) | After a fault, only the lost micro-batches are recomputed, and new workers catch up in the background. |
| [earlier-state.md](earlier-state.md) | Workers copy their state in idle time, and undo an update that has failed or lost its witness. |
| [optional-work.md](optional-work.md) | One function runs all work that may be given up, and never ends a process. |
| [last-passes-and-twins.md](last-passes-and-twins.md) | A departed host's last step is checked afterwards, and a lone worker makes each update twice. |
| [one-sweep.md](one-sweep.md) | Large parameters are checked, updated and hashed block by block, and each hash covers only what is about to be read. |
| [cost-of-a-fault.md](cost-of-a-fault.md) | A fault's aftermath cost more than its repair. Newcomers now join within a step, and nobody waits for another's load. |
| [failure-detection.md](failure-detection.md) | Telling dead, stuck and cut-off workers from slow ones. |
| [call-timeout.md](call-timeout.md) | A call into the user's code may outlast the deadline, and a hang is still noticed. |
| [patience.md](patience.md) | A suspicion is weighed against the work that it discards. |
| [retries.md](retries.md) | Telling a transient error in the user's code from a bad host and from a bug. |
| [rendezvous.md](rendezvous.md) | Electing a coordinator through etcd, without making any step wait for etcd. |
| [launches.md](launches.md) | A host joins the live cluster by a proof that it shares the store, or else launches anew and fences the last. |
| [which-side-leads.md](which-side-leads.md) | In a lasting cut, being able to train counts before size. |
| [failover.md](failover.md) | Replacing the coordinator within the deadline, even when etcd's leader fails with it. |
| [deadline.md](deadline.md) | A worker's deadline survives a failover, and a coordinator suspects itself first. |
| [watchers.md](watchers.md) | A failure detector that outlives the coordinator. |
| [one-clock.md](one-clock.md) | One clock for each worker, and whose word counts in an eviction. |
| [heartbeats.md](heartbeats.md) | What heartbeats cost, and sending them in bursts. |
| [abandoning-gloo.md](abandoning-gloo.md) | Leaving a blocked Gloo process group without ending the process. |
| [evaluation.md](evaluation.md) | Evaluating a held-out set as part of the next step, so that it survives faults as a step does. |

## Checkpoints

| entry | subject |
|---|---|
| [checkpoints.md](checkpoints.md) | A checkpoint with many writers counts completely or not at all. |
| [what-may-be-deleted.md](what-may-be-deleted.md) | One function gives checkpoints up, and a finding reaches only the timelines that build on its steps. |
| [ledger.md](ledger.md) | One chain of entries in the store decides who may write and what was saved. |
| [emergency-checkpoints.md](emergency-checkpoints.md) | Workers save a stop by themselves, with or without a coordinator. |
| [checkpoint-speed.md](checkpoint-speed.md) | Checkpoints without a stall, a faster export, and `--keep-every`. |
| [many-shards.md](many-shards.md) | Reports, deletes and listings for checkpoints of 36,000 shards. |
| [thin-links-to-the-store.md](thin-links-to-the-store.md) | Which uploads and reads are repeated on a thin link. |
| [checkpoints-under-churn.md](checkpoints-under-churn.md) | A checkpoint outlives its writers and its coordinator. |
| [no-guesses.md](no-guesses.md) | A lost ledger, a changed buffer and an unknown source are left to the user, and a grown source goes on. |
| [forks.md](forks.md) | A new run begins from another's checkpoint, with a changed recipe. |
| [distributed-checkpoints.md](distributed-checkpoints.md) | A run begins from a torch.distributed.checkpoint, and exports one, a layer at a time. |
| [one-table.md](one-table.md) | Imports, exports and forks match every entry of the model's `state_dict`, both ways. |
| [another-future.md](another-future.md) | A resume may replace the schedule, a mixture's weights and the evaluation, if no trained step changes. |
| [late-schedules.md](late-schedules.md) | A new schedule or an import steps its schedulers once for all layers, or not at all. |
| [edited-resumes.md](edited-resumes.md) | Refusing a resume whose data or code has changed where the preflight does not look. |
| [store-trouble.md](store-trouble.md) | Two bugs: checkpoints stopped when two hosts lost the store, and a full store was reported late. |

## Schedules, planning and balancing

| entry | subject |
|---|---|
| [schedules.md](schedules.md) | 1F1B, interleaved and zero-bubble schedules, compared. |
| [two-way.md](two-way.md) | A two-way pipeline, and orders of passes compared on 64 hosts. |
| [planner.md](planner.md) | Fitting the cost model that chooses the stages, the cuts and the data-parallel groups. |
| [unequal-hosts.md](unequal-hosts.md) | Cuts follow each stage's own memory, a small host may stay a spare, and each layer is kept in two racks. |
| [planning-budget.md](planning-budget.md) | A plan's work is counted and bounded, and the coordinator takes its turns between the slices. |
| [thin-links.md](thin-links.md) | Finding the host whose link is thin, by a speed test with a control. |
| [sites.md](sites.md) | Pricing and measuring the link between sites. |
| [newcomers-and-churn.md](newcomers-and-churn.md) | When a newcomer stays a spare, what a replaced host costs, and pipelines for large mixed pools. |
| [first-layout.md](first-layout.md) | Why starts of one job differed in their layout. |
| [balancing.md](balancing.md) | Moving work off slow workers between steps, and back. |
| [steady-layouts.md](steady-layouts.md) | Why calm runs changed their layout, and what a new layout must now earn. |
| [idle-hosts.md](idle-hosts.md) | Designs against waiting on one-core hosts, ranked in a model and tried on 64. |
| [offloading.md](offloading.md) | Balancing within a step, by handing backward passes to peer replicas. |
| [rerouting.md](rerouting.md) | Deciding during the step who runs a micro-batch: the designs, an oracle, and 128 hosts. |
| [work-stealing.md](work-stealing.md) | Offers from the helper in place of rerouting, more workers for later groups, and hosts that stall. |
| [the-calm-step.md](the-calm-step.md) | What stealing, pings and thirteen other rules each cost on real hosts, the race against `bbf2f81a` on 64, and false alarms. |

## Communication

| entry | subject |
|---|---|
| [all-reduce-backends.md](all-reduce-backends.md) | Three all-reduce implementations, compared. |
| [all-reduce-shape.md](all-reduce-shape.md) | How the all-reduce is divided into hops and messages, chosen with a cost model. |
| [activations-on-gloo.md](activations-on-gloo.md) | Sending activations through torch.distributed, compared with ZeroMQ. |
| [packing.md](packing.md) | Lossless encodings for gradient sums and activations, compared. |
| [network-price.md](network-price.md) | What a byte and a message cost, and how the planner accounts for that. |
| [packets.md](packets.md) | What a packet really costs, and why workers talk over plain sockets. |

## Speed on one machine

| entry | subject |
|---|---|
| [step-overheads.md](step-overheads.md) | Where a step's time goes besides its forward and backward passes. |
| [cost-of-passes.md](cost-of-passes.md) | Why a pass costs more than in a plain loop, item by item. |
| [cheaper-passes.md](cheaper-passes.md) | Splitting a backward pass with one call of autograd, compared with other ways to make passes cheaper. |
| [gemm.md](gemm.md) | Our own GEMM kernel, for the AMD processors on which PyTorch's is slow. |
| [lent-sums.md](lent-sums.md) | Replicas on one host read each other's sums where they lie, and a host's or a site's sums leave it once. |
| [limits-on-one-machine.md](limits-on-one-machine.md) | The guards' cost by alternate steps, wide groups in a storm, and five ways to shorten a step that did not pay. |
| [reduce-tail.md](reduce-tail.md) | What the all-reduce's tail and the pings cost on real hosts, and the shapes that were tried. |
| [short-steps.md](short-steps.md) | Where a short step goes on 64 hosts, and what shortens its tail. |
| [waiting-for-the-slowest.md](waiting-for-the-slowest.md) | Layouts for a large head, the all-reduce within a host, and balancing that did not pay. |
| [one-machine.md](one-machine.md) | Shared memory, pings, schedules and the end of a step, with twelve workers on one machine. |
| [checks-side-by-side.md](checks-side-by-side.md) | The preflight on all cores, early loads of the job, and `plan` for large models. |
| [shared-verdicts.md](shared-verdicts.md) | Later hosts take over the preflight's verdict, and import transformers once. |
| [starting.md](starting.md) | Shortening the time from the command to the first layout. |
| [a-shorter-start.md](a-shorter-start.md) | Why returning hosts repeated the checks, what now overlaps, and why step 1 was computed twice. |
| [spare-sums.md](spare-sums.md) | Step 1 also sums at the likely scales, and so is computed once. |
| [starting-side-by-side.md](starting-side-by-side.md) | The survey runs in lanes, slow hosts take over a verdict, and the fastest go first. |
| [the-start-on-real-hosts.md](the-start-on-real-hosts.md) | Step 1 waited for the hypervisor's pages, and a crowd for the store. What each change gained on 100 hosts. |
| [like-for-like.md](like-for-like.md) | Our published figures were unfair: the baselines lacked our GEMM, and torchft had lost some of its replica groups. |
| [a-fair-storm.md](a-fair-storm.md) | Two of our settings left torchft's workers idle in a storm. Also a last look at our step, and at first layouts. |
| [zeros-in-gradients.md](zeros-in-gradients.md) | The GEMM skips the gradients of padded tokens, with the same bits. |

## Many hosts and large models

| entry | subject |
|---|---|
| [cluster-64.md](cluster-64.md) | Speed, and the cost of each kind of fault, on 64 hosts. |
| [real-hosts.md](real-hosts.md) | What the redesigned trainer costs on separate hosts. |
| [device-layer.md](device-layer.md) | The interface between the trainer and a device. |
| [scale.md](scale.md) | A thousand workers under one coordinator. |
| [relays.md](relays.md) | Relays batch the hosts' messages, so that few connections end at the coordinator. |
| [large-runs.md](large-runs.md) | Planning for large runs: stragglers, returning hosts, needless layouts and too many peers. |
| [where-the-time-goes.md](where-the-time-goes.md) | The main job on 497 hosts beside its limit: each phase of the start and of a step, and why the last hosts were last. |
| [computing-on.md](computing-on.md) | Workers compute on while learners join, and while a successor gathers them. |
| [bounded-load.md](bounded-load.md) | However many hosts arrive or return, and however slow it is, the coordinator gets no more than it can read. |
| [faults-at-size.md](faults-at-size.md) | A layout's trial outlasts faults, few hosts keep the whole table, a late spare takes over, the relays leave the first rack, sightings keep their age, and a successor inherits the speeds. |
| [stand-ins.md](stand-ins.md) | The hosts behind a lost relay replace it by themselves, so mass losses and splits evict no healthy worker. |
| [control-plane.md](control-plane.md) | The coordinator's cost for each worker, and a start of 1,000 hosts at once. |
| [large-model.md](large-model.md) | Training, moving and checkpointing a model that no host can hold. |
| [projection.md](projection.md) | The planner's figures for 40 billion parameters on 512 and 10,000 accelerator hosts. |
| [older-benchmarks.md](older-benchmarks.md) | The benchmarks' results at earlier commits. |

## Operating a run

| entry | subject |
|---|---|
| [launching.md](launching.md) | Launching on Slurm and Kubernetes, and with an etcd that uses TLS and logins. |
| [security.md](security.md) | Keeping attackers out with one shared token. |
| [true-goodput.md](true-goodput.md) | The goodput that we show follows from the gaps between steps. |
| [watching.md](watching.md) | A dashboard and TensorBoard files that do not slow the run. |

## Testing

| entry | subject |
|---|---|
| [simulation.md](simulation.md) | Whole runs simulated in one thread, with faults drawn from a seed. |
| [simulating-the-real-worker.md](simulating-the-real-worker.md) | The real trainer, all-reduce and checkpoint writer in the simulation, on greenlets. |
| [chaos.md](chaos.md) | A thousand faults against real processes. |
| [job-fuzzer.md](job-fuzzer.md) | Generated jobs, compared across layouts, across a resume and with a plain loop. |
| [steady-tests.md](steady-tests.md) | A gate, declared times and free cores, so that tests of real processes do not race. |
| [planted-bugs.md](planted-bugs.md) | The bugs that we plant to show that each check can fail. |
| [audit-after-the-fixes.md](audit-after-the-fixes.md) | The promises, checked before and after the fixes for lost work and wrong answers. |
| [audit-after-the-redesign.md](audit-after-the-redesign.md) | What independent testers found in the new mechanisms, the recorded audit, and why the source grew. |
| [starved-processes.md](starved-processes.md) | Why workers and a coordinator that wait for a core led to false evictions, and a first fix that made it worse. |
| [audit-of-the-release.md](audit-of-the-release.md) | The recorded audit of 0.3, with a fork, a loss of power, a full store, churn and a flipped bit in every run. |
| [last-long-runs.md](last-long-runs.md) | The storm and the simulation before each release. Both fail, nearly always on evictions, and never with a wrong bit. |
| [changed-tests.md](changed-tests.md) | Whether each fault test that was changed is as strict as before. |
| [what-remains.md](what-remains.md) | Which wrong answers and losses the redesign leaves, and whether they could be closed. |
| [open-arguments.md](open-arguments.md) | Which arguments for the remaining bugs hold, which fixes are left to try, and which weaker checks were restored. |

## Independent audits and reviews

| entry | subject |
|---|---|
| [audit.md](audit.md) | The first audit, which checked the promises from outside on 16 machines. |
| [second-audit.md](second-audit.md) | A second audit, on 32 machines, with relays and without. |
| [final-audit.md](final-audit.md) | A third audit, on two clusters of 32 hosts. |
| [one-audit-harness.md](one-audit-harness.md) | The three audits' checks merged into one harness, with every old and new limit. |
| [audit-of-0-4.md](audit-of-0-4.md) | An independent audit of 0.4: the promises compared with the earlier manual, and every recorded run. |
| [test-of-0-4.md](test-of-0-4.md) | What an independent tester tried and found in the new rules and commands of 0.4. |
| [test-of-cutting-and-sweeps.md](test-of-cutting-and-sweeps.md) | What an independent tester found in `Job(model=...)`, distributed checkpoints and the step's new machinery. |
| [test-of-futures-and-starts.md](test-of-futures-and-starts.md) | What an independent tester found in libraries' models, resumes with another future, step 1, stalled stops and joins. |
| [old-reproducers.md](old-reproducers.md) | All reproducers of earlier releases on 0.4.0: which do not pass, and whether any passes by a false refusal. |
| [test-of-late-branches.md](test-of-late-branches.md) | What an independent tester found in a module's later branches, loaded weights, `evaluate`, and stops that lose a machine. |
| [repair-bugs.md](repair-bugs.md) | What two reviews of repairs, joins and offloading found. |
| [relay-bugs.md](relay-bugs.md) | What a review and a simulation of the relays found. |
| [second-review.md](second-review.md) | What a review of the GEMM kernel, the cheaper passes and `replay` found. |

## The structure of the code

| entry | subject |
|---|---|
| [readable-step.md](readable-step.md) | One function that reads from data to commit, and the change to standard terms. |
| [readers.md](readers.md) | What misled two independent readers, and why the source did not shrink. |
| [coordinator-structure.md](coordinator-structure.md) | The coordinator as separate state machines, with one liveness state for each worker. |
| [tidying.md](tidying.md) | An earlier reading of all the code as a newcomer would read it, and the bugs that it found. |
| [what-could-go.md](what-could-go.md) | Hardly a line can go for free. What each larger deletion would save and cost. |
| [manual.md](manual.md) | The manual has the usual case and one table a page. [details/](details/) has the passages that were cut. |
| [reading-the-manual.md](reading-the-manual.md) | An independent reader, a model, trained its own job from the manual alone, and noted where it got lost. |

## Open questions

### The speed at the limits

Each row's entry has its limit, its runs and what stands in the way. Figures from real hosts are of one run on 497, since 1,000 were refused again.

| case | before | now | target |
|---|---|---|---|
| [A checkpoint of 36,000 shards](many-shards.md) | Healthy workers were evicted | 57 and 62 s, and a third run did not get there. They were cut off before `verify`, and had a cache that is undone since. | One a minute: **not shown** |
| [One thin link](thin-links.md) | 4.8 times the run without it | 1.03 to 1.07, and the host is named | Met, on one machine |
| [A restore over a thin link](thin-links-to-the-store.md) | 2.8 times the download | 1.03 to 1.07 | Met |
| [The coordinator and all relays are lost; half the hosts](stand-ins.md) | 16 s; 18 s | 10.1 s; 16.3 s, where a step of the rest takes 10.7 | Met |
| [A split](stand-ins.md) | 8 elections, 2 steps | 2 elections, 2 steps, where a half could make 3 | 4 steps: **missed** |
| [Planning for 512 unequal workers](planning-budget.md) | Up to 11 s, in silence | 0.4 s on average and up to 2.9 s, while it answers | 1 s: **missed** for the hardest |
| [The start](the-start-on-real-hosts.md) | 26.3 s on the same hosts | 24.4 to 25.3 s, in three runs | Twice 8.9 s: **missed** |
| [A new schedule at step 300,000](late-schedules.md) | Over a minute | 2.5 to 4.5 times a plain resume | Twice: **missed** |
| [`Job(model=...)`](shared-replay.md) | 1.2 to 2.5 times a cut by hand | 0.92 to 1.28 | 1.05: about met for plain blocks, **missed** with a cache |
| [local-12 and llama-12](earlier-state.md#whole-copies-again) | | 1.00 and 0.98 times `d14d9341` | Met on average |

- **Half the batch on 497 hosts is probably 4% slower than at `d14d9341`:** 57.9 and 53.3% of the ideal, against 60.4, 58.5 and 58.3%, [in turns](where-the-time-goes.md). The cause is unknown.
- **On those hosts** [a stop in a failover](bugs/stop-in-a-large-failover-stalls.md) evicted 16 healthy workers. Nine hosts whose connections timed out were evicted about 30 times, which we take for the network. Three elections followed 15 s without a network, for no known reason.
- **Not every loss of hosts is harmless yet.** A host that outlives all others behind its relay can be evicted while etcd is away. `make simulate-hard` has not run in its final form, its 1,000 hosts run without the checks of the deadline, and 6 of an earlier 12 cases passed.
- **4,239 seeds of the simulation ran,** none with 100 workers or more, and only 40 after the last but one change to the relays. 26924 and 30000004306 still fail.
- **Two independent testers found six bugs, five of them new with these changes.** One trained another model in silence, and one made the bits depend on the layout. Both are mended, but nobody has tried the second fix. One false stop is open.
  Nobody has injected faults into the second updates or the checks of last passes but their author, and the simulation has only stubs for them. The shared replay has not run on a GPU, and a process that has ever compiled anything shares none, since the compiler then holds a weak reference to each module.
- **One worker with one short micro-batch is 5 to 16% slower,** since it [makes each update twice](bugs/flip-in-an-update.md).
- **Leads:** one eviction in 13 trials came after 7.7 s for a deadline of 6, with the coordinator and 12 of 36 hosts frozen. Two rehearsals that lost the coordinator, both spares and all relays evicted after 5.4 s. A message above 64 MiB is still dropped in silence.
  The audit with seed 9101 on a slow S3 reports P15 three times, probably for refusals that it predates. A job that switches a fault on by a file now needs `unpinned_files`, which older reproducers may lack.
- **No GPU was free** at five requests, so the fix of the one needless wait is untested there.
- **src/ has 96,000 lines of Python.** These changes added 6,200 and deleted 1,000.

### The fixes after 0.4.0

The [known issues](../README.md#known-issues) list each open bug. This is what the fixes cost, and what they left.

| rule | what it cost | what is left |
|---|---|---|
| [The cut is compared with the untouched module](untouched-module.md) | 0.5 s at the start for a tiny GPT, and 5 to 12 s for a Llama of 35 million weights on four busy cores. A model that is not on `meta` must call `init_weights` itself. | `CausalLM` is compared with `from_pretrained` only in the tests. Packing is refused for the 57 types that leak in transformers, and added tokens for four types. The search of the call stack stays, for stored runs. |
| [A cut module's state is compared in every pass](state-not-bytecode.md) | A step took 1.35 to 1.40 times as long as with a cut by hand, at width 128. With [a shared replay](shared-replay.md) it takes 0.98 to 1.15 times, and up to 1.28 for a Llama with its cache. The target is 1.05. | A block that changes itself still replays alone, and the start grows with the square of the depth. The fuzzer ran 1,010 modules, where the target is 2,000. None was wrong in silence, and 740 of the 742 that keep the contract trained. |
| [`after_step` is sealed](sealed-after-step.md), and [a skip needs a second machine](bugs/skip-needed-a-new-layout.md) | 0.6 ms a step for each router. | A departed host's last pass is now checked, and a spare can be a witness. Nobody has tried to witness one piece at a time, or to compute the last 100 steps again after an unclean end. |
| [A plan has a budget](planning-budget.md), and [thin links are tested](thin-links.md) | Of 1,074 random plans, 8 are over 3% slower, some several times. | The hardest plans take 2 to 3 s, where the target is 1, though the loop goes on. `usable` can hold it for 2.5 s with 500 lumpy layers. Thin links have not run on real machines, or through relays. |
| [An order owes a step](what-an-order-owes.md), and [shown steps bind a resume](steps-that-were-shown.md) | More exits with 1. | A missing mount passes if etcd is on loopback, or the folder has files. Orders have not run with hundreds of hosts. |
| [One table of the model's state](one-table.md) | A fork on other data needs `--sources new`, and some imports a flag. | [The store is unsigned.](bugs/store-is-unsigned.md) A distributed checkpoint that crashed between two ranks passes if a copy has lost its times. |
| [Optional work ends no worker](optional-work.md), and every worker copies its whole state | [About 5% of llama-12.](earlier-state.md) Wide groups were not timed. | Hosts and coordinators still die if they cannot start some threads. One of 33 freezes ended with a SIGKILL of unknown origin, and passed later. |
| [Every example is pinned](example-pins.md), [layers act on nothing outside](outside.md), and [a check that could not run refuses](unmade-checks.md) | Up to twice the first epoch's time for a tiny job that only loads, in its first form. | Two detectors stay, for `collate`. An object that a data set keeps is pinned only by its arrays. |

- **Independent testers found 26 bugs in 0.4.0, and 17 more in the first fixes,** of which 14 were new with those and 3 trained another model in silence. So each rule needs another tester. **The pins, the rule on outside state and the checks of shards had one tester for 20 minutes, and nobody has tried any fix of those 17.**
- **These rules added 7,000 lines to src/,** beyond the 2,900 that they deleted.
- **One reproducer still exits 1, and we think that it is wrong.** It compares Gemma 4's added tokens within 3e-4, but transformers' own noise moves that loss by 5e-3. `test_added_tokens_train_as_in_transformers` takes its place. [An independent reader](changed-tests.md#the-speed-at-the-limits) found it as strict for that bug.
- **Two tests can still fail on a starved machine.** `test_no_survivor_runs_a_pass_twice` did at a load of 150 on 32 cores, where a new layout was rightly preferred to a repair. The tests of balancing, offloading and evictions keep the real clock. [A reader names three more](changed-tests.md#the-fixes-after-040).
- **Three audits of the orders alone gave one finding that is unexplained.** With seed 7503, on S3, the run went on from step 290, which no worker held, with no `restored` event (P5). By reading, a cut-off coordinator undid a step from its own copy, which the checker does not model. Nobody has verified that, so run the seed again.
  Seed 7502 held every promise. In 7501 `stop` exited 1 without need, which is fixed in the simulation, but the seed has not run again.
- **Not run on this code:** the older reproducers, `make simulate` as a whole, the storms, and the whole audit.
- **A simulated start of 200 hosts on cores of 0.3 or 0.4 times the usual speed** evicts a healthy worker, or evicts late: `Crowd(200, 0, 0.3)`, arriving within 2 s. It did so at `4148adbd` too, and was not traced.
- **Leads, from reading:** a layer's setting that equals the id of the job's process is left out of its hash, which can refuse a resume. Also, moved data was once refused, with 0.4.0 too, since its examples carried absolute paths.
  A host that died first in an outage of the store trusts its stale note of shown steps. Clock skew can make a resume after `stop` exit 143.
  `deploy/slurm.sh` restarts no task if `srun` itself exits 1. An unsaved table of 512 MiB costs 75 ms a step.

### Speed, and older questions

The targets of 0.4, each with its figure, its bottleneck and what to try next:

| target | where it stands | bottleneck | next |
|---|---|---|---|
| A start on 500 hosts within twice its limit | 24 to 25 s on 497, where `d14d9341` took 26 and the limit is 8.9 ([the-start-on-real-hosts.md](the-start-on-real-hosts.md)). 1,000 hosts were refused a fifth time. | Slow hosts need 11 to 13 s of their core for the imports and the survey. Hosts wait 3 s for the store, and step 1 takes twice the ideal step. | 1,000 hosts. Fewer of a host's 100 requests to the store. |
| A failover in 2 s, an eighth of the hosts in 3 s, and 97% through ten faults | One failover cost 1.0 s, and the other's step **6.4 s,** though that was late already. The steps after both were steady. An eighth costs 1.8 to 2.0 s. Ten faults kept **95.0%** on unsteady hosts, and 97.5% on steadier ones before ([where-the-time-goes.md](where-the-time-goes.md#ten-faults-a-third-time)). `make storm-scale` failed three times on a busy machine, passed on the idle one, and passed on a busy one after the fix of its late evictions ([faults-at-size.md](faults-at-size.md)). | A successor needs 2 to 3 ms for each host. The loss of all relays at once still evicts healthy workers. | Trace the first step after a join. Let relays merge inventories. |
| 70% of the ideal on cluster-512 | 64.5% at `2d0d2cdd`, in one run. **With half the batch it is about 4% slower than `d14d9341`,** and we do not know why ([where-the-time-goes.md](where-the-time-goes.md#the-fifth-table)). Before that, 64.5% in two runs on 497 unsteady hosts, where `d14d9341` got 67.6 and 63.9%, and 52 to 53% with cluster-1000's work for each worker, where it got 57% and the target is 60% ([where-the-time-goes.md](where-the-time-goes.md#the-fourth-table)). Steadier hosts gave 68.6 and 58.7% before. That is **1.81 times** PyTorch's best schedule, and 1.61 on those, where the target is 2.0. The share depends on the hosts: half the batch got 68% on 128 slow ones, and 51% on 120 that were twice as fast. Stealing is worth 8 to 11%, and no other policy that we tried gained ([the-calm-step.md](the-calm-step.md)). | The tunnel, the kernel, the hypervisor and the agent take about a fifth of the core, and our own handling of tensors under 1%. Hosts whose speed changes within a step leave it idle for 10 to 20%. | Pings cost 1.5 to 2% of the core, and idle wake-ups about 1%. Fewer need a new division of the deadline. |
| 1.4 times `bbf2f81a` on llama-12 and 1.2 on local-12, and twice torchft in a storm | 1.38 to 1.47, and **1.07 to 1.11**; local-30 and SmolLM2 gain nothing that we can show. Over torchft: 1.26 to 1.29, and 1.05 to 1.13. In local-12's storm **1.48 to 2.18**, once [our harness left its workers in](a-fair-storm.md); llama-12's has too few faults ([the results](../benchmarks/README.md#on-one-machine)). The guards cost 9 and 6%. | The calm step, since a fault costs little beyond its host. There it is the interpreter around the passes, in many small pieces, and the one micro-batch that spot checks repeat ([limits-on-one-machine.md](limits-on-one-machine.md)). | Run llama-12's storm again with 50 steps. Explain torchft's stalls of 30 s after its lighthouse restarts. Run local-30 for more rounds, since the last series gave 1.11 to 1.13. |
| Step 1 within 1.2 times the peer's | Over torchft: 1.4 to 1.7 on local-12, 1.75 on llama-12 and 0.5 on local-30. Over torchrun: 1.24 to 1.36 on llama-12, 1.24 to 1.44 for a module, 0.7 to 0.9 on local-12, and about 2 on one core. Resumes on several cores take 1.0 to 1.3 times as long ([starting-side-by-side.md](starting-side-by-side.md)). | The last layer's probe and the plain loop, 3 to 5 s after the survey. Each build of a module's layer records the whole model. | Let workers build and compute before the run is registered. Record a module only once in a process. |
| A shorter all-reduce, and short steps | With its slow members spared, the tail on 128 hosts fell from 490 to 340 ms. short-64 gets 33% on fast hosts and got 43% on slow ones, against a limit of 77% ([short-steps.md](short-steps.md)). It runs 1.05, 1.05 and **0.95** times as fast as at `bbf2f81a` ([the-calm-step.md](the-calm-step.md#against-bbf2f81a)). | Hosts whose speed changes within a step, and 15 to 20 ms of a core for each megabyte. Every design left is worth 2% or less in a model. | Find why some runs of short-64 choose five stages, which were slower than six. Race the spared share on cluster-64 and with large buckets. Hand over a late member's slice during the step. |
| GPUs | `--device cuda` passes on the stand-in, with tensors lent from device to device, and 19 of the 20 tests of `test_cuda.py` pass on one H200 with PyTorch 2.11 ([cuda.md](cuda.md)). Three of those ran out of 170 s with eight tests at once, and passed in 86 to 115 s with three. | `GradientSum._count_rows` waited for the device, which failed `test_no_pass_waits_for_the_device[gpt]`. It now uses `fill_`. | Run that test again, and measure the speed. |
| Real pools | Two sites kept 94% of the speed at 20 Mbit/s ([sites.md](sites.md)), but a later run on a busy machine kept only 84% at 100. Nine hosts keep 90% under churn, and 87 to 89% if their memory is full, but 79 to 80% beside runs that load the disk ([newcomers-and-churn.md](newcomers-and-churn.md#a-newcomers-first-step)). 33 of 1,280 planned joins are over 3% slower, for a third holder. Large mixed pools have only been planned. | The 5 s or more that a new host takes to start, while two do the work of three. A lost site costs a restore. | Let a newcomer join in mid-step, timed on a quiet machine. Price transfers between sites, and the whole copies of a pair. |
| No restore for one lost host, and cheap faults with a large state | 100 kills and freezes in two stages of two machines gave 12 undone steps and no restore ([earlier-state.md](earlier-state.md)). With 2 GiB, a join stalls for 1.2 to 2.4 s and a restore takes 3.2 to 4.2 s, where a copy takes 0.4 ([cost-of-a-fault.md](cost-of-a-fault.md#buckets-that-stay-and-reading-into-place)). | Building layers that are then overwritten, and a learner's last update. A stop in a stalled update outlasts [only one lost machine](bugs/two-lost-shares-in-a-stalled-update.md) of a stage. A frozen partner in an update is awaited until its eviction. | Let `CausalLM` build without drawing. Keep a large pair's whole copies off the disk. Undo a tie too. |
| The user's own module, and a live run | `Job(model=...)` takes about 1.05 times as long for a step as a cut by hand if its blocks are small, or 1.2 if they change themselves, and starts 10 s later for 16 blocks ([shared-replay.md](shared-replay.md)). `save`, `stop`, `drain`, `evaluate` and several held-out sets work, on up to 12 hosts, and so do [distributed checkpoints](distributed-checkpoints.md). | The first host, and `plan`, run the whole module three times in one process. `CausalLM` has its own trial and its own answers for other layers. | Compare the layers side by side. Give `CausalLM` the log at the next revision of the arithmetic. |
| A resume with another future | Built for `lr_scheduler`, a `Mixture`'s weights and the evaluation ([another-future.md](another-future.md)). | The first update replays the schedule, for 3 to 6 s a layer state at step 100,000. Only the job file is sliced. | Replay once for all layer states of a kind. Slice other modules and files of settings. |
| Steady tests | The gate, declared times and `make quick` exist ([steady-tests.md](steady-tests.md)). The suite has passed three times running, but the one run beside 16 busy processes showed a race, and has not been repeated since its fix. `make quick` takes 69 s on 16 cores. `.ci/run` takes 22 to 25 minutes, where the target is 20. | The failure detector keeps the real clock. | Run `make record` on an idle machine, since the record is of a busy one. It takes six tests of the store for quick, because they share a server, so those are marked by hand. |
| src/ below 74,000 lines | 92,000. | The features added far more than they replaced, and hardly a line is dead or repeated. | [The deletions that cost a feature or a promise](what-could-go.md) come to 7,000 lines, so even those would not reach it. |

Not yet shown for the new rules on ledgers, forks, pins and names:

- **Only the first 116 of `make fuzz`'s 2,200 jobs have run,** at `d3f2e6e0`, with no failure. `make platforms` last ran [at `fd492f3f`](platforms.md#checked-at-fd492f3f).
- **Of the 331 reproducers of earlier releases, [322 passed in one run](old-reproducers.md) at `05fb316f`,** on a busy machine, and seven more when run again. Two show open bugs that `bbf2f81a` has too: evictions that wait for etcd, and [logins to a busy etcd](bugs/logins-swamp-a-busy-etcd.md). Next: run them on an idle machine, and time a job whose steps compute almost nothing, which seemed 8 to 10% slower than at `bbf2f81a`.
- **`reference` does not look for data from programs or from clients in C.** Only `run` and `join` do.
- **Two planted bugs pass the tests, as they did at `bbf2f81a`:** quotas that never change, and a kept attempt that forgets its deferred passes in `test_repair.py`.

Faults:

- **[An independent audit](audit-of-0-4.md) of the final code** found no wrong bit and no lost checkpoint in seven runs. In one, a resume with another schedule took 70 s for the allowed 60. An optimizer that refers to a large library can cost the preflight minutes once the job has a scheduler.
- **The open bugs** are in [the index of bugs](bugs/README.md), and among the [known issues](../README.md#known-issues).
- **Neither `make simulate` nor `make storm` passes, or has run whole** ([last-long-runs.md](last-long-runs.md)). Of 45,855 seeds, five still fail, which all pass at `bbf2f81a`. Ten pass only under [a weaker check of spares](changed-tests.md), and none with 100 workers ran. Of 21 storms, nine failed on evictions, three of the four on the final code among them. Next: keep [a woken coordinator from repeating an eviction](bugs/woken-coordinator-repeats-an-eviction.md), and run the storm on an idle machine, at `bbf2f81a` too.
- **Late evictions in `unbroken chaos` are unexplained** while all hosts of a layout are lost or frozen.
- **The simulation never lends sums in shared memory,** and few of its seeds spare a slow member of an all-reduce.
- **`make rehearse`, the cluster's audit on one machine, has not passed as a whole.** It has had too few cores for its time limits, and four of its checks each misjudge one case ([one-audit-harness.md](one-audit-harness.md)).
- **One eviction is unexplained.** In a storm on 64 hosts, a worker that may have been healthy was evicted, and we have not examined why ([cluster-64.md](cluster-64.md#notes-on-the-runs-at-582e738)).
- **A leak of threads is not ruled out.** In `make storm`, one worker once gained three threads, which never happened again, and most relays live too briefly to show a leak ([chaos.md](chaos.md#fewer-threads-and-descriptors)).
- **The storm's check for leaked file descriptors can raise a false alarm.** A worker in a larger data-parallel group holds more descriptors, and the check cannot tell that from a leak ([chaos.md](chaos.md#still-open)).

Speed:

- **The planner's charge on one-way pipelines is fitted to 497 hosts,** where it then kept two-way through ten faults. It is untried on more.
- **`unbroken plan` is about 20% too optimistic on separate hosts,** since it times the layers on one host, with no network traffic ([network-price.md](network-price.md)).
- **The preflight times a large head too short,** so one start of llama-12 in six corrected its layout after two steps. Noise matters more than the rows of zeros ([a-fair-storm.md](a-fair-storm.md#what-we-looked-for-in-our-own-step-and-did-not-change)).
- **On local-12, about one join in four costs over half a step** ([repair.md](repair.md#on-local-12)). The planner's [slower cuts](step-overheads.md#what-is-left) did not recur in 8 starts.

Measurements that are missing or too noisy:

- **This version has run on [497 hosts](../benchmarks/README.md#on-497-hosts), but not on 1,000.** The only [run on 997](scale.md#the-figures-on-512-and-1000-hosts) came before the relays.
- **Two targets on cluster-64 are met by less than the noise:** the cost of repair, and the speed kept at a fault a minute ([cluster-64.md](cluster-64.md#thirty-faults-of-each-kind)).
- **The comparison with the peers at a fault a minute is short.** The like-for-like runs had fewer than 30 faults ([like-for-like.md](like-for-like.md)).

## The next bottleneck

[where-the-time-goes.md](where-the-time-goes.md) has the measurements. On one machine the bottleneck is Python's overhead, in many small pieces ([cheaper-passes.md](cheaper-passes.md#what-is-left)).

On many hosts, passes take 1.3 times as long as in a plain loop, mostly because [the network uses the same core](network-price.md).
The rest is mostly waiting for hosts whose speed has just changed ([work-stealing.md](work-stealing.md)), and on short-64 the all-reduce's bytes ([short-steps.md](short-steps.md)).
