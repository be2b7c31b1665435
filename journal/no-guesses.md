# A lost ledger and a fork: no guesses

**Problem.** An independent audit of bbf2f81a showed twelve losses and wrong answers, each with exit status 0. In each, the code had guessed what no record said.

**Result.** Three rules replace the guesses. Where the records do not decide, the command exits and names one line that does.

## A directory whose ledger is behind is only read

Recovery in place rebuilt the lost entries from the checkpoints and the history. It deleted permanent checkpoints from before the ledger, took a plain going back for a retraction, and let the pin of the job lapse.
`export` and `--init-from` did not look at all, and took an older step.

| option | verdict |
|---|---|
| Mend the three guesses. | No. Five earlier bugs were in the same code, and no other file records a retraction or a finding. |
| Let a plain `--init-from DIR` take the newest whole checkpoint. | No. A lost entry may have put it in doubt, so the user must name the step. |
| Refuse every write, and read a named step. | Chosen. It costs a new `--dir`. |

Readers get a view of the store with one made-up entry, so the code of exports and forks has no special case.
The check comes before the job is compared, since that comparison writes pins. A host skips it while etcd shows a live coordinator, because a mount's cache can make a sound ledger look behind.

## A fork never chooses between two values of a buffer

The old check compared sums of three digits that the parent had recorded. Another seed, `--changed-layers` or an older parent turned it off.
Now the hash of each built buffer is compared with the manifest's. That needs no record and no read of a shard. A layer without buffers is not built for it.
One choice for all buffers is not enough: a fork with a new seed and a new rotary base wants its own frequencies, but the random projection that the weights were trained with. Hence the patterns.

## A fork never guesses which source is which

A run records four examples of each source, hashed with the contents of their objects, and the names of its shards. A source is an earlier one if all four are found again.
An unknown source is refused if an earlier one is left over that it could be. At first a lone data set was refused only on a sign that the two are related, which [repeated examples](bugs/unrecognised-data-passed-for-new.md).

A source that has grown keeps its epoch. The rest of that epoch is the earlier order's unused examples and the new ones, under one more permutation, so an index still takes constant time and no list is stored.
After the first epoch, the new examples come first, since only they have never been used. New shards may sort anywhere, as `10.bin` does.
The first version found them only by name or at one end. An independent test showed that a `ConcatDataset` with new parts at both ends then passed for new data, and that a parent of bbf2f81a, which has no names, had no way on.
So the fork also searches for the whole parts whose removal gives back all samples, and takes the answer if there is just one. `--sources same` is refused where the samples disprove it.

| not built | why |
|---|---|
| A hash of every shard | It takes a request for each of 100,000 objects, at every start. |
| Going on in a source that has lost examples | The rest of its epoch would have holes at random places, which needs a stored list. Such a source can only be marked as new. |
| Names for sources in the job | A parent that is already stored has none, and a flag serves that too. |

**What remains.** Two sources of one length that agree in all four samples pass for one.
