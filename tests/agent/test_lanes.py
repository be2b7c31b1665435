"""A survey in lanes gives each job the verdict that the survey in order gives it."""

from pathlib import Path

import pytest

from tests.support.harness import Command, sets, unbroken

_JOB = """
import os, pathlib, posix, torch, unbroken
from unbroken.agent.checking.preflight_runner import layer_probes, runner

if posix.environ.get(b"with_lanes".upper()):
    layer_probes._SLOW_SECONDS, runner._room_for_probes = -1, lambda _, memory: (8, 8 * memory)
LEFT = []

class Block(torch.nn.Linear):
    '''Only its input shows its place.'''

    def __init__(self, flaw):
        super().__init__(512, 512)
        self.flaw = flaw

    def forward(self, h, place):
        role = pathlib.Path("/proc/self/comm").read_text().strip()
        os.write(2, f"pass {role} {os.getpid()} {int(place[0])}\\n".encode())
        if self.flaw == "leaves a value" and place[0] == 6:
            LEFT[:] = [1]
        assert self.flaw != "raises" or place[0] != 9
        return super().forward(h).tanh() + (len(LEFT) if place[0] == 9 else 0), place + 1

def job(flaw="", steps=1):
    return unbroken.Job(
        layers=[lambda: Block("")] + [lambda: Block(flaw)] * 11,
        dataset=[((torch.ones(400, 512), 0), 0)] * 8,
        loss=lambda output, _: (output[0].square().sum(), 1),
        optimizer=lambda named: torch.optim.SGD(named),
        global_batch=2, micro_batch=1, steps=steps,
    )
"""


def start(folder: Path, with_lanes: bool, status: int = 0, **given: object) -> Command:
    (job := folder / "job.py").exists() or job.write_text(_JOB)
    flags = "--dir", folder / str(with_lanes), "--workers", 1, "--json"
    return unbroken("run", job, *sets(**given), *flags, status=status, env={"WITH_LANES": "1" * with_lanes})


def layers_by_process(command: Command) -> list[set[int]]:
    found: dict[str, set[int]] = {}
    for *_, pid, place in (line.split() for line in command.errors.splitlines() if line.startswith("pass ub-pre")):
        found.setdefault(pid, set()).add(int(place))
    return list(found.values())


def test_lanes_change_no_hash_and_a_resume_needs_no_other_survey(tmp_path: Path) -> None:
    first = start(tmp_path, with_lanes=True)
    assert {1, 5, 9} in layers_by_process(first) and set(range(12)) in layers_by_process(first)
    assert first.bits() == start(tmp_path, with_lanes=False).bits()
    assert len({(tmp_path / name / "arithmetic.json").read_bytes() for name in ("True", "False")}) == 1
    before_the_lanes, *lanes = layers_by_process(start(tmp_path, with_lanes=True, steps=2))
    assert 0 in before_the_lanes and sorted(map(max, lanes)) == [6, 7, 8, 9, 10, 11]


@pytest.mark.parametrize(("flaw", "status"), [("leaves a value", 2), ("raises", 1)])
def test_a_flaw_in_a_layer_that_the_plain_loop_leaves_out_is_refused(tmp_path: Path, flaw: str, status: int) -> None:
    errors = [start(tmp_path, with_lanes, status, flaw=flaw).errors for with_lanes in (False, True)]
    without_lanes, with_lanes = (text.partition("unbroken: ")[2] for text in errors)
    assert "layer 9" in without_lanes and with_lanes == without_lanes
