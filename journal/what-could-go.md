# What could be deleted, and at what cost

At `79db420e`, `src/` had 82,700 lines, and the target is 74,000 with all features. We looked for code that can go without a weaker promise, other bits or a slower run, and found 31 lines.
The target cannot be met on those terms. Even all of the last table comes to only about 7,000 lines.

## What went

One unused function, three attributes that nothing read, and the repeats of three small rules: reading a record that may be missing, telling an absent object on S3 from a missing bucket, and finding a run's job file.

## What we tried

We read about 20,000 lines, in `preflight/checks/`, `numerics/update/`, `data/`, `checkpoint/`, `agent/`, `coordinator/`, `observe/` and `chaos/`. We expected thousands of them to be covered by newer, general rules. That guess was wrong.

| search | result |
|---|---|
| Unused names, by vulture and by mypy's types | A handful more, most of which tests use. The rest are overrides, or fields of records. |
| Runs of six or more equal lines | Five, mostly imports and signatures. |
| Functions with similar calls | About 40 pairs, nearly all of under ten lines. |
| Switching off one check of the preflight, for the 65 harmful jobs of `tests/jobs/` | See below. |

| check that was off | jobs that it refuses first | accepted without it |
|---|---|---|
| injected gradients | 5 | 5 |
| overlapping passes | 4 | 3 |
| hooks that are not linear | 3 | 2 |
| held-out inputs, the order of reads, a later builder, a tie's optimizer | 1 each | 1 each |
| `checks/evaluation.py` | 2 | 0 |
| the loss called 1,024 times | 1 | 0 |
| a pass that is run twice | 1 | 0 |

The last three, about 70 lines, stay too. By our reading, only the first sees a weight that an evaluation caches across an update, and only the second a late-acting count in a library's C code.
Without the third, a layer with random numbers of its own would be refused with the wrong reason.

## What else could go

The lines are estimates. Each row needs a decision, and the cheapest come first.

| what | lines | cost |
|---|---|---|
| [Activations on Gloo](activations-on-gloo.md). `--exchange torch` would select only the all-reduce. | 420 | No speed and no bits. The whole data path could no longer run on torch.distributed, and the tests of faults on those links would go. |
| The rest of `comm/distributed/` | 630 | `--exchange torch`, which is slower and unencrypted, would be refused. |
| The barriers against hosts of 0.2 and earlier, and their entry in etcd | 120 | A forgotten old host could delete checkpoints. |
| Every save outside a layout as an emergency checkpoint | 300 | A redesign of stops, which must be timed with 1,000 workers. |
| Reading formats 1 and 2, and the guards of older arithmetic | 1,200 | Those runs would need an older version. |
| The sides and successors of ties | 600 | Some disputes would pause. [An earlier attempt](evidence.md) failed 50 of 394 scripted cases. |
| The watchers, for standby coordinators | 1,200 | Evictions in a minority would be late. |
| Pinning what a data set returns, and not what it reads | 1,600 | Edits would go unnoticed in later epochs of a large data set. |
| The trials of counts, with their confinement | 500 | Wrong bits. [That was tried](leftovers.md), and undone. |
| The chain check and the watch on shared state | 400 | Wrong results for layers that differ from the plain loop only on rare inputs. |

`unbroken chaos` has 1,500 lines and the dashboard 1,050. Both are features.
