"""A file's tokens are never read with another width or byte order, and a list of offsets is never read as tokens."""

import argparse
from pathlib import Path

import numpy
import pytest

from tests.support.harness import ROOT, sets, unbroken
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


def test_states_and_actions_in_turn_are_accepted_on_the_job_s_word(tmp_path: Path) -> None:
    pairs = numpy.stack([numpy.tile(IDS, 5), numpy.arange(5 * len(IDS)) % 4], axis=1)
    pairs.astype("uint16").tofile(path := tmp_path / "a.bin")
    with pytest.raises(Refused, match="`trust_dtype=True`"):
        TokenShards(path, 4, "uint16")
    assert TokenShards(path, 4, "uint16", trust_dtype=True)[0][0].tolist() == pairs[:2].ravel().tolist()


def as_in_a_text(vocabulary: int) -> numpy.ndarray:
    weights = 1 / numpy.arange(1, vocabulary + 1)
    return numpy.random.default_rng(0).choice(vocabulary, 20_000, p=weights / weights.sum())


@pytest.mark.parametrize(
    ("vocabulary", "written", "read", "cause"),
    [
        (50_257, "<u2", "uint8", "2 bytes each"),
        (256, "<u4", "uint8", "4 bytes each"),
        (4, "<i8", "uint16", "8 bytes each"),
        (65_536, ">u2", "uint16", "the other order"),
        (256, "u1", "uint16", "one byte each"),
        (50_257, "<f4", "uint16", "floats"),
    ],
)
def test_ids_of_another_type_are_refused(tmp_path: Path, vocabulary: int, written: str, read: str, cause: str) -> None:
    (tokens := as_in_a_text(vocabulary)).astype(written).tofile(path := tmp_path / "a.bin")
    with pytest.raises(Refused, match=cause):
        TokenShards(path, 8, read)
    if "f" not in written:
        assert TokenShards(path, 8, written)[0][0].tolist() == tokens[:8].tolist()


@pytest.mark.parametrize("dtype", ["uint8", "uint16", "int32", "int64"])
def test_a_real_text_s_bytes_are_tokens(tmp_path: Path, dtype: str) -> None:
    numpy.fromfile(argparse.__file__, "uint8").astype(dtype).tofile(path := tmp_path / "a.bin")
    assert len(TokenShards(path, 8, dtype))


@pytest.mark.parametrize("dtype", ["uint8", "uint16"])
@pytest.mark.parametrize("kind", ["uint32", "int64"])
@pytest.mark.parametrize("lengths", [IDS[:40], [128] * 40], ids=["any lengths", "one length"])
def test_the_offsets_of_documents_are_no_shard(tmp_path: Path, lengths: list[int], kind: str, dtype: str) -> None:
    as_in_a_text(256).astype(dtype).tofile(tmp_path / "train.bin")
    numpy.cumsum([0, *lengths]).astype(kind)[:32].tofile(tmp_path / "train_offsets.bin")
    with pytest.raises(Refused, match=r"train_offsets\.bin .* offsets of documents"):
        TokenShards(tmp_path / "*.bin", 8, dtype)


def test_lines_of_one_form_are_tokens(tmp_path: Path) -> None:
    terms = numpy.random.default_rng(0).integers(100, 500, (2000, 2))
    (path := tmp_path / "a.bin").write_text("".join(f"{left}+{right}={left + right}\n" for left, right in terms))
    assert len(TokenShards(path, 12, "uint8"))


@pytest.mark.parametrize("dtype", ["uint16", "uint32"])
def test_a_table_of_numbers_is_tokens(tmp_path: Path, dtype: str) -> None:
    tokens = numpy.random.default_rng(0).integers(15, 50_000, (1000, 10, 2))
    tokens[:, :, 1], tokens[:, -1, 1] = 11, 198  # A comma and a line's end in GPT-2.
    tokens.astype(dtype).tofile(path := tmp_path / "a.bin")
    assert len(TokenShards(path, 8, dtype))


def test_a_stored_run_resumes_once_it_is_told_to_trust_its_shards(tmp_path: Path) -> None:
    as_in_a_text(256).astype("uint16").tofile(shard := tmp_path / "a.bin")
    text = f"""
from dataclasses import replace
import torch
from tests.agent.test_data_check import JOB
from unbroken.data import TokenShards
def job(steps=1):
    layers, loss = [lambda: torch.nn.Embedding(256, 2)], lambda output, target: (output.square().sum(), len(target))
    return replace(JOB, layers=layers, loss=loss, dataset=TokenShards("{shard}", 8, "uint16"), steps=steps)
"""
    words, variables = ("reference", job := tmp_path / "job.py", "--dir", tmp_path / "run"), {"PYTHONPATH": str(ROOT)}
    job.write_text(text)
    unbroken(*words, env=variables)
    job.write_text(text.replace('"uint16"', '"uint16", trust_dtype=True'))
    assert max(unbroken(*words, "--json", *sets(steps=2), env=variables).bits()) == 2


def test_a_tfrecord_is_no_shard() -> None:
    empty_record = bytes(8) + bytes.fromhex("29039807d8ea82a2")
    with pytest.raises(Refused, match="TFRecord"):
        check(numpy.frombuffer(empty_record, "uint8"), "uint8")


def test_a_file_named_npy_is_judged_by_its_first_bytes(tmp_path: Path) -> None:
    tokens, path = numpy.arange(101, dtype="uint16"), tmp_path / "part-0.npy"
    tokens.tofile(path)
    assert len(TokenShards(path, 10, "uint16")) == 10
    numpy.save(path, tokens)
    with pytest.raises(Refused, match=r"numpy\.save"):
        TokenShards(path, 10, "uint16")
