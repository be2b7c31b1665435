"""A long test, which CI leaves out: `pytest tests/coordinator/single_losses.py -s`.

Two stages have two machines each. At random moments, one's worker is killed or frozen, with any coordinator there.
"""

import os
import random
import signal
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from tests.support.fault_trial import Trial, boss, dp_groups, evictions, pids, settled, undone
from tests.support.harness import JOBS, Command
from tests.support.servers import eventually
from tests.support.waiting import let_run

_LOSSES = 25


def _machine(pid: int, hosts: list[Command]) -> int:
    ancestors = {parent.pid for parent in psutil.Process(pid).parents()}
    return next(index for index, host in enumerate(hosts) if host.process.pid in ancestors)


@pytest.mark.parametrize("seed", range(4))
def test_no_single_loss_costs_a_restore(seed: int, tmp_path: Path) -> None:
    draw, kinds = random.Random(seed), Counter[str]()
    flags = ("--stages", 2, "--max-stages", 2, "--schedule", "1f1b", "--save-every", "1h")
    with Trial(tmp_path, *flags, job=JOBS / "mostly_updates.py", seed=seed) as trial:
        hosts = [first := trial.run(1, "--machine", "m0")]
        hosts += [trial.join(first.wait_for("started")["etcd"], 1, "--machine", f"m{n}") for n in (1, 2, 3)]
        for _ in range(_LOSSES):
            layout = settled(first, 4)
            assert list(map(len, dp_groups(layout))) == [2, 2]
            victim = draw.choice(layout["workers"])
            shares_host = _machine(victim["pid"], hosts) == _machine(boss(layout), hosts)
            lost = [victim["pid"], *([boss(layout)] if shares_host else [])]
            number, since = draw.choice((signal.SIGKILL, signal.SIGSTOP)), len(first.events)
            let_run(draw.uniform(0.1, 0.6))
            for pid in lost:
                os.kill(pid, number)
            eventually(lambda: evictions(first, since).get(lost[0]), "the eviction")  # noqa: B023
            first.wait_for("step", since=first.events.index(evictions(first, since)[lost[0]]))
            for pid in lost:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGCONT)
            assert pids(layout) - {lost[0]} <= pids(settled(first, 4, since=since))
            assert not first.all("restored")
            kinds[f"{number.name}{' with the coordinator' * (len(lost) - 1)}"] += 1
        trial.finish(*hosts)
        print(f"{dict(kinds)}: {len(undone(first))} undone, {len(first.all('restored'))} restored")
        assert undone(first) and not first.all("restored")
