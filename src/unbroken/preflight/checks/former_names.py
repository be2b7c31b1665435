"""Finds a recipe that depends on the names which a `CausalLM` gave its parameters up to revision 4 of the arithmetic.

Those were the names in checkpoints, such as `0.tokens.weight`. See numerics/own_names.py.
"""

import io
from argparse import Namespace
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import redirect_stderr, redirect_stdout
from functools import partial
from itertools import chain, islice
from types import FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import msgspec

from unbroken.errors import Refused, UnbrokenError
from unbroken.job import Job
from unbroken.numerics.model import Model
from unbroken.numerics.optimizer_plan import ParameterSpec
from unbroken.numerics.planned_optimizer import optimizer_function
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import attributes_of
from unbroken.numerics.update.reach import Reach
from unbroken.preflight.checks.whole_model import OnStandIns, Specs, by_layer
from unbroken.preflight.definitions import is_the_job_s

_MOST_OBJECTS, _MOST_ITEMS = 100_000, 1000
"""A function may lead to the data set, which is not worth a walk."""


def stale_filter(job: Job, specs: Specs) -> str:
    """A warning if the job has a text that occurs in a parameter's former name, and not in its present one."""
    renamed = [spec for spec in specs if spec.own_name != spec.name]
    functions = {"optimizer": optimizer_function(job), "after_update": job.after_update}
    for field, function in functions.items() if renamed else ():
        for text in sorted({text for text in _texts_in(function) if len(text) > 1}):
            for spec in renamed:
                if text in spec.name and text not in spec.own_name:
                    return (
                        f"Warning: `{field}` has the text {text!r}, which occurs in {spec.name}. But it now gets the "
                        f"model's own names, and that weight is {spec.own_name}. If {text!r} is meant to pick it, "
                        "use a part of that name."
                    )
    return ""


def changed_by_names(model: Model, specs: Specs) -> str:
    """Why a run that began with the former names would not keep its bits, if it would not. Takes an empty model."""
    if all(spec.own_name == spec.name for spec in specs):
        return ""
    for given, before, now in _under_both_names(model, specs, lambda spec: spec.name):
        is_stock = not (before.runs_job_code() or now.runs_job_code())
        for spec in given:
            if _treatment(before, spec.name, is_stock) != _treatment(now, spec.name, is_stock):
                return f"`optimizer` gives {spec.own_name} other settings than when that weight was named {spec.name}"
        if not is_stock and (kept := _kept_names(before)):
            return f"the job's own optimizer keeps the name {min(kept)}, and now gets the model's own names"
    return ""


def refuse_stale_filters(model: Model, specs: Specs) -> None:
    """Refuses an `optimizer` that tells two weights apart by their former names, and none by the present ones alone.

    Unlike `stale_filter`, this finds a name that the job computes. Takes an empty model.
    """

    def former(spec: ParameterSpec) -> str:
        # A recipe for many models may look for "norm", which GPT-2's last norm has only in its former name.
        return spec.own_name if spec.name.split(".")[1] == "norm" else spec.name

    for given, before, now in _under_both_names(model, specs, former):
        pairs = {(repr(now.settings[spec.name]), repr(before.settings[spec.name])): spec for spec in given}
        present_kinds, former_kinds = (set(kinds) for kinds in zip(*pairs, strict=True))
        if len(present_kinds) < len(former_kinds) == len(pairs):
            missed = next(spec for (present, earlier), spec in pairs.items() if present != earlier)
            raise Refused(
                f"`optimizer` seems to pick weights by their names in checkpoints: it treats {missed.name} apart, but "
                f"not under its name in the model, {missed.own_name}, which is the one that it gets. Pick by that "
                "name, or take out the part of the filter that matches only the first."
            )


def _under_both_names(
    model: Model, specs: Specs, former: Callable[[ParameterSpec], str]
) -> Iterator[tuple[Specs, OnStandIns, OnStandIns]]:
    """For each call of `optimizer`: its parameters, and what it makes of their former and of their present names."""
    for given in by_layer(specs).values() if model.job.per_layer else [specs]:
        try:
            with redirect_stdout(io.StringIO()), redirect_stderr(io.StringIO()):  # The job may print its groups.
                before = OnStandIns(model, [msgspec.structs.replace(spec, own_name=former(spec)) for spec in given])
                now = OnStandIns(model, given)
        except UnbrokenError:  # It needs the values, or it never ran with those names. The fingerprint decides.
            continue
        yield given, before, now


def _treatment(made: OnStandIns, name: str, is_stock: bool) -> list[object]:
    """What a parameter's updates depend on. The job's own code may also go by the number of its group."""
    groups = () if is_stock else enumerate(made.built.groups())
    numbers = [number for number, group in groups if any(one is made.parameters[name] for one in group["params"])]
    return [made.settings[name], numbers, *made.effects(name, is_complete=is_stock)]


def _kept_names(made: OnStandIns) -> set[str]:
    """The names that an update can read. PyTorch keeps `param_names` in each group, but never looks at them."""
    holders = [*made.built.all_optimizers(), *made.built.all_schedulers()]
    is_read = "param_names" in Reach({"update": tuple(holders)}).texts
    unread = [] if is_read else [group.get("param_names") for group in made.built.groups()]
    return made.parameters.keys() & set(_texts_in([vars(holder) for holder in holders], unread))


def _texts_in(root: object, skipped: Sequence[object] = ()) -> Iterator[str]:
    """The strings in the job's own code and data, as far as `root` leads to them. It runs none of that code."""
    pending, seen = [root], set(map(id, skipped))
    for thing in islice(pending, _MOST_OBJECTS):
        if isinstance(thing, str):
            yield thing
        elif id(thing) not in seen:
            seen.add(id(thing))
            pending += islice(_contents(thing), _MOST_ITEMS)


def _contents(thing: Any) -> Iterable[object]:
    if isinstance(thing, dict):
        return chain.from_iterable(thing.items())
    if isinstance(thing, list | tuple | set | frozenset):
        return thing
    if isinstance(thing, partial):
        return thing.func, thing.args, thing.keywords
    if isinstance(thing, MethodType):
        return thing.__func__, thing.__self__
    if isinstance(thing, FunctionType) and is_the_job_s(thing):
        names = names_in(thing.__code__)
        cells = map(attributes_of, thing.__closure__ or ())
        variables = [thing.__globals__.get(name) for name in sorted(names.globals)]
        modules = [vars(one) for one in variables if isinstance(one, ModuleType) and is_the_job_s(one)]
        variables += [module.get(name) for module in modules for name in sorted(names.attributes)]
        return *names.texts, *cells, *variables, thing.__defaults__, thing.__kwdefaults__
    if isinstance(thing, type):
        return vars(thing).values() if is_the_job_s(thing) else ()
    if isinstance(thing, SimpleNamespace | Namespace) or is_the_job_s(type(thing)):
        return type(thing), *attributes_of(thing).values()
    return ()
