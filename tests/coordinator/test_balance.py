"""A slow worker gets fewer micro-batches, and gets them back when it recovers."""

from collections.abc import Callable
from pathlib import Path

from tests.support.fault_trial import VARIED, Trial, pids, settled
from tests.support.servers import eventually

SHARE = 6


def test_a_slow_worker_is_relieved_until_it_recovers(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, deadline=60, job=VARIED, measured=True, micro_batches=3 * SHARE) as trial:
        run = trial.run(3)
        slow = min(pids(settled(run, 3)))

        def await_share(fits: Callable[[int], bool], what: str) -> None:
            def share() -> int:
                step = max(run.bits())
                return sum((entry.pid, entry.step) == (slow, step) for entry in trial.diary("forward"))

            eventually(lambda: fits(share()), what)

        slowed = trial.arm("forward", "sleep", 0.008, only=slow, again=True).fired()
        # On a busy machine its share may be small already, so only the steps from now on count.
        run.wait_for("step", lambda step: step["time"] - step["seconds"] > slowed.time)
        await_share(lambda share: 0 < share <= SHARE - 2, "the slow worker to get fewer micro-batches")
        trial.disarm("forward")
        await_share(lambda share: share >= SHARE, "the worker to get its share back")
        trial.finish(run)
        assert not run.all("evicted")
