"""The one file that makes a step saved, and where a save's files go."""

import re
from collections.abc import Iterable, Mapping

import msgspec

from unbroken.errors import Damaged
from unbroken.exact.digests import Digests, combine, digest, model_hash
from unbroken.wire.messages import Shard, Turn

LARGEST_MANIFEST = 256 << 20


class Manifest(msgspec.Struct, frozen=True):
    step: int
    parts: dict[str, Digests]
    """What the replicas agreed on."""
    shards: tuple[Shard, ...]
    aliases: dict[str, str]
    """Further names of shared parameters, which are saved once."""
    checksum: str = ""

    @property
    def hash(self) -> str:
        return model_hash(self.parts)

    def encode(self) -> bytes:
        unsigned = msgspec.structs.replace(self, checksum="")
        signed = msgspec.structs.replace(self, checksum=digest(msgspec.json.encode(unsigned)))
        return msgspec.json.format(msgspec.json.encode(signed), indent=1) + b"\n"


def folder(step: int) -> str:
    return f"saves/step-{step:09}"


def shard_prefix(step: int, turn: Turn) -> str:
    """Of the paths of one try at a save. The generation is in it, so a stale writer replaces nothing."""
    return f"{folder(step)}/{turn.generation}-{turn.number}-"


def try_of(path: str) -> tuple[int, Turn] | None:
    """The step and turn of a shard."""
    match = re.match(r"saves/step-(\d{9,18})/(\d+)-(\d+)-", path)
    return (int(match[1]), Turn(int(match[2]), int(match[3]))) if match else None


def claim_path(step: int, turn: Turn) -> str:
    return f"claims/step-{step:09}/{turn.generation}-{turn.number}"


def manifest_path(step: int) -> str:
    return f"{folder(step)}/manifest.json"


def is_whole(parts: Mapping[str, Digests], shards: Iterable[Shard]) -> bool:
    """Whether the shards hold exactly the agreed state: every tensor, with the right bits."""
    found: dict[str, dict[str, str]] = {}
    for shard in shards:
        for part, tensors in shard.tensors.items():
            found.setdefault(part, {}).update(tensors)
    return {part: combine(tensors) for part, tensors in found.items()} == {p: d.state for p, d in parts.items()}


def decode_manifest(data: bytes, step: int) -> Manifest:
    try:
        manifest = msgspec.json.decode(data, type=Manifest)
    except (msgspec.DecodeError, ValueError, RecursionError):
        raise damaged(manifest_path(step), "cannot be read") from None
    if manifest.encode() != data or manifest.step != step:
        raise damaged(manifest_path(step), "does not match its checksum")
    own_file = re.compile(re.escape(folder(step)) + r"/[\w-]+\.safetensors")
    if not all(own_file.fullmatch(shard.path) for shard in manifest.shards):
        raise damaged(manifest_path(step), "names a file outside its save")
    if not is_whole(manifest.parts, manifest.shards):
        raise damaged(manifest_path(step), "does not list the whole state")
    return manifest


def damaged(path: str, problem: str) -> Damaged:
    return Damaged(
        f"The save is damaged: {path} {problem}. Put the file back, or go back to an older save on purpose "
        "with --from-save STEP."
    )
