# To and from torch.distributed.checkpoint

**The problem.** A lab that trains with torchtitan or FSDP has its state in torch.distributed.checkpoint (DCP). It could bring only the weights, with 25 lines of its own, and lost the optimizer's moments and the step. Nor could it leave again.

**The result.** `--init-from FOLDER@STEP` and `export --dcp`. A plain loop that hands over to a cluster at step 5, and takes over again at step 40, follows its uninterrupted twin within 1e-5. An export that is imported again goes on with the run's bits.

## Options

| question | chosen | not chosen, and why |
|---|---|---|
| Where does an import happen? | It writes a fork's first checkpoint, in parts of one layer, which hosts share as they do for any fork. | A command that converts the folder into a parent run would write the state twice, and need a second record of the job. |
| What state does the job's optimizer expect? | One update with dummy gradients shows its keys, types and devices. The saved state must have the same keys and shapes. | A table for each optimizer goes stale. Without any check, SGD's state in an AdamW job raises a `KeyError` in step 1. |
| Whose settings count? | The job's, with its schedule replayed, as in every fork. | The saved `param_groups` have three forms, and would override the job in silence. |
| Other optimizers than PyTorch's? | Refused, with `--weights-only` as the way on. | They may keep state in groups or attributes, which would be lost without a word. |
| How is the export written? | Each layer as one rank would write it, and the joined metadata last. | `dcp.save` needs the whole state in one dictionary. |

DCP's metadata is a pickle, and PyTorch also unpickles each entry that is no tensor without any limit. Checkpoints are downloaded, so our reader admits only the metadata's own classes, and loads other entries with `weights_only`.
`test_the_source_has_no_way_to_unpickle` allows just these uses. Another test puts a pickle that would make a folder in each of the three places.

## Memory

40 blocks of width 2,048 with AdamW, which is 1,925 MiB of state, on four busy cores. Each figure is of one run, and is the most anonymous memory of any one process.

| | MiB | seconds, with the preflight |
|---|---|---|
| import, by `run` with four workers | 400 | 43 |
| export, first version | 1,342 | 31 |
| export | 398 | 28 |
| for comparison, the export of the weights alone | 387 | 3 |

The first version kept dropped layers alive, since an optimizer and its scheduler refer to each other. It now collects garbage after each layer.

## Not done

- The test's checkpoint has torchtitan 0.5's keys, and is sharded by two ranks, but torchtitan itself did not write it. That needs a GPU.
- The position of torchtitan's data loader is not read. The run goes on at the position that the job's own order has after that step.
- A folder on S3 must be copied to a disk first.
