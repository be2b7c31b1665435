"""The default of --memory, and what a spot check may take, follow the lowest limit on this process's cgroups."""

from pathlib import Path

import pytest

from unbroken.agent.processes import memory_limit
from unbroken.device import cgroups
from unbroken.device.interface import get_device
from unbroken.worker.spot_checks import _host_can_check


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
    monkeypatch.setattr(cgroups, "_OWN_CGROUPS", tmp_path / "own")
    monkeypatch.setattr(cgroups, "_CGROUP_ROOT", tmp_path)
    assert memory_limit.memory_share(workers=2) == 850


@pytest.mark.parametrize(
    ("line", "folder", "files", "prefix"),
    [
        ("0::/job/step", "job", ("memory.max", "memory.current"), ""),
        ("4:memory:/job/step", "memory/job", ("memory.limit_in_bytes", "memory.usage_in_bytes"), "total_"),
    ],
)
def test_no_check_begins_that_a_job_s_cgroup_has_no_room_for(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, line: str, folder: str, files: tuple[str, str], prefix: str
) -> None:
    """As under Slurm, where the node has far more memory than the job may use."""
    (tmp_path / "own").write_text(f"{line}\n")
    (job := tmp_path / folder).mkdir(parents=True)
    for name, size in zip(files, (1000 << 20, 900 << 20), strict=True):
        (job / name).write_text(f"{size}\n")
    (job / "memory.stat").write_text(f"{prefix}active_file {40 << 20}\n{prefix}inactive_file {60 << 20}\n")
    monkeypatch.setattr(cgroups, "_OWN_CGROUPS", tmp_path / "own")
    monkeypatch.setattr(cgroups, "_CGROUP_ROOT", tmp_path)
    assert get_device("cpu").available_memory() == 200 << 20
    assert _host_can_check(20 << 20) and not _host_can_check(35 << 20)
