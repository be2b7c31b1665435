"""Turns the NAME=VALUE texts of `--set` into the arguments of a job file's `job()`.

A value is a Python literal, or else a string. But `false` is a string, and every string but the empty one is true. So
the type that `job()` declares for an argument, by its annotation or else by its default, decides what a word means.
"""

import ast
import inspect
import types
import typing
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

from unbroken.errors import Refused

_TRUTH_VALUES = {"true": True, "yes": True, "on": True, "false": False, "no": False, "off": False}
_WORDS_FOR_NONE = ("none", "null")
_TYPE_NAMES = {bool: "True or False", int: "an integer", float: "a number", types.NoneType: "None"}


def split_settings(settings: Sequence[str]) -> dict[str, str]:
    """The text of each argument, by name. The last setting of a name counts."""
    texts = {}
    for setting in settings:
        name, equals, text = setting.partition("=")
        if not (name and equals):
            raise Refused(f"--set takes NAME=VALUE, not {setting!r}.")
        texts[name] = text
    return texts


def arguments_for(job_function: Callable[..., object], texts: dict[str, str]) -> dict[str, Any]:
    """Raises `Refused` if the names do not match those of `job_function`, or a value cannot have its declared type."""
    signature = _signature(job_function)
    try:
        signature.bind(**texts)
    except TypeError as error:
        known = ", ".join(signature.parameters) or "no arguments"
        raise Refused(f"The --set values do not match the arguments of job(): {error}. It takes {known}.") from None
    return {name: _value(name, text, signature.parameters.get(name)) for name, text in texts.items()}


def value_like(text: str, default: object) -> Any:
    """What the text means for an argument with this default, whatever its annotation."""
    return _word(text, {type(default)}) if (value := _literal(text)) == text else value


def _signature(job_function: Callable[..., object]) -> inspect.Signature:
    with suppress(Exception):  # An annotation may name something that only a type checker imports.
        return inspect.signature(job_function, eval_str=True)
    return inspect.signature(job_function)


def _value(name: str, text: str, parameter: inspect.Parameter | None) -> Any:
    annotated = _annotated_types(parameter)
    declared = annotated or _type_of_default(parameter)
    value = _literal(text)
    if annotated in ({str}, {str, types.NoneType}):
        return value if value is None or isinstance(value, str) else text  # A name like 1e3 or 1_000 stays as typed.
    if declared == {str} and type(value) in (int, float) and str(value) != text.strip():
        return text  # With only a default of text, 3 may be meant as a number. But 1.10 must not become 1.1.
    if value == text:
        value = _word(text, declared)
    if annotated and annotated <= _TYPE_NAMES.keys() and not isinstance(value, int | float | None):
        expected = " or ".join(about for kind, about in _TYPE_NAMES.items() if kind in annotated)
        raise Refused(f"--set {name}={text}: job() takes {expected} for {name}, and {text!r} is not that.")
    seems_false = value == text and _TRUTH_VALUES.get(text.strip().lower()) is False
    if seems_false and not declared & {str, typing.Literal}:
        raise Refused(
            f"--set {name}={text} would pass a string, which counts as true. "
            f"Write {name}=False, or annotate {name} as str in job() if you mean the string."
        )
    return value


def _literal(text: str) -> Any:
    try:
        return ast.literal_eval(text)
    except (ValueError, SyntaxError, TypeError):
        return text


def _word(text: str, declared: set[Any]) -> Any:
    """What a text that is no Python literal means for an argument of these types. Otherwise the text itself."""
    word = text.strip().lower()
    if bool in declared and word in _TRUTH_VALUES:
        return _TRUTH_VALUES[word]
    if declared & {str, typing.Literal}:
        return text
    if types.NoneType in declared and word in _WORDS_FOR_NONE:
        return None
    for kind in (int, float):  # Such as 007, or inf.
        if kind in declared:
            with suppress(ValueError):
                return kind(word)
    return text


def _annotated_types(parameter: inspect.Parameter | None) -> set[Any]:
    """The alternatives of the annotation, without their type arguments. Empty if it says nothing."""
    annotation = parameter.annotation if parameter else inspect.Parameter.empty
    if annotation in (inspect.Parameter.empty, Any, object) or isinstance(annotation, str):
        return set()
    is_union = typing.get_origin(annotation) in (typing.Union, types.UnionType)
    alternatives = typing.get_args(annotation) if is_union else (annotation,)
    return {typing.get_origin(alternative) or alternative for alternative in alternatives}


def _type_of_default(parameter: inspect.Parameter | None) -> set[Any]:
    """Empty if there is no default, or if it is None, which stands in for any type."""
    if parameter is None or parameter.default is None or parameter.default is inspect.Parameter.empty:
        return set()
    return {type(parameter.default)}
