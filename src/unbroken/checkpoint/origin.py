"""What a fork records about the checkpoint that it began with."""

from collections.abc import Iterator

import msgspec

from unbroken.numerics.data_order import DataOrder, Source


class Origin(msgspec.Struct, frozen=True):
    """Part of a fork's run.json. The fork has its own copy of the checkpoint, so it never needs the parent again."""

    directory: str
    """Where the parent was, for the host that began the fork."""
    run: str
    """The parent's id."""
    step: int
    hash: str
    """Of the weights, as in the parent's `step` event."""
    position: int
    """How many examples the parent had used. 0 if the fork takes only the weights."""
    time: float
    parts: tuple[str, ...]
    """The paths of the files that list the copy's shards: see agent/init_from/parts.py."""
    earlier: "Origin | None" = None
    """The parent's own origin, if that is a fork too."""
    timeline: int = 0
    """That of the parent which wrote the checkpoint."""
    skipped: int = 0
    """--skip-examples."""
    offset: int = 0
    """`DataOrder.offset`, by which the fork's first step follows the skipped examples."""
    weights_only: bool = False
    sources: tuple[DataOrder, ...] = ()
    """`DataOrder.sources`."""
    dropped: tuple[Source, ...] = ()
    """The ancestors' sources that the fork lacks, for a later fork that takes one back. Each `offset` is its place."""
    choices: str = ""
    """`InitFrom.choices`."""
    own_hash: str | msgspec.UnsetType = msgspec.UNSET
    """`hash` in the fork, if that has another kind of device, and so another hash function."""

    @property
    def hash_in_fork(self) -> str:
        return self.hash if self.own_hash is msgspec.UNSET else self.own_hash

    def applied_to(self, order: DataOrder) -> DataOrder:
        return msgspec.structs.replace(order, offset=self.offset, sources=self.sources)

    def __str__(self) -> str:
        return f"{self.directory}@{self.step} (run {self.run})"

    def lineage(self) -> Iterator["Origin"]:
        """This origin, then that of the parent, and so on."""
        origin: Origin | None = self
        while origin:
            yield origin
            origin = origin.earlier
