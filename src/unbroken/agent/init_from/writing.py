"""Names the files of a fork's parts, whichever kind of checkpoint they are made from."""

from unbroken.checkpoint.manifest import folder
from unbroken.checkpoint.shards import LayerStates, encode, join, write_shard
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import Shard
from unbroken.numerics.digests import digest
from unbroken.preflight.fingerprint import PreflightResult


def job_key(preflight: PreflightResult) -> object:
    """It goes into the paths of the parts, so that only hosts with the same job share them."""
    arguments = preflight.file and preflight.file.arguments
    return preflight.job, sorted(preflight.sources.values()), arguments, preflight.bits.layers


def write_part_shard(store: Store, first_step: int, shard: LayerStates) -> Shard:
    """A shard is named by its contents. Those of a fork that begins at step 0 belong to no checkpoint."""
    pieces, contents = encode(shard)
    data, prefix = join(pieces), f"{folder(first_step)}/0-0-" if first_step else "fork/"
    return write_shard(store, f"{prefix}{digest(data)}.safetensors", data, contents)
