"""How a fork begins and resumes, through damage, crashes and many hosts, and what the other commands show of it."""

import json
import shutil
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.forks.forking import FORKED_AT, JOB, Forks, after_the_fork, contents
from tests.support.harness import Command, bits_of, sets, unbroken
from tests.support.servers import EtcdCluster, S3Server
from unbroken.agent.init_from.parent import find_parent, refuse_if_in_doubt
from unbroken.checkpoint import catalog
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import Doubt, GoBack
from unbroken.checkpoint.store import open_store
from unbroken.comm.settings import InitFrom
from unbroken.errors import Refused
from unbroken.events import Started


def put_in_doubt(directory: Path, first: int) -> None:
    Ledger(open_store(str(directory))).append(Doubt(0, first, 9, "A finding.", 0))


def flip_a_bit(directory: Path) -> None:
    shard = next(directory.glob("saves/*/*.safetensors"))
    data = shard.read_bytes()
    shard.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


@pytest.mark.parametrize(
    ("harm", "step", "message"),
    [
        (shutil.rmtree, "", "parent"),
        (lambda parent: (parent / "run.json").unlink(), "", "there is no run there"),
        (lambda _: None, "@3", "no such checkpoint. That run has those of the steps [4]"),
        (lambda parent: next(parent.glob("saves/*/manifest.json")).unlink(), "", "manifest.json is missing"),
        (lambda parent: next(parent.glob("saves/*/*.safetensors")).unlink(), "", ".safetensors is missing"),
        (flip_a_bit, "@4", "does not match its checksum"),
        (lambda parent: put_in_doubt(parent, FORKED_AT), "", "steps 4 to 9 are in doubt"),
    ],
    ids=["no directory", "no run", "no such step", "no manifest", "no shard", "flipped bit", "in doubt"],
)
def test_a_bad_checkpoint_gets_one_message_and_nothing_is_written(
    forks: Forks, tmp_path: Path, harm: Callable[[Path], object], step: str, message: str
) -> None:
    harm(parent := forks.parent(tmp_path / "parent"))
    before = contents(tmp_path)
    refused = forks.reference(tmp_path / "fork", "--init-from", f"{parent}{step}", status=2)
    assert message in refused.errors and len(refused.errors.splitlines()) == 1 and not refused.output
    assert contents(tmp_path) == before and not (tmp_path / "fork").exists()


def test_a_host_that_is_refused_leaves_no_directory(forks: Forks, tmp_path: Path) -> None:
    flip_a_bit(parent := forks.parent(tmp_path / "parent"))
    refused = unbroken("run", JOB, "--dir", tmp_path / "new" / "fork", "--init-from", parent, status=2)
    assert "does not match its checksum" in refused.errors and not (tmp_path / "new").exists()


def test_a_flag_that_does_not_fit_the_directory_is_refused(forks: Forks, tmp_path: Path) -> None:
    parent, other = forks.parent(tmp_path / "parent"), forks.parent(tmp_path / "other", optimizer="own")
    forks.reference(fork := tmp_path / "fork", "--init-from", parent)
    for directory, flag, message in [
        (fork, f"{parent}@2", f"already holds a fork of {parent}@4"),
        (fork, other, f"already holds a fork of {parent}@4"),
        (parent, other, "a run that is not a fork"),
        (parent / "forks" / "one", parent, "outside its parent's"),
    ]:
        assert message in forks.reference(directory, "--init-from", flag, status=2).errors


@pytest.mark.parametrize("kept", [("saves",), ("saves", "fork"), ("saves", "fork", "run.json")], ids=str)
def test_the_same_command_finishes_a_start_that_crashed(forks: Forks, tmp_path: Path, kept: tuple[str, ...]) -> None:
    """`kept` has what a host has written at each point. Once run.json exists, the parent is not needed."""
    parent, fork = forks.parent(tmp_path / "parent"), tmp_path / "fork"
    forks.reference(fork, "--init-from", parent, steps=5)
    for path in contents(fork):
        name = path.relative_to(fork)
        if name.parts[0] not in kept or (name.parts[0] == "saves" and not name.name.startswith("0-0-")):
            path.unlink()
    if "run.json" in kept:
        shutil.rmtree(parent)
    assert forks.reference(fork, "--init-from", parent).bits() == after_the_fork(forks.control())
    forks.command("verify", fork)


def test_the_commands_show_the_lineage_and_a_later_doubt(forks: Forks, tmp_path: Path) -> None:
    parent, fork, second = forks.parent(tmp_path / "parent"), tmp_path / "fork", tmp_path / "second"
    forks.reference(fork, "--init-from", parent, steps=6)
    assert forks.reference(second, "--init-from", fork).bits() == after_the_fork(forks.control(), 6)

    history = forks.command("history", second).events
    lineage = [(event["parent"], event["step"], event["hash"]) for event in history if event["event"] == "forked"]
    assert lineage == [(str(parent), 4, forks.control()[4][3]), (str(fork), 6, forks.control()[6][3])]
    assert [event["step"] for event in history if event["event"] == "step"] == [7, 8]
    assert json.loads(forks.command("status", second, "--json").output)["lineage"] == history[:2]
    assert f"{fork}@6" in forks.command("status", second).output
    assert f"{fork}@6" in forks.command("verify", second).output
    replayed = forks.command("replay", second, "--step", 8, "--job", JOB).output
    assert f"a fork of {fork}@6" in replayed and replayed.count("as recorded") == 2
    assert "in that run" in forks.command("replay", second, "--step", 6, "--job", JOB, status=2).errors

    put_in_doubt(parent, 3)
    assert f"{parent}@4" in forks.command("verify", second, status=1).output
    assert f"{parent}@4" in forks.reference(tmp_path / "third", "--init-from", second, status=2).errors


def test_a_checkpoint_that_the_parent_retracts_fails_the_fork_before_it_is_computed_again(
    forks: Forks, tmp_path: Path
) -> None:
    parent, fork = forks.parent(tmp_path / "parent"), tmp_path / "fork"
    forks.reference(fork, "--init-from", parent, steps=5)
    being_copied = find_parent(InitFrom(str(parent), None), 5.0)
    start = Started(0.0, None, 0, None, 8, timeline=1, retracts_from=FORKED_AT)
    Ledger(open_store(str(parent))).append(GoBack(start))
    assert "retracted the checkpoint" in forks.command("verify", fork, status=1).output
    out = Path(f"{fork}-export")
    assert "--accept-doubt" in forks.command("export", fork, out, status=2).errors
    assert not out.exists() and "may be wrong" in forks.command("export", fork, out, "--accept-doubt").errors
    with pytest.raises(Refused, match="has retracted step 4"):
        refuse_if_in_doubt(being_copied)


def test_a_fork_outlives_its_parent_and_keeps_its_first_checkpoint(forks: Forks, tmp_path: Path) -> None:
    parent, fork = forks.parent(tmp_path / "parent"), tmp_path / "fork"
    before, job = contents(parent), {"rate": 0.0025, "schedule": "halving", "eval_every": 2}
    line = "run", JOB, "--dir", fork, "--init-from", parent, "--workers", 2, "--stages", 2, "--save-every", 1, "--json"
    first = unbroken(*line, *sets(steps=12, **job))
    assert [event["step"] for event in first.all("restored")] == [FORKED_AT] and not first.all("warning")
    expected = forks.reference(tmp_path / "reference", "--init-from", parent, steps=14, **job).bits()
    assert contents(parent) == before

    shutil.rmtree(parent)
    second = unbroken(*line, *sets(steps=14, **job))
    assert bits_of(first.events + second.events) == expected and not second.all("warning")
    assert catalog.saved_steps(open_store(str(fork)))[0] == FORKED_AT
    forks.command("verify", fork, "--against", tmp_path / "reference")
    assert "--from-save 0" in unbroken(*line, "--from-save", 0, *sets(steps=14, **job), status=2).errors


def test_hosts_that_start_at_once_begin_one_fork_on_s3(
    forks: Forks, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    parent = forks.parent(tmp_path / "parent")
    with S3Server(tmp_path / "s3") as s3, EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        s3.use(monkeypatch)
        fork = s3.location("fork")
        line = "join", JOB, "--dir", fork, "--init-from", parent, "--etcd", etcd.endpoints, "--stages", 3, "--json"
        hosts = [stack.enter_context(Command(*line, *sets(steps=6), env={"UNBROKEN_TOKEN": "token"})) for _ in range(3)]
        events = [event for host in hosts for event in host.wait().events]
        assert bits_of(events) == {step: forks.control()[step] for step in (5, 6)}
        forks.command("verify", fork)
        assert forks.reference(tmp_path / "second", "--init-from", fork).bits() == after_the_fork(forks.control(), 6)
