"""The ledger fences an emergency checkpoint as it does a coordinator's. The simulation has the workers' side."""

from contextlib import suppress

import pytest

from tests.checkpoint.test_in_doubt import Storage
from tests.checkpoint.test_timelines import save
from tests.simulation.store import Files
from unbroken.checkpoint import catalog, emergency
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import Abort, Launch
from unbroken.checkpoint.manifest import Manifest, shard_prefix
from unbroken.comm import messages as m
from unbroken.coordinator.effects import FindCheckpoint
from unbroken.errors import Superseded
from unbroken.events import Stepped
from unbroken.numerics.digests import Digests, digest, state_hash, whole_hash

_DIGESTS = {name: Digests("", state_hash({name: digest(b"x")})) for name in "01"}
_HISTORY = m.RecentHistory((Stepped(0.0, 1, 0.0, 0.0, 1, "", 0.0, state=whole_hash(_DIGESTS)),))


def launched(files: Files, launch: str) -> emergency.EmergencyCheckpoints:
    Ledger(files).append(Launch(launch, 0.0, ""))
    return emergency.EmergencyCheckpoints(files, emergency.Run("", launch, frozenset(_DIGESTS), {}), timeline=0)


def contribute(checkpoints: emergency.EmergencyCheckpoints, name: str) -> Manifest | None:
    """Each layer state comes from a worker at another command. Returns the manifest, if the state is now whole."""
    prefix = shard_prefix(1, m.SequenceNumber(1, int(name))) + name
    checkpoints.ledger.store.put(path := f"{prefix}.safetensors", b"x")
    shard = m.Shard(path, 1, digest(b"x"), {name: {name: digest(b"x")}})
    testimony = m.Testimony(name, m.StateHashes(1, {name: _DIGESTS[name]}), None, {}, is_vetted=True)
    checkpoints.contribute(prefix, testimony, [((name, 0), shard)], _HISTORY)
    return checkpoints.assemble(1, checkpoints.contributions(checkpoints.ledger.read(), 1))


@pytest.mark.parametrize("aborted", [None, 0, 1])
def test_it_counts_only_if_no_contribution_has_been_aborted(aborted: int | None) -> None:
    checkpoints = launched(files := Files(), "first")
    assert contribute(checkpoints, "0") is None
    manifest = contribute(checkpoints, "1")
    if aborted is not None:
        Ledger(files).append(Abort(1, m.SequenceNumber(1, aborted)))
    checkpoints.commit(manifest, [], _HISTORY, 0.0)
    assert catalog.saved_steps(files) == ([1] if aborted is None else [])


_WRONG = Digests("", state_hash({"0": digest(b"y")}))


@pytest.mark.parametrize(
    ("held", "is_reported", "is_saved"),
    [
        ({"a": "X1", "b": "01", "c": "01"}, False, True),
        ({"a": "X1", "b": "01"}, False, False),
        ({"a": "X1", "b": "01"}, True, True),
        ({"a": "X1", "b": "0", "c": "0"}, False, False),
        ({"a": "X1", "b": "X1", "c": "01"}, True, False),
    ],
    ids=["outvoted", "tied", "the history decides", "the outvoted alone has the rest", "against the history"],
)
def test_which_side_counts(held: dict[str, str], is_reported: bool, is_saved: bool) -> None:
    """X is a wrong layer state 0."""
    checkpoints, history = launched(files := Files(), "first"), _HISTORY if is_reported else m.RecentHistory()
    for machine, letters in held.items():
        prefix, shards = shard_prefix(1, m.SequenceNumber(1, 0)) + machine, []
        contents = dict(("0", b"y") if letter == "X" else (letter, b"x") for letter in letters)
        for name, data in contents.items():
            files.put(path := f"{prefix}{name}.safetensors", data)
            shards.append(((name, 0), m.Shard(path, 1, digest(data), {name: {name: digest(data)}})))
        state = m.StateHashes(1, {name: _WRONG if data == b"y" else _DIGESTS[name] for name, data in contents.items()})
        checkpoints.contribute(prefix, m.Testimony(f"{machine}-0-0", state, None, {}, True), shards, history)
    found = checkpoints.contributions(ledger := checkpoints.ledger.read(), 1)
    manifest, testimonies = checkpoints.assemble(1, found), [one.testimony for one in found]
    if not is_reported:
        assert bool(manifest and emergency.has_evidence(manifest, testimonies, ledger)) == is_saved
    else:
        with suppress(emergency.Rejected):
            checkpoints.commit(manifest, testimonies, history, 0.0)
        assert catalog.saved_steps(files) == [1] * is_saved
    assert not is_saved or manifest.layer_states == _DIGESTS


@pytest.mark.parametrize("writer", ["-first", "last"])
def test_a_file_with_several_layers_replaces_the_files_of_each(writer: str) -> None:
    contribute(checkpoints := launched(Files(), "first"), "0")
    prefix = shard_prefix(1, m.SequenceNumber(1, 0)) + writer
    block = m.Shard(f"{prefix}.safetensors", 2, digest(b"xx"), {name: {name: digest(b"x")} for name in _DIGESTS})
    testimony = m.Testimony(writer, m.StateHashes(1, _DIGESTS), None, {}, is_vetted=True)
    checkpoints.contribute(prefix, testimony, [(("0", 0), block)], _HISTORY)
    assert contribute(checkpoints, "1").shards == (block,)


def test_a_worker_of_a_superseded_launch_commits_nothing_and_writes_no_history() -> None:
    checkpoints = launched(files := Files(), "first")
    assert contribute(checkpoints, "0") is None
    manifest = contribute(checkpoints, "1")
    launched(files, "second")
    with pytest.raises(Superseded):
        checkpoints.commit(manifest, [], _HISTORY, 0.0)
    assert not catalog.saved_steps(files) and not files.list("history")


def test_the_stages_of_two_launches_are_never_mixed() -> None:
    contribute(launched(files := Files(), "first"), "0")
    assert contribute(launched(files, "second"), "1") is None


def test_a_coordinator_that_finds_the_last_step_saved_asks_the_history_whether_it_was_evaluated() -> None:
    storage, asked = Storage(files := Files()), list[int]()
    storage.machine.must_reproduce = lambda _, step: asked.append(step)
    storage.thread.submit(FindCheckpoint())
    storage.until(lambda: asked)
    save(files, 0, last := storage.machine.config.profile.steps)
    storage.thread.submit(FindCheckpoint())
    storage.until(lambda: storage.machine.log.saved == last)
    storage.thread.close(0)
    assert asked == [0, last]
