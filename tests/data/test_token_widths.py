"""A file's tokens are never read as halves, and pairs of tokens are not taken for wider ones."""

from pathlib import Path

import numpy
import pytest

from unbroken.data import TokenShards
from unbroken.data.flat_tokens import refuse_unless_flat
from unbroken.errors import Refused

IDS = numpy.arange(2000) * 37 % 900 + 20


def check(tokens: numpy.ndarray, dtype: str) -> None:
    refuse_unless_flat("a.bin", tokens.nbytes, numpy.dtype(dtype), lambda start, stop: tokens.tobytes()[start:stop])


@pytest.mark.parametrize(("written", "read"), [("int64", "uint16"), ("int64", "uint32"), ("uint32", "uint16")])
@pytest.mark.parametrize("lowest", [0, 100_000])
def test_the_advised_type_is_the_file_s(written: str, read: str, lowest: int) -> None:
    tokens = (IDS + lowest).astype(written)
    with pytest.raises(Refused, match=f"the dtype '{written}'"):
        check(tokens, read)
    check(tokens, written)


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/bugs/pairs-look-like-wider-tokens.md")
def test_states_and_actions_in_turn_are_accepted() -> None:
    pairs = numpy.stack([IDS, numpy.arange(len(IDS)) % 4], axis=1)
    check(pairs.astype("uint16"), "uint16")


def test_a_file_named_npy_is_judged_by_its_first_bytes(tmp_path: Path) -> None:
    tokens, path = numpy.arange(101, dtype="uint16"), tmp_path / "part-0.npy"
    tokens.tofile(path)
    assert len(TokenShards(path, 10, "uint16")) == 10
    numpy.save(path, tokens)
    with pytest.raises(Refused, match=r"numpy\.save"):
        TokenShards(path, 10, "uint16")
