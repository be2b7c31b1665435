"""What other programs leave in and beside the data is not pinned with it."""

from pathlib import Path
from types import SimpleNamespace

from unbroken.data.data_paths import DataPaths
from unbroken.data.hashing import hash_block
from unbroken.data.unseen_reads import find_unseen_reads


def test_another_run_s_records_are_no_data(tmp_path: Path) -> None:
    def load() -> list[str]:
        for file in files:
            file.read_bytes()
        return []

    names = "runs/2/status.json", "runs/2/arithmetic.json", "runs/2/ledger/1.json", "data/shards/0.parquet"
    for file in (files := [tmp_path / name for name in names]):
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("{}")
    paths = DataPaths(SimpleNamespace(unpinned_files=(), data_files=()))
    assert find_unseen_reads([str(tmp_path)], paths, load) == {f"{tmp_path}/data/shards": [".parquet"]}


def test_the_fingerprint_of_a_parallel_map_is_left_out(tmp_path: Path) -> None:
    def hashed(digit: str, rows: str) -> int:
        (cache := tmp_path / "cache.arrow").write_text(f'{{"fingerprint": "{16 * digit}_00000_of_00002"}} {rows}')
        return hash_block(str(cache), 0)

    assert hashed("a", "rows") == hashed("b", "rows") != hashed("b", "other rows")
