"""The parts of a job whose future a resume may change, as long as no trained step changes with it."""

from typing import Literal

import msgspec

from unbroken.numerics.data_order import HeldOut

Part = Literal["lr_scheduler", "weights", "evaluation"]
PARTS: dict[Part, str] = {
    "lr_scheduler": "lr_scheduler",
    "weights": "the weights of the Mixture",
    "evaluation": "the evaluation",
}
"""With their names in messages."""


class Future(msgspec.Struct, frozen=True):
    """Tells two versions of each part apart. All hosts of a launch have the same."""

    hashes: dict[Part, str]
    """Of the code and the arguments that only this part uses. They do not depend on where a host has its data."""
    kinds: dict[Part, str]
    """Only a part of the same kind can replace one. A part that cannot be replaced has none."""
    held_out: HeldOut | None = None

    def differences(self, other: "Future") -> list[Part]:
        return [part for part in PARTS if self.hashes.get(part) != other.hashes.get(part)]

    def may_replace(self, other: "Future", part: Part) -> bool:
        return part in self.kinds and self.kinds[part] == other.kinds.get(part)


def replaced_parts(was: Future | None, now: Future | None) -> list[Part]:
    """A run of an earlier version has no future on record."""
    return [part for part in now.differences(was) if now.may_replace(was, part)] if was and now else []


def describe_parts(parts: list[Part] | tuple[Part, ...]) -> str:
    return " and ".join(PARTS[part] for part in parts)
