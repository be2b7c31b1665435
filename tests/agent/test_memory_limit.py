"""The default of --memory follows the lowest limit on this process's cgroups."""

from pathlib import Path

import pytest

from unbroken.agent.processes import memory_limit


@pytest.mark.parametrize("limited", ["", "job", "job/step"])
@pytest.mark.parametrize(
    ("line", "file"), [("0::/job/step", "{}/memory.max"), ("4:memory:/job/step", "memory/{}/memory.limit_in_bytes")]
)
def test_a_limit_counts_at_any_level(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, line: str, file: str, limited: str
) -> None:
    (tmp_path / "own").write_text(f"3:cpu:/other\n{line}\n")
    for cgroup, limit in {"": "max", "job": "max", "job/step": "max", "other": "10", limited: "2000"}.items():
        (path := Path(f"{tmp_path}/{file.format(cgroup)}")).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{limit}\n")
    monkeypatch.setattr(memory_limit, "_OWN_CGROUPS", tmp_path / "own")
    monkeypatch.setattr(memory_limit, "_CGROUP_ROOT", tmp_path)
    assert memory_limit.memory_share(workers=2) == 850
