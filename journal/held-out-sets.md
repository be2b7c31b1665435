# Several held-out sets

**Problem.** `eval_dataset={"web": a, "code": b}` failed with `KeyError: 0`, and a checkpoint could not be scored on another set afterwards.

**Result.** The sets' micro-batches are numbered one after the other, so the workers, the votes and the spot checks still see one evaluation.
It is recorded as one event that holds the sets. Only the output splits it into an `evaluated` event for each.

- **An event for each set in the history** was the other way. But failovers, emergency checkpoints, the repair of a host's missed events and `verify` all count on one evaluation for each step,
  and each would have had to handle half of one.
- **Seeds follow from the place within a set,** so a set has the same result whichever others there are, even if a layer draws in eval mode.
- **A dictionary with keys 0, 1 and so on** was a valid data set before, and still is. Only keys that are all text name sets.
- **`unbroken evaluate` loads the checkpoint as `replay` does,** optimizer state included, so it needs the memory for the whole model. Going through the layers one at a time would
  lift that, at the price of keeping every micro-batch's activations. It is not built.
