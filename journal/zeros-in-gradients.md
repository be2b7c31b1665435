# The GEMM skips the zeros of padded tokens

**Problem.** At llama-12's micro-batch of 4, padding makes 1.57 positions of each token. A padded position's gradient is a row of zeros in every layer,
so over a third of the backward pass's products add nothing. The same holds in the head for a prompt whose labels are -100.

**What was built.** `device/cpu/gemm/zeros.h` looks for such rows in the left factor. In the gradient of an input it leaves their results at 0, and in the gradient of a weight it leaves their terms out.
The other terms stay in their groups of 256, so each sum is rounded as before. It costs one comparison for each row that is not 0.

A throwaway version assumed finite factors. That can change bits in two ways, and a stored run must keep its bits:

| case | how it is noticed |
|---|---|
| 0 times an infinity is NaN. | For an input's gradient, one computed row has met every element of the weight, so it is enough that this row is finite. For a weight's, the skipped rows of the activations are read. |
| A sum that has underflowed to -0 becomes +0 when a 0 is added. | The processor's underflow flag. Searching the result for -0 would be one more sweep of the largest tensor. |

In both cases the whole product is computed after all. The test fails without the check of the flag.

| one core, ms, the best of 12, twice | before | after |
|---|---|---|
| 384 positions of which 140 are padding, 512 to 1,536: the input's gradient; the weight's | 4.3, 4.3; 4.7, 4.4 | 3.2, 3.0; 2.8, 3.1 |
| the same, 512 to 8,000 | 22, 25; 24, 25 | 17, 16; 17, 15 |
| the same without padding | 25, 22; 22, 22 | 22, 24; 21, 22 |

Five smaller shapes without padding were within the machine's noise of 10%.

**A plain loop can have this too,** so the ideal and the peers get it, and it is no part of any share of the ideal. `bbf2f81a` lacks it, so it is part of the ratio to that commit.
It does nothing on Intel, where MKL's GEMM is used, nor on a GPU, nor for the forward pass, since a padded position's activations are not 0.
