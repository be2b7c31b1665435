"""Finds the texts of a job that has just been loaded, and those that only its layers load."""

import ast
import glob
import os
import re
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from unbroken.data.job_reads import SETTINGS_SUFFIXES, files_of_settings
from unbroken.job import Job
from unbroken.job_arguments import split_settings, value_like
from unbroken.numerics.digests import digest
from unbroken.numerics.future import PARTS, Part
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.revision import job_revision
from unbroken.preflight.fingerprint import PreflightResult
from unbroken.preflight.texts.changes import Inputs, JobTexts, Kind, Text
from unbroken.preflight.texts.formatting import parsed_yaml, without_formatting
from unbroken.preflight.texts.futures import may_set_a_future, slice_futures
from unbroken.preflight.texts.libraries import library_texts
from unbroken.preflight.texts.own_code import JOB_FILE, OwnModule, own_modules, parse
from unbroken.preflight.texts.pass_inputs import PassInputs
from unbroken.preflight.texts.slicing import FREE_FIELDS, called_name, idle_nodes, job_function, metric_nodes
from unbroken.preflight.texts.variables import PATH_OR_URL, hash_variables

Token = str | ast.Constant

_BEHIND_CAUSAL_LM = {"transformers", "peft"}
_SHORT_HASH = 12
_WITH_AND_WITHOUT_STEPS = (FREE_FIELDS, FREE_FIELDS | {"steps"})
_UNFILLED = {"empty", "empty_like", "empty_strided", "new_empty", "to_empty", "ndarray", "Tensor", "FloatTensor"}
_WORD = re.compile(r"""((?:[^\s"',:=\[\]{}]|:/)+)""")
_COMMENT_OR_BLANK_LINE = re.compile(r"^[ \t\r]*(#.*)?\n", re.MULTILINE)


class Collected(NamedTuple):
    texts: dict[str, Text]
    sources: dict[str, str]
    """By path, the hash of each file's bytes."""
    words: set[str]
    """The strings in the code and the arguments. Any variable of the environment that the job reads is among them."""
    leaves_memory_unset: bool
    """Whether the code may leave a tensor unfilled that is no weight. It would then differ each time."""
    unpinned: tuple[str, ...]
    futures: dict[Part, str]
    """The hash of the code and the arguments that only each part uses."""

    def inputs(self, passes: PassInputs, loaded: Iterable[str], environment: Mapping[str, str]) -> Inputs:
        """The job has looked up these variables as it was `loaded`, in a process that began with this `environment`."""
        of_steps = (name for name, in_a_step in passes.variables.items() if in_a_step)
        return Inputs(
            variables=hash_variables({*loaded, *passes.variables}, environment),
            variables_of_steps=hash_variables(of_steps, environment),
            constants=passes.constants if self.leaves_memory_unset else passes.constants | passes.tensors,
            settings=passes.settings,
            unpinned=self.unpinned,
            only_logged=tuple(sorted(name for name, is_logged in passes.only_logged.items() if is_logged)),
        )

    def added_to(self, result: PreflightResult) -> PreflightResult:
        """`result` has the `LateTexts` already."""
        parts: dict[str, str] = {}
        for index, definition in enumerate(result.definitions):
            parts |= definition.functions | {f"layer {index}": digest("".join(definition.modules.values()).encode())}
        built = result.texts.future
        assert built is not None
        hashes = {part: digest(f"{code} {built.hashes.get(part)}".encode()) for part, code in self.futures.items()}
        future = replace(built, hashes=hashes)
        texts = JobTexts(result.texts.texts | self.texts, result.profile.steps, parts, result.texts.inputs, future)
        return replace(result, sources=result.sources | self.sources, texts=texts)


class LateTexts(NamedTuple):
    """Of the modules and settings that layers load only as they are built or run, as by a name in a registry."""

    texts: dict[str, Text]
    sources: dict[str, str]
    passes: PassInputs


def collect(job: Job, file: JobFile, imported: Iterable[str], read: Collection[str]) -> Collected:
    """The job has `imported` these modules as it was loaded, and has `read` these files."""
    modules, libraries = own_modules(file.path, imported)
    arguments, values = _arguments(modules[JOB_FILE].tree, file)
    texts, sources = _of_files(modules, files_of_settings(job, read))
    futures = dict.fromkeys(PARTS, "")
    is_older = job_revision(job) <= 5
    for name, module in sorted(modules.items()):
        if name == JOB_FILE or may_set_a_future(module.tree):
            key = name if name == JOB_FILE else f"the module {name}"
            texts[key], hashes = _with_freer_code(texts[key], module.tree, name == JOB_FILE, values, is_older)
            futures |= {part: futures[part] + hashed for part, hashed in hashes.items()}
    texts = arguments | texts | library_texts(libraries | _BEHIND_CAUSAL_LM.intersection(sys.modules))
    nodes = [node for module in modules.values() for node in ast.walk(module.tree)]
    calls = [node for node in nodes if isinstance(node, ast.Call)]
    for_weights = {inner for call in calls if called_name(call) == "Parameter" for inner in ast.walk(call)}
    called = {called_name(call) for call in calls if call not in for_weights}
    words = {node.value for node in nodes if isinstance(node, ast.Constant) and isinstance(node.value, str)}
    words.update(split_settings(file.arguments).values())
    return Collected(texts, sources, words, bool(called & _UNFILLED), tuple(job.unpinned), futures)


def collect_late(job: Job, used: Collection[str], read: Collection[str], passes: PassInputs) -> LateTexts:
    """A layer has `used` these modules, and its builder has `read` these files."""
    modules, libraries = own_modules(None, [name for name in used if not name.startswith("torch.")])
    libraries |= {name.partition(".")[0] for name in used if name not in modules}
    settings = [path for path in read if path.endswith((*SETTINGS_SUFFIXES, ".py"))]
    texts, sources = _of_files(modules, files_of_settings(job, settings) if settings else [])
    return LateTexts(texts | library_texts(libraries), sources, passes)


def _of_files(modules: dict[str, OwnModule], settings: Iterable[str]) -> tuple[dict[str, Text], dict[str, str]]:
    """The texts, and the hash of each path's bytes."""
    texts, sources = {}, {module.path: digest(module.source) for module in modules.values()}
    for name, module in sorted(modules.items()):
        is_job_file = name == JOB_FILE
        texts[name if is_job_file else f"the module {name}"] = _code("module", module.tree, is_job_file)
    for path in settings:
        with suppress(OSError):
            content, name = Path(path).read_bytes(), ascii(os.path.basename(path))[1:-1]
            while name in texts:
                name = f"another {name}"
            texts[name] = _code("file", parse(content)) if path.endswith(".py") else _settings(path, content)
            sources[path] = digest(content)
    return texts, sources


def has_other_sources(profiled: PreflightResult) -> bool:
    try:
        return any(digest(Path(path).read_bytes()) != hashed for path, hashed in profiled.sources.items())
    except OSError:
        return True


def has_other_metrics(sources: Mapping[str, bytes]) -> bool:
    """Whether a Python file has other metrics now than with these contents. Any of them may be the job file."""
    for path, was in sources.items():
        with suppress(OSError):
            if (now := Path(path).read_bytes()) != was and _metrics_with_defaults(was) != _metrics_with_defaults(now):
                return True
    return False


def _metrics_with_defaults(source: bytes) -> object:
    defaults = _take_defaults(tree := parse(source))
    used = [defaults.get(node.arg) for node in metric_nodes(tree, True) if isinstance(node, ast.arg)]
    return _metrics(tree, True), used


def _literal(value: object) -> ast.AST:
    return parse(repr(sorted(value, key=repr) if isinstance(value, set) else value))


def _argument(value: object, shown: str) -> Text:
    tokens = list(_tokens(_literal(value)))
    return _text("argument", tokens, tokens, shown)


def _arguments(job_file: ast.Module, file: JobFile) -> tuple[dict[str, Text], dict[str, object]]:
    """Their texts and values. It takes the literal defaults out of the tree: where a value is given must not matter."""
    given, defaults = split_settings(file.arguments), _take_defaults(job_file)
    values = defaults | {name: value_like(typed, defaults.get(name)) for name, typed in given.items()}
    usual, stricter, freer = (
        _sliced_arguments(values, given, [idle(job_file, fields, True) for fields in _WITH_AND_WITHOUT_STEPS])
        for idle in (idle_nodes, partial(idle_nodes, is_stricter=True), lambda *how: slice_futures(*how).idle)
    )
    of_metrics = {f"--set {node.arg}" for node in metric_nodes(job_file, True) if isinstance(node, ast.arg)}
    texts = {}
    for name, text in usual.items():
        metrics = stricter[name].essence if name in of_metrics else ""
        texts[name] = _with_freer(replace(_with_stricter(text, stricter[name]), metrics=metrics), freer[name])
    return texts, values


def _with_freer(text: Text, freer: Text) -> Text:
    return text if (text.essence, text.shape) == (freer.essence, freer.shape) else replace(text, freer=freer)


def _with_freer_code(
    text: Text, tree: ast.Module, is_job_file: bool, arguments: Mapping[str, object], is_older: bool
) -> tuple[Text, dict[Part, str]]:
    """Also returns the module's share of `Collected.futures`. A run that `is_older` has stored other hashes."""
    defaults = _other_defaults(tree) if is_job_file and not is_older else {}
    with_steps, without = (slice_futures(tree, fields, is_job_file, defaults) for fields in _WITH_AND_WITHOUT_STEPS)
    freer = _text("module", _tokens(tree, without.idle), _tokens(tree, with_steps.idle))
    docstrings, hashes = idle_nodes(tree, (), False, is_stricter=True), {}
    for part, nodes in without.of_parts.items():
        trees = [_literal(arguments.get(node.arg)) if isinstance(node, ast.arg) else node for node in nodes]
        tokens = (token for one in trees if not isinstance(one, ast.alias) for token in _tokens(one, docstrings))
        if kept := [token for token in tokens if not _may_name_data(token, part, is_older)]:
            hashes[part] = _hash(kept)
    return _with_freer(text, replace(freer, metrics=text.metrics)), hashes


def _may_name_data(token: Token, part: Part, is_older: bool) -> bool:
    """Hosts may have their data at different paths. The pins of the data tell two held-out sets of one length apart."""
    word = token.value if isinstance(token, ast.Constant) else None
    if not isinstance(word, str):
        return False
    return part == "evaluation" or ("/" in word and (is_older or _is_path(word)))


def _with_stricter(text: Text, stricter: Text) -> Text:
    return text if text == stricter else replace(text, stricter=stricter)


def _sliced_arguments(values: dict[str, object], given: dict[str, str], idle: list[set[ast.AST]]) -> dict[str, Text]:
    """`idle` has the idle nodes for each of `_WITH_AND_WITHOUT_STEPS`."""
    unused, only_for_steps = ({node.arg for node in nodes if isinstance(node, ast.arg)} for nodes in idle)
    texts = {}
    for name, value in values.items():
        default = repr(value) if isinstance(value, int | float | None) else "the default"  # A text may be a secret.
        text = _argument(None if name in unused else value, given.get(name, default))
        texts[f"--set {name}"] = replace(text, essence="") if name in only_for_steps else text
    return texts


def _take_defaults(job_file: ast.Module) -> dict[str, object]:
    if not (job := job_function(job_file)):
        return {}
    values, others = {}, list[ast.expr]()
    positional = zip(reversed(job.args.args), reversed(job.args.defaults), strict=False)
    for parameter, default in (*positional, *zip(job.args.kwonlyargs, job.args.kw_defaults, strict=True)):
        if default:
            try:
                values[parameter.arg] = ast.literal_eval(default)
            except (ValueError, TypeError):
                others += [ast.Constant(f"{parameter.arg}="), default]
    job.args.defaults, job.args.kw_defaults = others, []
    return values


def _other_defaults(job_file: ast.Module) -> dict[ast.AST, set[str]]:
    """The nodes that `_take_defaults` has left, each with the name of its argument."""
    nodes = job.args.defaults if (job := job_function(job_file)) else []
    pairs = zip(nodes[::2], nodes[1::2], strict=True)
    return {node: {ast.literal_eval(label).removesuffix("=")} for label, default in pairs for node in (label, default)}


def _code(kind: Kind, tree: ast.Module, is_job_file: bool = False) -> Text:
    text = _with_stricter(*(_sliced_code(kind, tree, is_job_file, is_stricter) for is_stricter in (False, True)))
    return replace(text, metrics=_metrics(tree, is_job_file))


def _metrics(tree: ast.Module, is_job_file: bool) -> str:
    docstrings = idle_nodes(tree, (), False, is_stricter=True)
    metrics = [token for node in metric_nodes(tree, is_job_file) for token in _tokens(node, docstrings)]
    return _hash(metrics) if metrics else ""


def _sliced_code(kind: Kind, tree: ast.Module, is_job_file: bool, is_stricter: bool) -> Text:
    idle, idle_with_steps = (idle_nodes(tree, fields, is_job_file, is_stricter) for fields in _WITH_AND_WITHOUT_STEPS)
    tokens = list(_tokens(tree, idle))
    return _text(kind, tokens if idle == idle_with_steps else _tokens(tree, idle_with_steps), tokens)


def _settings(path: str, content: bytes) -> Text:
    text = content.decode(errors="backslashreplace")
    words, parsed = _with_stricter(_words(without_formatting(path, text)), _words(text)), parsed_yaml(path, text)
    return replace(words, parsed=None if parsed is None else _words(parsed))


def _words(text: str) -> Text:
    """Any format will do, since it is only split into words."""
    tokens = list[Token]()
    for word in _WORD.split(_COMMENT_OR_BLANK_LINE.sub("", text).strip()):
        try:
            tokens.append(ast.Constant(int(word) if word.isdigit() else float(word)))
        except ValueError:
            tokens.append(ast.Constant(word))
    return _text("file", tokens, tokens)


def _text(kind: Kind, essential: Iterable[Token], with_steps: Iterable[Token], shown: str = "") -> Text:
    shape, numbers, strings = list[Token](), list[str](), list[tuple[str, bool]]()
    for token in with_steps:
        match token:
            case ast.Constant(value=int() | float() | None as number):
                numbers.append(repr(number))
                shape.append("a number")
            case ast.Constant(value=str(word)):
                strings.append((_hash([token])[:_SHORT_HASH], _is_path(word)))
                shape.append("a string")
            case _:
                shape.append(token)
    return Text(kind, _hash(essential), _hash(shape), tuple(numbers), shown, tuple(strings))


def _hash(tokens: Iterable[Token]) -> str:
    return digest(" ".join(token if isinstance(token, str) else ascii(token.value) for token in tokens).encode())


def _tokens(tree: ast.AST, idle: Collection[ast.AST] = ()) -> Iterator[Token]:
    """Unlike `ast.dump`, this leaves out empty fields, which each version of Python adds to."""
    waiting: list[object] = [tree]
    while waiting:
        node = waiting.pop()
        if isinstance(node, ast.Constant):
            yield node
        elif isinstance(node, ast.AST):
            yield f"{type(node).__name__}("
            waiting.append(")")
            for field, value in ast.iter_fields(node):
                children = [child for child in (value if isinstance(value, list) else [value]) if child not in idle]
                if children and value is not None:
                    waiting += [*children, f"{field}="]
        else:
            yield str(node)


def _is_path(word: str) -> bool:
    """A text with a slash may also be a fraction, or a model's name on the hub."""
    if not (word.isprintable() and any(map(str.isalnum, word))):
        return False
    if PATH_OR_URL.match(word):
        return True
    first, slash, _ = word.partition("/")
    return os.path.exists(first) or (not slash and "*." in word and any(glob.iglob(word)))
