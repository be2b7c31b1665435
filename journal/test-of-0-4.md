# An independent test of 0.4's new rules and commands

An independent tester, a model, wrote its own jobs from the manual's promises. Its judges were a plain loop over `from_pretrained`, a count of the examples that the loss was given, and `reference`.
The machine was overloaded, so nothing here is a measure of speed.

| what was tried | result |
|---|---|
| About 70 layers, losses and data sets that keep state | Twelve counts that `bbf2f81a` refused were accepted, and six kinds of logging were refused. [Two of the counts](bugs/count-acts-unseen-by-the-reading.md) and [one refusal](bugs/count-among-settings-is-refused.md) remained. |
| 14 ways to read data from files and servers | A client in Rust that closed its connections was not refused, and an edit went unnoticed. Fixed. |
| 19 forks with added shards or swapped sources, also of parents that `bbf2f81a` stored | A `ConcatDataset` that grew at both ends repeated examples. So did the advised `--sources same` after a shard in the middle. Fixed. |
| Forks with changed buffers; three kinds of loss in the ledger | As promised, except for [`evaluate`](bugs/evaluate-ignores-a-lost-ledger-entry.md). |
| Three Hugging Face types with filters on names; stored runs with unread tensors, LoRA, counts and served data | The losses were within 5e-7 of the plain loop's. Each advised line resumed with the old bits. |
| About 50 orders to save, stop or drain on 4 and 12 hosts, each with a host killed or frozen, and some with a loss of power | No printed step was lost, and all bits were the reference's. [A stop beside a frozen host](bugs/stop-beside-a-frozen-host-looks-dead.md) looks like a crash. |
| Two racks, each lost in turn; a barred machine after a loss of power; the stand-in for a GPU; `AWS_*` spellings; token files | As promised, except that the manual's model made its mask on the CPU. Fixed. |
| The dashboard's goodput under those faults | 27.8%, against 28.8% from the number of steps and their median time. |

**Reading code does not converge.** Each round of new layers found more ways to change a result than the reading knew. The trials with false counts, which it replaced, had refused those twelve without knowing how they acted.

**A wrong guess.** With two machines for each stage, about one fault in five beside an order ended in a restore, since no replica could confirm an update. That looked like a regression, but kills at random times showed none:
2 of 77 kills of a worker cost a restore, against 4 of 73 at `bbf2f81a`. For the coordinator's host, it was 4 of 12 in one run and 0 of 15 in the next, against 1 of 18, which is too few to tell.
After such a restore, `save` prints the older step and exits 0, as the manual says, with no note that steps were lost.

**Not tried:** a real GPU, S3 under faults, more than 12 hosts, adapters in a source, and a pool so tight that the model does not fit one host.
