# A projection: 40 billion parameters on 512 accelerator hosts

`tests/cli/test_plan_command.py` keeps the commands' output up to date.

**Nothing on this page was measured.** Unbroken has run only on CPUs. These are the figures that its planner
gives for a [described model and hardware](../docs/projection.toml): 600 GB of weights and optimizer state, 2,048 sequences a
step, hosts with one accelerator of 80 GB, a run of about three weeks, and one failure every two hours.
Goodput is given as a share of the ideal, in which every accelerator computes all the time.

```console
$ unbroken plan docs/projection.toml --workers 512 --fault-every 2h --save-every 10m
stage  workers      state  gradients      total   +repairs  layers (zb-h1)
    0       11   20.6 GiB   11.0 GiB   61.4 GiB   11.7 GiB  0-1
    1       21   22.5 GiB   12.0 GiB   57.2 GiB   12.2 GiB  2-3
    2       21   22.5 GiB   12.0 GiB   56.5 GiB   12.2 GiB  4-5
    3       31   33.7 GiB   18.0 GiB   73.3 GiB      0 MiB  6-8
    4       32   33.7 GiB   18.0 GiB   71.9 GiB      0 MiB  9-11
    5       21   22.5 GiB   12.0 GiB   54.0 GiB   18.2 GiB  12-13
    6       32   33.7 GiB   18.0 GiB   70.5 GiB      0 MiB  14-16
    7       31   33.7 GiB   18.0 GiB   70.0 GiB      0 MiB  17-19
    8       32   33.7 GiB   18.0 GiB   68.6 GiB      0 MiB  20-22
    9       21   22.5 GiB   12.0 GiB   50.6 GiB   18.2 GiB  23-24
   10       31   33.7 GiB   18.0 GiB   67.2 GiB      0 MiB  25-27
   11       32   33.7 GiB   18.0 GiB   66.3 GiB  8,179 MiB  28-30
   12       21   22.5 GiB   12.0 GiB   48.1 GiB   18.2 GiB  31-32
   13       32   33.7 GiB   18.0 GiB   64.4 GiB  8,179 MiB  33-35
   14       31   33.7 GiB   18.0 GiB   63.9 GiB  8,562 MiB  36-38
   15       21   22.5 GiB   12.0 GiB   45.6 GiB   18.2 GiB  39-40
   16       32   33.7 GiB   18.0 GiB   62.1 GiB  8,179 MiB  41-43
   17       32   33.7 GiB   18.0 GiB   61.1 GiB  8,179 MiB  44-46
   18       27   31.9 GiB   17.0 GiB   58.9 GiB   13.2 GiB  47-49
step time  22.4 s, against an ideal of 13.4 s
time lost  7.96 s per crash, at most 13 s per stall, 4.04 s per join, 0 s per checkpoint
goodput    59.4% of the ideal, 91.1 examples/s
run time   19.5 days
```

- **The integer gradient sum** takes 8 bytes per parameter. That adds 320 GB to each replica's 600 GB, where float32 gradients would add 160 GB.
  The column `gradients` has a worker's share. So 8 stages of 64 do not fit 80 GB, and the planner takes more stages, with smaller data-parallel groups.
- **A crash** costs a brief stop of all workers (a quiesce) and half a step, or less where `+repairs` shows room to keep the survivors' work. A stall
  costs `--deadline` as well, at worst. No checkpoint is loaded unless a whole data-parallel group is lost.
- **A join** costs the time to send one stage's state over one link, or only its gradient if the senders have memory for a copy of the state.
- **A checkpoint** is copied and written in the background. A worker waits only if the copy takes longer than a step, but the goodput counts the copy's processor time.
- Together, faults and checkpoints cost under 1% of the run. The main losses are within the step: the pipeline's bubbles and the all-reduce.

With 141 GB per host, 8 stages fit:

```console
$ unbroken plan docs/projection.toml --workers 512 --fault-every 2h --save-every 10m --memory 141GB --max-stages 8 | tail -4
step time  26.6 s, against an ideal of 13.4 s
time lost  6.42 s per crash, at most 11.4 s per stall, 7.45 s per join, 0 s per checkpoint
goodput    50.1% of the ideal, 76.8 examples/s
run time   23.2 days
```

## What these figures assume

- **Tensors travel at the link's speed.** Today they go through the host's memory and are encrypted, at a few
  hundred MB/s per core. Activations and gradient sums would have to go from accelerator to accelerator. `--exchange torch` sends
  both through torch.distributed, but only with its Gloo backend, which also works in the host's memory.
- **Hashes are computed on the accelerator.** Today a worker copies its state to the host and hashes it, three times a
  step. With 36 GB at 20 GB/s, the copies alone would add over 5 s to each step.
- **A pass takes its operation count divided by `flops`,** and speeds fluctuate as they did on 512 virtual machines.
  The [journal](planner.md#every-recorded-run) compares plans with real runs of older versions. On one machine the predicted step times were within 13%, but
  [later](older-benchmarks.md#results-on-one-machine) 9 to 32% too short. On separate hosts, described by their speed, they were 7 to 37% too short, or within 10% given the passes' real times.

## What would break first at 10,000 hosts

Each host fails as often as before, so some host fails every six minutes.

```console
$ unbroken plan docs/projection.toml --workers 10000 --fault-every 369 --save-every 10m | tail -4
step time  7.17 s, against an ideal of 0.684 s
time lost  9.6 s per crash, at most 14.6 s per stall, 6.76 s per join, 0 s per checkpoint
goodput    9.0% of the ideal, 270.0 examples/s
run time   6.6 days
```

1. **The batch.** A pipeline gets about five micro-batches, so a step is mostly filling, draining and all-reducing. Only a
   larger batch helps, and that is a different job, with different bits.
2. **The single coordinator.** Relays batch its packets, but it still reads every heartbeat and vote, which took a sixth of a core with 1,000 workers. And a quiesce waits for the slowest worker. This
   page assumes that a quiesce grows with the square root of the number of workers, as it did from 64 hosts to 1,000. Planning a layout for 10,000 takes
   seconds by itself.
3. **The store**, if it cannot take 600 GB from 10,000 writers between two faults. Any writer's death aborts a checkpoint.

The faults themselves are not the limit: they cost about 6%.
