"""`help(Job)` documents every field. `python -m tests.test_job_reference` regenerates docs/job.md from it."""

import dataclasses
import inspect
import pydoc
import re
import textwrap

from tests.support.harness import ROOT
from unbroken import Job

PAGE = ROOT / "docs" / "job.md"
ENTRY = re.compile(r"^(\w+): (.+?)(?:, default (.+))?\n((?: {4}.*\n?)+)", re.MULTILINE)
"""A field's name, type, default and indented description."""


def docstring() -> str:
    return inspect.getdoc(Job) or ""


def as_markdown() -> str:
    def section(entry: re.Match[str]) -> str:
        name, kind, default, body = entry.groups()
        text = re.sub(
            r"^Example: `(.*)`$", rf"\n```python\n{name} = \1\n```", textwrap.dedent(body), flags=re.MULTILINE
        )
        return (
            f"## `{name}`\n\nType: {kind}. {f'Default: `{default}`' if default else 'Required'}.\n\n{text.strip()}\n\n"
        )

    note = "<!-- Generated from the docstring of Job by `python -m tests.test_job_reference`. -->"
    return f"# `Job` reference\n\n{note}\n\n{ENTRY.sub(section, docstring()).strip()}\n"


def test_help_gives_every_field_with_its_default() -> None:
    documented = [(name, default) for name, _, default, _ in ENTRY.findall(docstring())]
    fields = dataclasses.fields(Job)
    assert documented == [(f.name, "" if f.default is dataclasses.MISSING else repr(f.default)) for f in fields]
    shown = pydoc.render_doc(Job, renderer=pydoc.plaintext)
    assert all(line.strip() in shown for line in docstring().splitlines())


def test_every_example_is_a_python_expression() -> None:
    examples = re.findall(r"Example: `(.*)`", docstring())
    assert examples and all(compile(example, "example", "eval") for example in examples)


def test_the_page_matches_the_docstring() -> None:
    assert PAGE.read_text() == as_markdown(), "run `python -m tests.test_job_reference`"


if __name__ == "__main__":
    PAGE.write_text(as_markdown())
