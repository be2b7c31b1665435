"""For the tests that show a bug which is still open. test_docs.py holds their marks against journal/bugs/."""

import pytest


def open_bug(name: str) -> pytest.MarkDecorator:
    """`name` is the bug's file, without `.md`. Only `expect` may fail: all else is another bug, or a bad script."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=f"journal/bugs/{name}.md")


def expect(holds: object, otherwise: str) -> None:
    if not holds:
        pytest.fail(otherwise)
