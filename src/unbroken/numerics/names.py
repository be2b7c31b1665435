"""How messages name layers and calls into the user's code."""

BUILDING = "the builder of"
"""The prefix of the names of calls that only set things up, and so may take longer than the deadline."""
LOADING = DATA_SET, HELD_OUT_SET, COLLATE = "the data set", "the held-out set", "collate"
"""The calls that load a batch."""
DATA_FILES = "the hashing of the data set's files"
BETWEEN_CALLS = "the work between two calls into the job"
STARTING = "job()"
"""The loading of the job file, and its call of `job`."""


def layer_name(index: int, kind: str) -> str:
    return f"layer {index} ({kind})"


def describe_state(name: str) -> str:
    """How messages name a layer state."""
    return f"layer {name}" if name.isdigit() else f"the tied weight {name}"
