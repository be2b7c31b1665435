"""The state that a worker vouches for: its parts of the model, and the hashes that they must still have."""

from collections.abc import Sequence

from unbroken.exact.facts import Facts
from unbroken.exact.model import Model, describe_part
from unbroken.wire.messages import Holding
from unbroken.worker.heap import trim_after
from unbroken.worker.transfer import KeptUpdates


class Corrupt(Exception):
    """The state does not have the hash that it should."""


class Replica:
    def __init__(self, model: Model, facts: Facts) -> None:
        self.model, self.facts = model, facts
        self.holding = Holding()
        self.kept = KeptUpdates()

    def check(self) -> None:
        """Hashes the state again, to find bits that have flipped since `vouch`."""
        for name, digests in self.holding.digests.items():
            if self.model.parts[name].digests() != digests:
                raise Corrupt(f"the state of {describe_part(name)} changed between two updates")

    def vouch(self, step: int) -> None:
        """Hashes the model as it is now, and records that as the state after `step`."""
        self.holding = Holding(step, self.model.digests())

    def keep(self, parts: list[str], also: Sequence[str] = ()) -> None:
        """Drops all other parts. Those in `also` stay in the model, but are no longer vouched for."""
        dropped = self.holding.digests.keys() - {*parts, *also}
        self.holding = Holding(self.holding.step, {part: self.holding.digests[part] for part in parts})
        self.model.keep([*parts, *also])
        trim_after(self.facts.state_bytes(dropped))

    def forget(self) -> None:
        self.holding, self.kept = Holding(), KeptUpdates()
        self.model.keep(())
