"""The export of a model that uses apply_activation_checkpointing does not load into that model.

Promise: an export is keyed "so that it loads into nn.Sequential(*layers)".
Trigger: a layer with a module that renames its keys in `state_dict` and `load_state_dict`, as PyTorch's
CheckpointWrapper does.
What happens: the export has the names of named_parameters(), not those of state_dict(). load_state_dict raises. With
strict=False, it leaves those weights untrained.
What should happen: the export loads, as docs/checkpoints.md shows.
"""

import torch
from common import bug, exported, load, right, unbroken

JOB = "job_wrapped.py"

unbroken("reference", JOB, "run").unless_turned_down()
weights, model = exported("run"), torch.nn.Sequential(*(build() for build in load(JOB).layers))
try:
    model.load_state_dict(weights)
except RuntimeError:
    bug(f"load_state_dict raises: the export has {sorted(weights)[0]}, and the model {sorted(model.state_dict())[0]}")
right("the export loads")
