"""Refuses a `forward` that changes, after a cut, what an earlier layer's backward pass will read.

A gradient hook or an `autograd.Function` may be given a variable or an object that is filled in only later. Its own
layer never runs those lines. The last layer runs them all, so it looks for such a change.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from unbroken.cutting.calls import Call
from unbroken.cutting.named_code import code_of
from unbroken.cutting.objects import (
    are_same,
    get_attribute,
    name_of,
)
from unbroken.cutting.reach import Finder, Node, Reach
from unbroken.numerics.update.code_names import names_in


@dataclass
class BackwardReads:
    in_model: Finder
    _due: list[tuple[int, Call]] = field(default_factory=list)
    _given: list[tuple[str, Reach]] = field(default_factory=list)
    _attributes: list[tuple[str, Any, str, Any]] = field(default_factory=list)
    """The call's name, an object of the model's that its hook leads to, and a name in the hook with its value."""

    def note(self, layer: int, call: Call) -> None:
        """For each answered call."""
        if call.name == "register_hook" or (call.runs_the_job_s_code and not call.is_unit):
            self._due.append((layer, call))

    def enter(self, layer: int) -> None:
        """Before each call. An earlier layer's `forward` has run up to here."""
        while self._due and self._due[0][0] < layer:
            self._watch(self._due.pop(0)[1])

    def _watch(self, call: Call) -> None:
        reached: list[Node] = []

        def stop_at_the_model(thing: Any) -> Node | None:
            node = self.in_model(thing)
            reached.extend(filter(None, [node]))
            return node

        given = [one for one in (*call.args, *call.kwargs.values()) if not any(one is t for t in call.operands)]
        self._given.append((call.name, Reach({("",): given}, without=stop_at_the_model)))
        code = code_of([*given, getattr(getattr(call.function, "__self__", None), "backward", None)])
        names = sorted({name for function in code for name in names_in(function.__code__).attributes})
        owners = [node.thing for node in reached if hasattr(node.thing, "__dict__")]
        self._attributes += [(call.name, one, name, get_attribute(one, name)) for one in owners for name in names]

    def check(self, refusal: Callable[[str], Exception]) -> None:
        """At the end of `forward`."""
        changed = [
            (call, name_of(one.place).rpartition(".")[2]) for call, reach in self._given for one in reach.changes()
        ]
        changed += [
            (call, name) for call, one, name, was in self._attributes if not are_same(was, get_attribute(one, name))
        ]
        for call, name in changed:
            raise refusal(
                f"after a cut it changes `{name or 'an object'}`, which it has given to {call} for the backward pass "
                "of an earlier layer. Compute that value before the blocks"
            )
