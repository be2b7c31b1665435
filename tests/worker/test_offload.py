"""An offloaded micro-batch counts once, whatever the layers are like and whoever dies meanwhile."""

from pathlib import Path

import pytest

from tests.coordinator.test_repair import layouts_within, passes
from tests.support.fault_trial import Trial, settled
from tests.support.harness import JOBS
from tests.support.servers import eventually


def restless(folder: Path, stages: int, schedule: str, exchange: str, **given: object) -> Trial:
    flags = ("--stages", stages, "--max-stages", stages, "--schedule", schedule, "--exchange", exchange)
    return Trial(folder, *flags, deadline=60, job=JOBS / "restless.py", **given)


@pytest.mark.parametrize(
    ("given", "stages", "schedule", "exchange", "chunks"),
    [
        ({"name": "exact/text.py", "chance": True}, 3, "gpipe", "zeromq", 3),
        ({"name": "exact/text.py", "chance": True}, 1, "1f1b", "torch", 1),
        ({"name": "exact/images.py", "types": "bfloat16 float64 complex64"}, 2, "interleaved", "torch", 3),
        ({"name": "exact/edges.py", "edge": "no gradient crosses"}, 2, "gpipe", "zeromq", 2),
        ({"name": "varied.py", "spikes": True}, 2, "zb-v", "torch-grid", 3),
    ],
    ids=["text-gpipe", "text-one-stage", "images-interleaved", "no-gradient", "rescale-zb-v"],
)
def test_offloads_change_no_bit(
    tmp_path: Path, given: dict[str, object], stages: int, schedule: str, exchange: str, chunks: int
) -> None:
    with restless(tmp_path, stages, schedule, exchange, **given) as trial:
        run = trial.run(2 * stages)
        eventually(lambda: len({e.details[0] for e in trial.diary("hand")}) >= chunks, f"offloading in {chunks} chunks")
        trial.finish(run)
        assert not run.all("evicted") and not any("computed again" in e["message"] for e in run.all("warning"))


@pytest.mark.parametrize("schedule", ["gpipe", "zb-v"])
def test_the_giver_or_the_taker_dies_in_an_offload(tmp_path: Path, schedule: str) -> None:
    with restless(tmp_path, 2, schedule, "zeromq", name="varied.py", steps=80) as trial:
        run = trial.run(4)
        for phase in ("handed", "offload-backward", "offload-done"):
            repaired = False
            while not repaired:  # With so slow a survivor, starting afresh is sometimes as quick.
                before = settled(run, 4)
                dead = trial.arm(phase, "kill").fired().pid
                step = [entry.step for entry in trial.diary("begin") if entry.pid == dead][-1]
                repaired = layouts_within(run, step, before)[-1]["repaired"]
            assert set(passes(trial, run, step, [dead]).values()) == {1}
        trial.finish(run)
