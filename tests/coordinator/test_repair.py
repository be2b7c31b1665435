"""After a death inside a step the survivors keep their passes, and only the lost micro-batches are recomputed."""

import os
import re
import signal
import socket
from collections import Counter
from collections.abc import Collection
from pathlib import Path

import pytest

from tests.support.fault_trial import VARIED, Entry, Trial, boss, dp_groups, evictions, pids, settled
from tests.support.harness import Command, Event, sets, unbroken

TWO_STAGES = ("--stages", 2, "--max-stages", 2)
PASSES = ["last-forward", "last-backward", "very-last-backward"]


def patient(folder: Path, *flags: object, **given: object) -> Trial:
    """A trial with so long a deadline that no worker is suspected on a busy machine."""
    return Trial(folder, *flags, deadline=60, job=VARIED, **given)


def passes(trial: Trial, run: Command, step: int, dead: Collection[int]) -> Counter[tuple[object, ...]]:
    """How often the survivors ran each pass of a step. A forward pass offloaded to a peer counts only there."""
    run.wait_for("step", lambda event: event["step"] == step)

    def of_survivors(*kinds: str) -> list[Entry]:
        return [entry for entry in trial.diary(*kinds) if entry.step == step and entry.pid not in dead]

    counts = Counter((e.what, *e.details) for e in of_survivors("forward", "backward", "half"))
    forgotten, handed = (Counter((e.pid, e.details) for e in of_survivors(kind)) for kind in ("forget", "hand"))
    counts.subtract(("forward", *details) for _, details in (forgotten & handed).elements())
    return counts


def layouts_within(run: Command, step: int, before: Event) -> list[Event]:
    end = run.events.index(run.wait_for("step", lambda event: event["step"] == step))
    return [event for event in run.events[run.events.index(before) + 1 : end] if event["event"] == "layout"]


def assert_repaired(trial: Trial, run: Command, step: int, before: Event, dead: Collection[int]) -> None:
    assert set(passes(trial, run, step, dead).values()) == {1}
    layouts = layouts_within(run, step, before)
    assert all(layout["repaired"] for layout in layouts)
    assert pids(layouts[-1]) == pids(before) - set(dead)


@pytest.mark.parametrize(
    ("schedule", "exchange", "phases"),
    [
        ("gpipe", "zeromq", PASSES),
        ("1f1b", "zeromq", [*PASSES, "all-reduce"]),
        ("interleaved", "torch", ["last-backward", "very-last-backward", "gloo-all-to-all"]),
        ("zb-h1", "torch", ["last-forward", "second-half"]),
        ("zb-v", "zeromq", ["last-backward", "second-half", "all-reduce"]),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_no_survivor_runs_a_pass_twice(tmp_path: Path, schedule: str, exchange: str, phases: list[str]) -> None:
    with patient(tmp_path, *TWO_STAGES, "--schedule", schedule, "--exchange", exchange) as trial:
        run = trial.run(4)
        for phase in phases:
            with trial.before_a_step(run, 4) as (step, layout):
                assert layout["schedule"] == schedule
                trap = trial.arm(phase, "kill")
            assert_repaired(trial, run, step, layout, [trap.fired().pid])
        trial.finish(run)


def test_a_death_after_a_vote_and_another_in_its_repair(tmp_path: Path) -> None:
    """All are in one group, so the second death also loses the micro-batches taken over from the first."""
    with patient(tmp_path, "--max-stages", 1, micro_batches=12) as trial:
        run = trial.run(5)
        with trial.before_a_step(run, 5) as (step, layout):
            first, second, last, *_ = pids(layout)
            trial.arm("collecting-stats", "await a quiesce", only=last)
            trial.arm("voted", "kill", only=first)
            repairing = trial.arm("repairing", "await a quiesce", only=last)
        repairing.fired()
        os.kill(second, signal.SIGKILL)
        assert_repaired(trial, run, step, layout, [first, second])
        trial.finish(run)


def test_deaths_in_adjacent_stages_and_of_the_coordinator(tmp_path: Path) -> None:
    with patient(tmp_path, *TWO_STAGES, "--schedule", "zb-v") as trial:
        run = trial.run(4)
        for others in ("a neighbour", "the coordinator", "both"):
            with trial.before_a_step(run, 4) as (step, layout):
                trap = trial.arm("last-backward", "freeze")
            dead = [victim := trap.fired().pid]
            if others != "the coordinator":
                dead.append(next(dp_group[0] for dp_group in dp_groups(layout) if victim not in dp_group))
            for number in (signal.SIGSTOP, signal.SIGKILL):
                for pid in (*([] if others == "a neighbour" else [boss(layout)]), *dead):
                    os.kill(pid, number)
            assert_repaired(trial, run, step, layout, dead)
        trial.finish(run)


def test_what_a_corrupt_worker_sent_before_it_died_is_not_kept(tmp_path: Path) -> None:
    with patient(tmp_path, *TWO_STAGES, "--schedule", "1f1b") as trial:
        run = trial.run(4)
        for stage in (0, 1):
            with trial.before_a_step(run, 4) as (step, layout):
                victim = dp_groups(layout)[stage][0]
                trial.arm("forward", "corrupt weights", only=victim)
                trial.arm("collecting-stats", "kill", only=victim)
            assert [event["repaired"] for event in layouts_within(run, step, layout)] == [True, False]
        trial.finish(run)


def least_memory(folder: Path, **given: object) -> int:
    """Mebibytes that a worker takes before it holds a layer."""
    refusal = unbroken("run", VARIED, "--dir", folder, "--memory", "100MiB", *sets(**given), status=2).errors
    found = re.search(r"the job take ([\d,]+) MiB", refusal)
    assert found, refusal
    return int(found[1].replace(",", ""))


@pytest.mark.parametrize("why", ["--no-repair", "too little memory"])
def test_without_repair_the_step_is_done_again(tmp_path: Path, why: str) -> None:
    given = {} if why == "--no-repair" else {"micro_batches": 64, "ballast": 1 << 20, "steps": 8}
    flags = ["--memory", f"{least_memory(tmp_path / 'refused', **given) + 60}MiB"] if given else [why]
    with patient(tmp_path, *TWO_STAGES, "--schedule", "1f1b", *flags, **given) as trial:
        run = trial.run(4)
        with trial.before_a_step(run, 4) as (step, _):
            trap = trial.arm("very-last-backward", "kill")
        assert max(passes(trial, run, step, [trap.fired().pid]).values()) == 2
        trial.finish(run)
        assert not any(layout["repaired"] for layout in run.all("layout"))


def sockets(pid: int) -> set[str]:
    links = (os.path.realpath(path) for path in Path(f"/proc/{pid}/fd").iterdir())
    return {os.path.basename(link) for link in links if "socket:" in link}


def packet_sockets() -> set[str]:
    """All Unix sockets of the type that announces messages in shared memory. ZeroMQ's are streams."""
    rows = map(str.split, Path("/proc/net/unix").read_text().splitlines()[1:])
    return {f"socket:[{row[6]}]" for row in rows if int(row[4], 16) == socket.SOCK_SEQPACKET}


def test_many_deaths_make_one_layout_and_leave_other_connections_alone(tmp_path: Path) -> None:
    with patient(tmp_path, "--max-stages", 1, "--max-restarts", 0) as trial:
        run = trial.run(7)
        with trial.before_a_step(run, 7) as (step, layout):
            everyone = dp_groups(layout)[0]
            survivors, dead = everyone[:4], everyone[4:]
            before, for_shared_memory = {pid: sockets(pid) for pid in survivors}, packet_sockets()
            for number in (signal.SIGSTOP, signal.SIGKILL):
                for pid in dead:
                    os.kill(pid, number)
        assert [pids(event) for event in layouts_within(run, step, layout)] == [set(survivors)]
        settled(run, 4)
        assert evictions(run).keys() == set(dead)
        # Two workers that talk have a connection each way for ZeroMQ, and another for shared memory.
        for closed in (before[pid] - sockets(pid) for pid in survivors):
            assert len(closed - for_shared_memory) <= 2 * len(dead)
            assert len(closed & for_shared_memory) <= 2 * len(dead)
        trial.finish(run)
