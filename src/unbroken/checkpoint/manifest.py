"""The manifest, which describes a checkpoint, and the paths of a checkpoint's files."""

import re
from collections.abc import Iterable, Mapping

import msgspec

from unbroken.comm.messages import SequenceNumber, Shard, timeline_of
from unbroken.errors import Damaged
from unbroken.numerics.digests import Digests, digest, model_hash, state_hash

EMERGENCY_TAG = "-emergency-"
"""Is in the name of each file that a worker writes for an emergency checkpoint."""
LARGEST_MANIFEST = 256 << 20
_OWN_NAME = re.compile(
    r"((\d+-\d+-)?[0-9a-f]{16}-)?manifest\.json"
    r"|\d+-\d+-[\w-]+-contribution\.json"
    r"|\d+-(\d+-[\w-]+-\d+|\d+-[\w-]*[0-9a-f]{32}|reference-\d+)\.safetensors"
)


class Manifest(msgspec.Struct, frozen=True, rename={"layer_states": "parts"}):
    """Lists a checkpoint's shards, and the hashes of the state that they hold."""

    step: int
    layer_states: dict[str, Digests]  # The hashes that the replicas agreed on.
    shards: tuple[Shard, ...]
    aliases: dict[str, str]
    """The stored name for each other name in the `state_dict`, as of a tied weight. Empty for a name that it lacks."""
    checksum: str = ""
    run: str | msgspec.UnsetType = msgspec.UNSET
    """The run's id. Older manifests have none, and the checksum is over the encoding, which omits an unset field."""
    file: str | msgspec.UnsetType = msgspec.UNSET
    """The manifest's own path. Only a run that has a ledger sets it, so older versions take no such checkpoint."""

    @property
    def path(self) -> str:
        return self.file or manifest_path(self.step)

    @property
    def hash(self) -> str:
        return model_hash(self.layer_states)

    @property
    def timeline(self) -> int:
        """The timeline that wrote the checkpoint. Each shard's name starts with its writer's generation."""
        match = re.search(r"/(\d{1,20})-[^/]*$", self.shards[0].path) if self.shards else None
        return timeline_of(int(match[1])) if match else 0

    @property
    def attempts(self) -> list[SequenceNumber]:
        """The attempts that wrote the shards, latest first. Only an emergency checkpoint has several."""
        found = (attempt_of(shard.path) for shard in self.shards)
        return sorted({attempt[1] for attempt in found if attempt}, reverse=True)

    def encode(self) -> bytes:
        unsigned = msgspec.structs.replace(self, checksum="")
        signed = msgspec.structs.replace(self, checksum=digest(msgspec.json.encode(unsigned)))
        return msgspec.json.format(msgspec.json.encode(signed), indent=1) + b"\n"


def folder(step: int) -> str:
    return f"saves/step-{step:09}"


def shard_prefix(step: int, seq: SequenceNumber) -> str:
    """The prefix of one attempt's shard paths. It holds the generation, so a stale writer overwrites nothing."""
    return f"{folder(step)}/{seq.generation}-{seq.number}-"


def attempt_of(path: str) -> tuple[int, SequenceNumber] | None:
    """The step and sequence number of the attempt that wrote a shard. None for any other path."""
    match = re.match(r"saves/step-(\d{9}|[1-9]\d{9,17})/(\d+)-(\d+)-", path)
    return (int(match[1]), SequenceNumber(int(match[2]), int(match[3]))) if match else None


def step_of(path: str) -> int:
    """The step that a file is named for, or 0."""
    match = re.match(r"[\w-]+/step-(\d{9}|[1-9]\d{9,17})([/.]|$)", path)
    return int(match[1]) if match else 0


def is_own_file(path: str) -> bool:
    """Whether a run writes files of this name. False for an archive or an export that a user has put in `saves/`."""
    parent, _, name = path.rpartition("/")
    return bool((step := step_of(path)) and parent == folder(step) and _OWN_NAME.fullmatch(name))


def manifest_path(step: int) -> str:
    """The usual path. A step that is saved a second time has another: see attempts.py."""
    return f"{folder(step)}/manifest.json"


def is_complete(layer_states: Mapping[str, Digests], shards: Iterable[Shard]) -> bool:
    """Whether the shards hold exactly the agreed state: every tensor, with the right bits."""
    found: dict[str, dict[str, str]] = {}
    for shard in shards:
        for name, tensors in shard.tensors.items():
            found.setdefault(name, {}).update(tensors)
    agreed = {name: digests.state for name, digests in layer_states.items()}
    return {name: state_hash(tensors) for name, tensors in found.items()} == agreed


def decode_manifest(data: bytes, step: int, path: str = "") -> Manifest:
    path = path or manifest_path(step)
    try:
        manifest = msgspec.json.decode(data, type=Manifest)
    except (msgspec.DecodeError, ValueError, RecursionError):
        raise damaged(path, "cannot be read") from None
    if manifest.encode() != data or manifest.step != step:
        raise damaged(path, "does not match its checksum")
    own_file = re.compile(re.escape(folder(step)) + r"/[\w-]+\.safetensors")
    if not all(own_file.fullmatch(shard.path) for shard in manifest.shards):
        raise damaged(path, "names a file outside its checkpoint")
    if not is_complete(manifest.layer_states, manifest.shards):
        raise damaged(path, "does not list the whole state")
    return manifest


def describe_beyond_the_end(step: int, steps: int) -> str:
    return f"The run is saved at step {step}, beyond the job's {steps} steps. steps can only rise."


def damaged(path: str, problem: str) -> Damaged:
    return Damaged(
        f"The checkpoint is damaged: {path} {problem}. Put the file back, or go back to an older checkpoint on "
        "purpose with --from-save STEP."
    )
