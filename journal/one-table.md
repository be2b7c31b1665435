# One table for imports, exports and forks

**The problem.** Independent testers showed seven ways in which an import, an export or a fork exited 0 with other weights than the user's. Each check listed the faults that it knew: missing parameters but not buffers, shapes but not types, a layer's hooks but not the model's.

**The rule.** `numerics/plain_state.py` lists every entry of the uncut model's `state_dict`, with its own names and its kind. A source is matched with that list both ways, before anything is written. Whatever does not fit exits 2 and is named, unless a flag has decided it.
An entry counts as a weight unless it is known to be a buffer, so one that a hook has made can no longer be left as it was built.

**What it deleted.** The importer's `_Outline`, its update with false gradients on the real weights, its checks of the checkpoint in the middle of writing, and `--buffers`' internal names.

## Options

| question | chosen | not chosen, and why |
|---|---|---|
| Hooks and overrides above the layers | They are tried on a model without values, and must leave every entry alone. If not, an import or `export --dcp` exits 2, and a plain export sets those weights apart for `load_export`. | Running them needs the whole model in one process. Refusing every such hook would refuse those that only rename old keys. |
| A block's hook that fills a cache as it loads | If loading changes what no checkpoint holds, the layer is compared with one that has got the same state as a worker does. A difference exits 2. | Workers could call `load_state_dict` too, but a resume would then differ from a run that was never stopped. |
| A folder that is saved to again | Each layer's reads count only if `.metadata`, and each file's size and times, are then as at the start. | One look at the end would leave mixed parts for the next start to take over. Copying the folder first needs room for it, and has the same race. |
| Other types | Only a value that would really be rounded is refused, and `--changed-layers` allows that. | Refusing every other type would refuse 16-bit weights for a float32 job, which lose nothing. |
| Which state does the optimizer keep? | A twin makes one update, and its `state` notes each first value. The same values fill an export's gap for an unused weight. | The state after an update with a zero gradient has `step` 1, so a weight that is used later would train otherwise. |
| The order of the parameters | Each parameter has its position in the uncut model. A run's revision is an input of the preflight, and a stored run keeps the order of its layers. | Sorting a layer state's own parameters would change the order of its saved state. Keeping the order in the preflight's plan would repeat all probes for any model with a parameter of its own. |

**Cost.** An import makes the twin's update twice for each parameter, and opens each of the folder's files once for each layer. Nothing changes in a step. For a model of 32 blocks, the names and positions add about 7 ms to the build of each layer, and the second hash of a configuration 1.3 ms to its check (medians of nine, in one process).

**What remains.** A save that crashed between two ranks' files leaves a folder that nothing tells from a whole one, and `dcp.load` takes it too. It is refused only if an optimizer's count of updates is beyond the given step.
