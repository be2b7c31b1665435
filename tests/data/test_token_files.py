"""A pattern gives the same files on a disk and on S3, and only files of flat tokens are read as such."""

import glob
import gzip
import io
import pickle
import runpy
import struct
from collections.abc import Callable
from pathlib import Path

import numpy
import pytest
import safetensors.numpy
import tokenizers
import torch
from transformers import PreTrainedTokenizerFast

from tests.support.servers import S3Server
from unbroken.chaos.faults import read_faults
from unbroken.checkpoint.store import open_store
from unbroken.data import TokenShards
from unbroken.data.patterns import fixed_folder, matching_files, matching_keys
from unbroken.errors import Refused
from unbroken.plan.description import read_description

ROOT = Path(__file__).parents[2]
NAMES = ("a.bin", "._a.bin", "x/b.bin", "x/.c.bin", "x/y/d.bin", "x/.cache/e.bin", "x/y/f.txt", "v[1]/g.bin")
TOKENS = numpy.random.default_rng(0).integers(50257, size=600).astype("uint16")
LLM_C = struct.pack("<256i", 20240520, 1, len(TOKENS), *[0] * 253) + TOKENS.tobytes()


def written(save: Callable[[io.BytesIO], object]) -> bytes:
    save(file := io.BytesIO())
    return file.getvalue()


@pytest.mark.parametrize(
    "pattern",
    ["*", "*.bin", "**", "**/*.bin", "**/**/*.bin", "*/*", "x//*.bin", "x/./y/../?.bin", ".*", "*/.*/*", "v[[]1]/*"],
)
def test_a_pattern_means_what_it_does_to_glob(tmp_path: Path, pattern: str) -> None:
    for name in NAMES:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    found = {(tmp_path / path).resolve() for path in glob.glob(pattern, root_dir=tmp_path, recursive=True)}
    expected = sorted(str(path.relative_to(tmp_path)) for path in found if path.is_file())
    assert expected and matching_files(f"{tmp_path}/{pattern}") == [f"{tmp_path}/{name}" for name in expected]
    assert matching_keys(pattern, [name for name in NAMES if name.startswith(fixed_folder(pattern))]) == expected


def test_s3_leaves_out_hidden_files_and_checks_every_header(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with S3Server(tmp_path / "s3") as s3:
        s3.use(monkeypatch)
        store = open_store(location := s3.location("tokens"))
        store.put("._00.bin", bytes(4096))
        for number in range(40):
            store.put(f"{number:02}.bin", LLM_C if number == 1 else TOKENS.tobytes())
        shards = TokenShards(f"{location}//*.bin", 599, "uint16")
        assert len(shards) == 40 and shards[0][0].tolist() == TOKENS[:-1].tolist()
        with pytest.raises(Refused, match=r"01\.bin is no flat file"):
            shards[1]


@pytest.mark.parametrize(("link", "pattern"), [("a/1.bin", "a/*.bin"), ("b", "*/0.bin"), ("b", "**/*.bin")])
def test_a_link_that_leads_nowhere_is_named(tmp_path: Path, link: str, pattern: str) -> None:
    (tmp_path / "a").mkdir()
    TOKENS.tofile(tmp_path / "a/0.bin")
    (tmp_path / link).symlink_to(tmp_path / "unmounted")
    with pytest.raises(Refused, match=f"takes in {tmp_path / link}, which cannot be read: it is a link to"):
        TokenShards(tmp_path / pattern, 8, "uint16")


@pytest.mark.parametrize(("pattern", "cause"), [("v[1]/*.bin", "Brackets"), ("{a,b}.bin", "Braces")])
def test_a_pattern_that_matches_nothing_is_explained(tmp_path: Path, pattern: str, cause: str) -> None:
    with pytest.raises(Refused, match=cause):
        TokenShards(tmp_path / pattern, 8, "uint16")


def chunk(documents: int, dtype: str, settings: bytes = b"") -> bytes:
    """In LitData's layout, or with `settings` in MosaicML's."""
    first = 4 * (documents + 2) + len(settings)
    offsets = first + numpy.arange(documents + 1) * TOKENS.astype(dtype).nbytes
    table = numpy.array([documents, *offsets], "<u4").tobytes()
    return table + settings + TOKENS.astype(dtype).tobytes() * documents


@pytest.mark.parametrize("dtype", ["uint16", "int32", "int64"])
@pytest.mark.parametrize(("documents", "settings"), [(1, b""), (140, b""), (2000, b""), (6, b'{"format": "mds"}   ')])
def test_a_table_of_offsets_is_not_read_as_tokens(tmp_path: Path, documents: int, settings: bytes, dtype: str) -> None:
    (tmp_path / "a.bin").write_bytes(chunk(documents, dtype, settings))
    with pytest.raises(Refused, match=r"a\.bin is no flat file .*table of offsets"):
        TokenShards(tmp_path / "a.bin", 8, dtype)


NOT_FLAT = {
    "llm.c": LLM_C,
    "numpy.save": written(lambda file: numpy.save(file, TOKENS)),
    "torch.save": written(lambda file: torch.save(torch.arange(600), file)),
    "safetensors": safetensors.numpy.save({"tokens": TOKENS}),
    "compressed": gzip.compress(TOKENS.tobytes()),
    "pickle": pickle.dumps(TOKENS, 4),
    "is text": "# The corpus\r\n\r\nThese shards have the tokens of a crawl, with Goethe's „Faust“.\n".encode(),
    "uint32": (TOKENS.astype("uint32") * 3).tobytes(),
}


@pytest.mark.parametrize("cause", NOT_FLAT)
def test_a_file_that_is_not_flat_tokens_is_refused_by_name(tmp_path: Path, cause: str) -> None:
    TOKENS.tofile(tmp_path / "a.bin")
    (tmp_path / "b.bin").write_bytes(NOT_FLAT[cause] * 2)
    TOKENS.tofile(tmp_path / "c.bin")
    with pytest.raises(Refused, match=rf"b\.bin is no flat file of uint16 tokens: .*{cause}"):
        TokenShards(tmp_path / "*.bin", 8, "uint16")


@pytest.mark.parametrize(
    "tokens", [TOKENS, TOKENS % 4, TOKENS % 128, range(600), range(20000, 20064), [16705] * 99, [50256, *[0] * 599]]
)
@pytest.mark.parametrize("dtype", ["uint16", ">u2", "int32", "int64"])
def test_odd_tokens_are_still_tokens(tmp_path: Path, tokens: list[int], dtype: str) -> None:
    numpy.array(tokens, dtype).tofile(tmp_path / "a.bin")
    assert TokenShards(tmp_path / "a.bin", 8, dtype)[0][0].tolist() == list(tokens[:8])


@pytest.mark.parametrize("first", [[13, 8827], [1, 12, 50], [300, *range(2000, 2400)]])
@pytest.mark.parametrize("dtype", ["uint16", "int32", "int64"])
def test_tokens_that_begin_like_a_header_are_still_tokens(tmp_path: Path, first: list[int], dtype: str) -> None:
    numpy.array(tokens := [*first, *TOKENS.tolist()], dtype).tofile(tmp_path / "a.bin")
    assert TokenShards(tmp_path / "a.bin", 8, dtype)[0][0].tolist() == tokens[:8]


@pytest.mark.parametrize("template", ["$A", "$A </s>", "</s> $A"])
def test_the_example_s_shards_end_each_document_once(
    template: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({"</s>": 0, "one": 1, "two": 2}, "</s>"))
    words.post_processor = tokenizers.processors.TemplateProcessing(template, special_tokens=[("</s>", 0)])
    PreTrainedTokenizerFast(tokenizer_object=words, eos_token="</s>").save_pretrained(tmp_path)
    for text in ("one", "two"):
        (tmp_path / text).write_text(text)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("sys.argv", ["make_shards.py", str(tmp_path), "out", "one", "two"])
    runpy.run_path(str(ROOT / "examples/make_shards.py"), run_name="__main__")
    expected = [0, 1, 0, 0, 2, 0] if template.startswith("</s>") else [1, 0, 2, 0]  # That one also begins a text.
    assert numpy.fromfile("out/00000.bin", "uint16").tolist() == expected


def test_texts_from_windows_are_read_or_named(tmp_path: Path) -> None:
    pytest.importorskip("transformers")
    readers: dict[str, Callable[[Path], object]] = {
        "one\ntwo": runpy.run_path(str(ROOT / "examples/make_shards.py"))["read_text"],
        (ROOT / "docs/projection.toml").read_text(): lambda path: read_description(str(path)),
        '{"at": 3, "kind": "freeze", "hosts": [1]}\n': lambda path: read_faults(str(path), 2),
    }
    for text, read in readers.items():
        (path := tmp_path / "mine.txt").write_text(text)
        clean = read(path)
        path.write_text(text, "utf-8-sig", newline="\r\n")
        assert read(path) == clean
        path.write_text(text, "utf-16")
        with pytest.raises((Refused, SystemExit), match=r"mine\.txt is not in UTF-8"):
            read(path)
