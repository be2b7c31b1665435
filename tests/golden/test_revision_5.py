"""A run of 0.4.0 with a `model` keeps its bits. One that was trained wrongly is refused, and told of the fork."""

from pathlib import Path

from msgspec.structs import replace

from tests.support.harness import JOBS, sets, unbroken
from unbroken.checkpoint.catalog import RUN_RECORD
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.store import open_store


def test_a_run_whose_first_bits_were_others_names_the_fork(tmp_path: Path) -> None:
    """As revision 5, the job gets an `init_weights` that this run never had, so it stands for a run with wrong bits."""
    job, old = (JOBS / "modules.py", *sets(name="llama"), "--json"), tmp_path / "old"
    unbroken("reference", *job, "--dir", old, *sets(steps=1))
    run = read_run(store := open_store(str(old)))
    store.put(RUN_RECORD, checked_json.encode(replace(run, job=replace(run.job, first_revision=5)), indent=1))
    refused = unbroken("reference", *job, "--dir", old, *sets(steps=2), status=2)
    assert f"--init-from {old}" in refused.errors and "may not have trained the model" in refused.errors
    fork = unbroken("reference", *job, "--dir", tmp_path / "new", *sets(steps=2), "--init-from", old)
    assert [event["step"] for event in fork.all("step")] == [2]
