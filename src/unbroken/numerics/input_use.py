"""The ways in which a layer can use an input that shares memory or a graph with another tensor."""

from enum import StrEnum


class InputUse(StrEnum):
    """What a layer does to an input that, in a plain loop, could affect other tensors. See related_inputs.py."""

    CHANGED = "changed"
    """The layer changed the input's values in place."""
    WRITTEN = "written"
    """Autograd recorded an operation in place, whether or not that changed a value."""
    DIFFERENTIATED = "differentiated"
    """The forward pass took a gradient with respect to the input."""
    HOOKED = "hooked"
    """A hook of the layer changed the input's gradient."""
    READ = "read"
    """Autograd computed an output from the input. This matters only together with another use of a related input."""


InputUses = frozenset[tuple[int, InputUse]]
"""Pairs of an input's position and a use of that input."""
