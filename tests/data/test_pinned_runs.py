"""No step counts on an edited file, whoever reads it and whenever it was edited. These are real runs."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.agent.test_data_check import stepped
from tests.jobs.files import edit, write_shards
from tests.support.harness import JOBS, Bits, Command, sets, unbroken
from tests.support.servers import eventually
from unbroken.checkpoint.records import pins
from unbroken.checkpoint.records.fingerprints import check_readable
from unbroken.checkpoint.store import open_store
from unbroken.comm import messages as m
from unbroken.comm.unrecorded_steps import UnrecordedSteps
from unbroken.coordinator.inputs import file_difference
from unbroken.coordinator.relays import Relays
from unbroken.coordinator.step_log import StepLog
from unbroken.coordinator.subscribers import Subscribers
from unbroken.data.pins import WRITTEN, DataUsed, pack_pins, unpack_pins
from unbroken.errors import Damaged, Refused
from unbroken.events import Pin, Pins, Stepped
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.digests import keyed
from unbroken.numerics.step_result import StepResult, StepStats
from unbroken.observe.verify import verify

JOB = JOBS / "files.py"
PATIENT = "--call-timeout", 600, "--deadline", 30


@pytest.fixture(scope="module")
def right(tmp_path_factory: pytest.TempPathFactory) -> Bits:
    top = tmp_path_factory.mktemp("reference")
    return unbroken(
        "reference", JOB, "--dir", top / "run", "--json", env={"DATA": str(write_shards(top / "data"))}
    ).bits()


def hold_at(top: Path, example: int) -> Path:
    (hold := top / str(example)).touch()
    return hold


def test_an_edit_stops_the_run_and_its_resume_and_a_sound_copy_finishes_it(tmp_path: Path, right: Bits) -> None:
    """The edit comes after a failover, to a shard that the second epoch reads again. Each is pinned on first use."""
    data, hold = write_shards(tmp_path / "data"), hold_at(tmp_path, 152)
    copy = shutil.copytree(data, tmp_path / "elsewhere" / "copy", copy_function=shutil.copy)
    words = "run", JOB, "--dir", tmp_path / "run", "--json", "--workers", 2, "--save-every", 10, *sets(first_use=True)
    with Command(*words, *PATIENT, env={"DATA": str(data), "HOLD": str(hold)}) as run:
        run.wait_for("step", lambda event: event["step"] == 19)
        os.kill(run.all("layout")[-1]["coordinator"]["pid"], signal.SIGKILL)
        edit(data / "1.bin", shard=1, row=30)
        hold.unlink()
        assert "data/1.bin (from byte 0) does not have the contents" in run.wait(2).errors
    assert run.bits().items() <= right.items() and max(run.bits()) == 25
    resumed = unbroken(*words, env={"DATA": str(data)}, status=2)
    assert "1.bin" in resumed.errors and resumed.bits().items() <= right.items()
    assert unbroken(*words, env={"DATA": str(copy)}).bits()[40] == right[40] and verify(str(tmp_path / "run")).ok


def test_the_host_with_the_edited_copy_leaves_even_if_only_one_other_remains(tmp_path: Path, right: Bits) -> None:
    data = write_shards(tmp_path / "data")
    copy = shutil.copytree(data, tmp_path / "copy")
    words = JOB, "--dir", tmp_path / "run", "--json", "--workers", 1, *PATIENT, *sets(steps=100_000)
    environment = {"UNBROKEN_TOKEN": "a token that both hosts know", "DATA": str(data), "PACE": "0.02"}
    with Command("run", *words, env=environment) as first:
        join = "join", *words, "--etcd", first.wait_for("started")["etcd"]
        with Command(*join, env=environment | {"DATA": str(copy)}) as second:
            both = first.wait_for("layout", lambda event: len(event["workers"]) == 2)
            first.wait_for("step", since=first.events.index(both))
            edit(copy / "3.bin", shard=3, row=30)
            assert "3.bin (from byte 0) does not have the contents" in second.wait(2).errors
        eviction = first.wait_for("evicted", lambda event: "other data" in event["reason"])
        first.wait_for("step", since=first.events.index(eviction))
        assert all(right.get(step, bits) == bits for step, bits in first.bits().items())


def test_steps_go_on_without_the_store_and_their_pins_reach_it_before_a_checkpoint(tmp_path: Path) -> None:
    """The coordinator that decided those steps dies meanwhile."""
    data, hold, directory = write_shards(tmp_path / "data"), hold_at(tmp_path, 16), tmp_path / "run"
    words = "run", JOB, "--dir", directory, "--json", "--workers", 2, *PATIENT, *sets(first_use=True, steps=20)
    with Command(*words, env={"DATA": str(data), "HOLD": str(hold)}) as run:
        run.wait_for("step", lambda event: event["step"] == 2)
        eventually(lambda: list(directory.glob("history/*")), "a history")
        directory.rename(away := tmp_path / "away")
        hold.unlink()
        run.wait_for("step", lambda event: event["step"] == 20)
        os.kill(run.all("layout")[-1]["coordinator"]["pid"], signal.SIGKILL)
        assert not run.all("saved")
        away.rename(directory)
        run.wait_for("saved")
        store = open_store(str(directory))
        blocks, examples = {f"{data}/{n}.bin//0" for n in range(4)}, {f"example {n}" for n in range(160)}
        assert pins.read_pins(store, *pins.read_baseline(store)).keys() == blocks | examples
        run.wait()


def test_a_spot_check_that_reads_the_edit_first_blames_no_machine(tmp_path: Path) -> None:
    """The checker waits to load the job until the rows of steps 1 to 4 have been edited."""
    data, hold = write_shards(tmp_path / "data"), hold_at(tmp_path, 40)
    environment = {"DATA": str(data), "HOLD": str(hold)}
    words = (
        "run",
        JOB,
        "--dir",
        tmp_path / "run",
        "--json",
        "--workers",
        1,
        *PATIENT,
        *sets(steps=10, late_checker=True),
    )
    with Command(*words, env=environment) as run:
        run.wait_for("step", lambda event: event["step"] == 5)
        for row in range(32):
            edit(data / "0.bin", shard=0, row=row)
        hold.unlink()
        assert max(run.wait().bits()) == 10 and not run.all("warning")


def test_an_edit_stops_a_reference_too(tmp_path: Path, right: Bits) -> None:
    data, hold = write_shards(tmp_path / "data"), hold_at(tmp_path, 16)
    with Command(
        "reference", JOB, "--dir", tmp_path / "run", "--json", env={"DATA": str(data), "HOLD": str(hold)}
    ) as run:
        run.wait_for("step", lambda event: event["step"] == 2)
        edit(data / "2.bin", shard=2, row=0)
        hold.unlink()
        assert "2.bin" in run.wait(2).errors and run.bits().items() <= right.items()


def votes(**pins_by_host: Pins) -> dict[str, m.Vote]:
    stats = StepStats({}, {}, {}, True, True, None)
    return {f"{host}-0-0": m.Vote(stats, 1.0, data=DataUsed(own)) for host, own in pins_by_host.items()}


def test_a_pin_outweighs_any_majority_and_a_new_file_must_be_alike_on_both_hosts() -> None:
    one, two = {"x": Pin(1, 7)}, {"x": Pin(2, 0)}
    assert file_difference(3, votes(a=one, b={"x": Pin(1, 8)}), one) is None
    assert (found := file_difference(3, votes(a=one, b=two, c=two), one)) and found.wrong_hosts == {"b", "c"}
    assert (found := file_difference(3, votes(a=one, b=two), {})) and not found.wrong_hosts
    assert file_difference(3, votes(a=two, b={"x": WRITTEN}), one) is None


def test_a_worker_s_own_knowledge_counts_while_the_coordinator_has_not_read_the_pins() -> None:
    vote = m.Vote(StepStats({}, {}, {}, True, True, None), 1.0, data=DataUsed({"x": Pin(2, 0)}, changed="x"))
    assert (found := file_difference(3, {"a-0-0": vote}, {})) and found.wrong_hosts == {"a"}


def test_a_step_that_is_computed_again_keeps_its_unrecorded_pins() -> None:
    log, seq = StepLog(DataOrder(8, 2, 1, 0, False)), m.SequenceNumber(1, 1)
    for added in ({"x": Pin(1, 0)}, {}):
        log.decide(m.Decision(seq, StepResult(1, 1.0, 1, 1.0, 1.0, (0, 1)), 1.0, packed_pins=pack_pins(added)))
        log.publish(m.StateHashes(1, {}), 0.0)
        assert [unpack_pins(event.packed_pins) for event in log.unrecorded().steps] == [log.pins] == [{"x": Pin(1, 0)}]


def test_steps_that_turn_out_to_contradict_the_store_s_pins_are_never_written(tmp_path: Path) -> None:
    pins.create_baseline(store := open_store(str(tmp_path)), 0, pins.Baseline(files={"x": Pin(1, 0)}))
    log = pins.PinLog(store, 1, pytest.fail)
    assert log.take_pins(replace(stepped(1), packed_pins=pack_pins({"x": Pin(2, 0)}))) == stepped(1)
    for _ in range(2):
        with pytest.raises(Refused, match="neither recorded nor saved"):
            log.flush()


def test_a_changed_digit_in_a_log_of_pins_is_damage_and_no_edit_of_the_data(tmp_path: Path) -> None:
    pins.create_baseline(store := open_store(str(tmp_path)), 0, pins.Baseline())
    log = pins.PinLog(store, 1, lambda _: None)
    log.take_pins(Stepped(0.0, 1, 1.0, 1.0, 1, "", 0.0, packed_pins=pack_pins(added := {"a.bin": Pin(123456789, 5)})))
    log.flush()
    assert pins.read_pins(store, *pins.read_baseline(store)) == added
    (file,) = tmp_path.glob("pins/0/*.jsonl")
    file.write_text(file.read_text().replace("123456789", "123456788"))
    with pytest.raises(Damaged, match=file.name):
        check_readable(store)


def test_the_pins_of_a_large_batch_do_not_swell_what_every_host_gets_or_sends() -> None:
    """The store has been away for 40 steps of 2,048 new examples."""
    steps, batches = UnrecordedSteps(), list[m.EventBatch]()
    for step in range(1, 41):
        added = {f"example {keyed(step, row) % 10**6}": Pin(keyed(row, step), 0) for row in range(2048)}
        steps.add([event := replace(stepped(step), packed_pins=pack_pins(added))])
    assert unpack_pins(event.packed_pins) == added and len(event.packed_pins) < 15 * 2048
    assert [event.step for event in steps.recent()] == [39, 40] and len(steps.piece_up_to(38)) == 38
    hosts = Subscribers(1, 5.0, lambda _, batch: batches.append(batch), Relays("", m.RouteTable(), 32, 5.0))
    hosts.hear(b"route", m.HostHeartbeat("host", 1, m.SequenceNumber(0, 0)), 0.0, ())
    hosts.publish(event)
    hosts.flush(0.0)
    assert batches[-1].events == (replace(stepped(40), examples=None),)
