# A witness for each stage of the sum

**Problem.** One worker alone rounds a gradient to integers, adds it to its own sum, and rounds a slice of the totals to float32. A machine that always erred there gave wrong weights in silence, on any number of machines.
The all-reduce's checksum began at the worker's finished sum, and ended before the rounding.

| stage | witness | how often |
|---|---|---|
| rounding a gradient to integers, and its largest magnitude | A sampled pass records what it added to the checksum. The checker rounds its own gradient with PyTorch's operations. | as the passes |
| zeroing the sum, adding to it, and keeping it in memory | The kernel takes the checksum of what it adds, in registers. That replaces the read of the finished bucket. | every step |
| the all-reduce's additions | The members' checksums must equal those of the slices that they have summed, also in a group of one. | every step |
| rounding a total to float32 | The slice's owner proves each float the nearest, with integer instructions alone, after it has sent the slice. A wrong one unbalances the checksum. | every step |
| the norm, scaling the total, and the update | Replicas compare them. For a stage on one machine, the sample of an update now has the norms too. | every step, or as the updates |

The checksum now weighs each element by its place, with odd weights. A plain sum missed a value that went to the wrong element.

| option | why not |
|---|---|
| Send the totals as integers, so that every replica rounds them. | The all-gather would carry twice the bytes. |
| Send a slice and its rounding to another machine once in 32 steps. | It needs a third kind of sample, and lets up to 32 wrong steps count. Proving a rounding right is as cheap as doing it. |
| Convert the total a second time, and compare. | A faulty conversion would confirm itself. |
| Hash the sum before and after a sampled addition. | It reads 16 bytes a parameter more, and sees one addition in a step. |

A failed checksum is handled as a garbled tensor: the step does not count, and is tried without some of the group.
