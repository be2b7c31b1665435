# A timeout for calls into the user's code, separate from the deadline

`--deadline` used to limit both how long a worker may be silent and how long one call into the user's code may take. So a large layer or a
`torch.compile` compilation got healthy workers evicted. We considered one limit from the preflight's timings, and a long limit for first calls, but chose a separate timeout
for each call, derived from that call's own measured times. A job with Llama-sized layers that used to fail at step 1 now trains with default flags, with timeouts that grew to 47 s.

## The problem

With default flags:

| job | at 31758e7 | now |
|---|---|---|
| Two Llama blocks of width 2,048, 128,256 tokens in the vocabulary, sequences of 2,048 | On one worker: evicted again and again, then exit 1 at step 1. | On two workers: 3 steps with the reference's hashes and no eviction. Warnings name timeouts of 22 s, then 47 s. |
| `tests/jobs/compiled.py` on two workers, with an empty compiler cache | A healthy worker is evicted in step 1. | No eviction, and the reference's hashes. Step 4 recompiles for 11 s. |

The first job is `examples/llama.py` with `--set sequence=2048 --set batch=2 --set micro_batch=1 --set steps=3 --set held_out=1
--set pretrained=False`, and a `config.json` with Llama 3.2 1B's sizes but two layers. Each worker had one core.

## The design

The code is in `worker/call_timer.py`, and the rules are in [failures.md](details/failures.md#long-calls). Each named call has its own timeout,
from its own measured times, so a slow output layer does not hide a hang in a block. The worker's network thread times the
call, on a clock that stops while the process is frozen. The host's agent times only calls that keep the network thread from running.

## Options

Only the chosen design was built. The others were ruled out by these measurements and existing tests.

| option | why not |
|---|---|
| One limit from the preflight's layer times | The output layer's backward pass took 7.4 s in the preflight and 15.5 s in the run, on a shared machine. Those times also leave out updates and compilation. |
| A long limit for every first call | Restarted workers and moved layers make first calls too. A call that always hangs would take minutes to fail the job, and a hang after a new layout would outlast the deadline. The limit for these calls comes from the preflight's first call instead. |
| Counting first calls as measurements | One compilation of 30 s would set a limit of 90 s permanently. |
| Only first calls may compile | A new shape recompiles at any step. So once a call has lasted a twentieth of its timeout, the network thread looks for a compiler's files on the training thread's stack, and does not count that time. This needs no private hook. If PyTorch renames those files, a test of the real compiler fails. |
| The agent vouches for a worker whose call holds the GIL | That worker answers neither its peers nor the coordinator's commands, and looks frozen to all of them. It stays under `--deadline`. |

The preflight used to allow 150 s for all of a layer's passes together. It now allows that long for each call, and follows `--call-timeout`.

## Wrong guesses

- The coordinator looked for stalled workers a hundred times a deadline, which seemed enough. With `--deadline 3600 --call-timeout 4`
  that is every 36 s, and the new test failed. The coordinator now looks at least about every 0.1 s.
- The Llama run had two needless changes of layout, each just after a checkpoint began. The likely cause is `safetensors.torch.save`, which held the GIL
  for 0.7 s on a tensor of 1 GiB, so that the worker was briefly silent and suspected. Nobody was evicted, but a far larger tensor could outlast the deadline. That is [fixed now](bugs/large-tensor-evicts-its-writer.md).
