"""Takes out of a file of settings what no reader of its format can see."""

import json
import re
import tomllib
from contextlib import suppress
from typing import Any

_QUOTED_OR_IDLE = re.compile(r"""("(?:\\.|[^"\\])*"|'[^']*')|[ \t]+#.*|[ \t]+$|(?<=[:,] ) +""", re.MULTILINE)
_BLOCK_OF_TEXT = re.compile(r"\s[|>][-+\d]*[ \t]*(#.*)?$", re.MULTILINE)
"""Within one of YAML's, a `#` begins no comment."""
_START_OF_DOCUMENT = re.compile(r"\A((?:[ \t]*(?:#.*)?\n)*)---(?:[ \t]+#.*|[ \t]*)\n")
_END_OF_DOCUMENT = re.compile(r"(?<=\n)\.\.\.\s*\Z")
_MAY_BE_TYPED = re.compile(
    r"[-+.]*\d[\w.:+-]*|[-+]?\.(inf|nan)|null|true|false|yes|no|on|off|y|n|~|<<|=|", re.IGNORECASE
)


def parsed_yaml(path: str, text: str) -> str | None:
    """What a parser sees in a YAML file, on one line. None for any other file, such as a template of one."""
    if path.endswith((".yaml", ".yml")):
        import yaml  # Only now, since few jobs need it.

        with suppress(yaml.YAMLError):
            return " ".join(map(_describe_event, yaml.parse(text)))
    return None


def _describe_event(event: Any) -> str:
    """Quotes count only where some dialect would read the bare word as another type, as with `'no'` or `'1e-3'`."""
    text = getattr(event, "value", None)
    if text is None:
        text = type(event).__name__
    elif event.style or not _MAY_BE_TYPED.fullmatch(text):
        text = json.dumps(text, ensure_ascii=False)
    return " ".join(filter(None, (getattr(event, "anchor", None), getattr(event, "tag", None), text)))


def without_formatting(path: str, text: str) -> str:
    """The order of the keys stays, since a job may go by it. Of YAML, this is as runs have stored it: only trimmed."""
    text = text.removeprefix("\ufeff").replace("\r\n", "\n")
    with suppress(ValueError, RecursionError):  # It may be of a dialect, such as JSON with comments.
        if path.endswith((".json", ".toml")):
            values = json.loads(text) if path.endswith(".json") else tomllib.loads(text)
            return json.dumps(values, default=str, ensure_ascii=False)
    if not path.endswith((".yaml", ".yml")):
        return text
    text = _END_OF_DOCUMENT.sub("", _START_OF_DOCUMENT.sub(r"\1", text))
    return text if _BLOCK_OF_TEXT.search(text) else _QUOTED_OR_IDLE.sub(lambda found: found[1] or "", text)
