# One readable training step

A reader who knows PyTorch looks for the training loop first, and there was none: a step was two tasks in a 300-line class, with the
coordinator's decision arriving between them. We considered a blocking call to the coordinator, a callback, and a generator.
We chose the generator. `worker/train_step.py` is now one function of 35 lines that reads from data to commit.

## The problem

Readers new to the code at 31758e7 counted about 40 files in one step. The worker's vote and the optimizer's step were in different methods, and the
order between them could be seen only in the protocol's state machine. The words were private ones: the table at the end translates them.

## Options for the function

| option | why, or why not |
|---|---|
| A blocking call, `decision = coordinator.vote(...)` | It reads best. But between the vote and the decision a worker must obey other commands: a quiesce, a second quiesce from a new coordinator that then delivers the decision, or a new layout. The call would have to run the task loop from inside a task. |
| Two functions, `prepare` and `commit` | This is what there was. The reader has to find out what happens between them. |
| **A generator: `decision = yield Vote(...)`** | The task loop stays flat. The suspended generator is the prepared state of a two-phase commit, and dropping it aborts the step. |

These were compared on paper only. The generator costs one `next` and one `send` per step.

## What else changed in the worker

- **One catch-up path.** A learner and a rejoining worker had separate code for applying updates and checking the result. Both now go through
  `StateTransfer.replay`. A learner no longer hashes its state before each update as well as after it: the second hash is compared with the
  run's, so it finds whatever the first would have.
- **One backend interface.** The stage runtime chose among three all-reduce classes by the flag, and the trainer opened torch.distributed's links
  itself. Now `comm/backend.py` has the interface, and the worker does not know which of the two backends it has.
- **One all-reduce per backend.** PyTorch's stock all-reduce in one large group took two to three times the processor time of the one in small
  groups on 64 workers ([all-reduce-backends.md](all-reduce-backends.md)), so it was removed. It is at fae5830. `--exchange torch` and `torch-grid` now mean the same.

## Speed before and after

The redesign was meant to leave speed unchanged. We compared it with `fae5830` on local-12, on an otherwise idle virtual machine of 32 cores.
Within each series, every run had the same bits and a single layout. The raw results are in [local-12.jsonl](../benchmarks/results/local-12.jsonl).

| series | goodput over that of `fae5830`, round by round | median | geometric mean (standard error) |
|---|---|---|---|
| `2d19100`, in turn on the same 12 cores, 20 timed steps | **0.83**, 1.04, **0.90**, 0.98, **0.91** | **0.91** | 0.93 (0.04) |
| `31cebfe`, both at once on two sets of 12 cores that swapped each round, 30 timed steps | 0.987, 1.009, 1.009, 0.998, 0.999, 0.993, 0.966, 0.986 | 0.995 | 0.993 (0.005) |

The first series looked like a loss, but the machine drifted by more than that: `fae5830` itself ranged from 16,100 to 22,900 tokens a second.
So we profiled a smaller GPT on four workers, once for each version. For each second in the unchanged GEMM kernel, the workers used 1.97 s of processor time before and 1.95 s after.
Then we ran both versions at the same time, so that drift would affect both alike. **By that series the speed is unchanged, to within about 2%.** We changed no code for speed in between.
That series kept 24 cores busy, so it would miss a loss that shows only when the other cores are idle.

Two costs are real. Step 1 comes 1.1 s later (5.9 s against 4.8), and a worker's peak resident memory is 72 MiB higher (518 against 446).
Both match the price of [no longer patching the optimizers](device-layer.md#optimizers-are-no-longer-patched).

## The renaming

A script moved the files and renamed identifiers token by token, in one commit (26883b0). Comments, messages and docs were then rewritten by hand.

- The check that it changed nothing: 1,000 simulated runs took the same number of recorded paths each, before and after, and the golden tests pass.
- Two stored field names changed with their identifiers (`parts` in a manifest and in `run.json`). They keep their stored names through msgspec's `rename`.
- **Wrong guess:** that type checking would find what the script broke. It found five errors in `src/`. The rest were names inside strings in
  tests: the fault injection points, parameter lists, and one `setattr` that silently set a new attribute, so that one simulated fault never ended.
  The simulation's coverage check caught that one, because a kind of eviction no longer occurred.
- The script also renamed words in their everyday sense (a thread pool became a data-parallel group), which had to be undone by hand.

| before | now |
|---|---|
| save, try, seal, clerk | checkpoint, attempt, commit, storage thread |
| pool, mate | data-parallel group, peer replica |
| span, lane, window | model chunk, queue, in-flight limit |
| part, holding | layer state, state hashes |
| seat, agenda, errand, standing | stage runtime, scheduler, offloaded micro-batch, load report |
| letter, mail, post, courier | message, transport, router, state transfer |
| exchange, cell, slot | all-reduce, accumulator element, parameter view |
| grid, peak, regrid | scale, amax exponent, rescale |
| pupil, school, lesson, returner | learner, catch-up, update, rejoining worker |
| lobby, muster, roster | join batching, rendezvous, membership |
| reign, office, tenure | term, leadership, lease |
| turn, order, halt | sequence number, command, quiesce |
| crowd, slack, manners | world size, timeout scale, election backoff |
| tally, verdict, survey, facts | step statistics, step result, preflight, profile |
| charter, wishes, tether, liaison, board | config, layout config, coordinator connection, coordinator client, watchdog |
| desk, rack, larkspur, oversize | local-12, cluster-64, cluster-512, large-model |

Commit messages from before the renaming use the old words.
