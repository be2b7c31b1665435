"""Finds the cuts of a job's `model`, with the help of the analysis that tells a log from a result."""

from collections.abc import Callable, Collection

from unbroken.cutting.finding import find_outline
from unbroken.cutting.outline import Outline
from unbroken.cutting.roles import Attribute
from unbroken.numerics.model import Model
from unbroken.preflight.checks.value_flow import Flow, PassCode, attribute_key


def find_cuts(model: Model, draws_as_the_builder: bool = False) -> Outline:
    """The arguments are as for `find_outline`."""

    def acting(run: Callable[[], object], attributes: Collection[Attribute]) -> set[Attribute]:
        code = PassCode(run)
        keys = {one: attribute_key(*one) for one in attributes if one[1] not in model.job.unchecked}
        if not Flow(code, keys.values()).acts_at:
            return set()
        return {one for one, key in keys.items() if Flow(code, [key]).acts_at}

    return find_outline(model, acting, draws_as_the_builder)
