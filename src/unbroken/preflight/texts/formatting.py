"""Takes out of a file of settings what no reader of its format can see."""

import json
import re
import tomllib
from contextlib import suppress

_QUOTED_OR_IDLE = re.compile(r"""("(?:\\.|[^"\\])*"|'[^']*')|[ \t]+#.*|[ \t]+$|(?<=[:,] ) +""", re.MULTILINE)
_BLOCK_OF_TEXT = re.compile(r"\s[|>][-+\d]*[ \t]*(#.*)?$", re.MULTILINE)
"""Within one of YAML's, a `#` begins no comment."""
_START_OF_DOCUMENT = re.compile(r"\A((?:[ \t]*(?:#.*)?\n)*)---(?:[ \t]+#.*|[ \t]*)\n")
_END_OF_DOCUMENT = re.compile(r"(?<=\n)\.\.\.\s*\Z")


def without_formatting(path: str, text: str) -> str:
    """The order of the keys stays, since a job may go by it."""
    text = text.removeprefix("\ufeff").replace("\r\n", "\n")
    with suppress(ValueError, RecursionError):  # It may be of a dialect, such as JSON with comments.
        if path.endswith((".json", ".toml")):
            values = json.loads(text) if path.endswith(".json") else tomllib.loads(text)
            return json.dumps(values, default=str, ensure_ascii=False)
    if not path.endswith((".yaml", ".yml")):
        return text
    text = _END_OF_DOCUMENT.sub("", _START_OF_DOCUMENT.sub(r"\1", text))
    return text if _BLOCK_OF_TEXT.search(text) else _QUOTED_OR_IDLE.sub(lambda found: found[1] or "", text)
