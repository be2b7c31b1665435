"""Samples that leave during a step. A difference in one counts only once the worker has sealed it."""

import os
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
import torch

from tests.agent.test_findings import Host
from tests.support.harness import JOBS, sets, unbroken
from tests.worker.test_trainer import JOB, trainer  # noqa: F401
from unbroken.agent.checking.spot_checks import checker
from unbroken.agent.checking.spot_checks.dispatcher import is_sealed
from unbroken.comm import messages as m
from unbroken.comm.sample_files import await_seal, promise_seal, read_samples, write_samples, write_seal
from unbroken.comm.settings import CHECK_LAG
from unbroken.comm.sockets import encode
from unbroken.comm.spot_checks import (
    PrioritizeChecks,
    SpotCheck,
    SpotCheckResult,
    receive_with_file,
    send_with_file,
)
from unbroken.comm.transport import Abandoned
from unbroken.events import Pin
from unbroken.numerics.model import empty_model
from unbroken.numerics.samples import PassSample
from unbroken.preflight.spot_checks.recompute import Recomputer
from unbroken.worker.protocol import Compute, Outcome
from unbroken.worker.trainer import Trainer

CPU, PINS = torch.device("cpu"), {"data.bin": Pin(7, 0)}
SAMPLE = PassSample(1, 0, 0, {}, {})


class Worker:
    """A real worker of two layers. The test is its agent."""

    def __init__(self, real: Trainer, agent: socket.socket, stack: ExitStack) -> None:
        self.real, self._agent, self._stack = real, agent, stack
        real.spot_checks._await_answers = Mock()
        real.data.pins_for_samples = lambda: PINS

    def compute(self) -> Outcome:
        return self.real.perform(Compute(m.SequenceNumber(1, 2), rescale=False))

    def requests(self) -> list[tuple[SpotCheck, int]]:
        found = []
        while (received := receive_with_file(self._agent))[0]:
            if (file := received[1]) is not None:
                self._stack.callback(os.close, file)
                found.append((msgspec.msgpack.decode(received[0], type=SpotCheck), file))
        return found


@pytest.fixture
def worker(trainer: Trainer, monkeypatch: pytest.MonkeyPatch) -> Iterator[Worker]:  # noqa: F811
    monkeypatch.setattr("unbroken.worker.spot_checks._EARLY_BYTES", 0)
    with ExitStack() as stack:
        trainer.spot_checks._host, agent = map(stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET))
        agent.setblocking(False)
        yield Worker(trainer, agent, stack)


def layers_in(requests: list[tuple[SpotCheck, int]]) -> list[int]:
    return sorted(sample.layer for _, file in requests for sample, _ in read_samples(file, CPU))


def test_each_layer_is_sent_once_before_the_state_is_verified_and_gets_this_step_s_pins(worker: Worker) -> None:
    early = []
    worker.real.replica.verify = lambda **_: early.extend(worker.requests())
    assert worker.compute().vote
    assert layers_in(early) == [0, 1] and not worker.requests()
    recomputer = Recomputer(empty_model(JOB), worker.real.replica.profile, 1 << 20)
    for request, file in early:
        assert await_seal(file, request.seal_at) == PINS
        answer = checker._check(recomputer, Mock(), file, request.seal_at, CPU)
        assert answer.checked and not answer.difference


def test_a_worker_with_a_corrupt_state_seals_nothing(worker: Worker) -> None:
    worker.real.replica.model.layer_states["1"].optimizer.param_groups[0]["eps"] *= 2
    assert worker.compute().problem.kind == "corrupt"
    assert [await_seal(file, request.seal_at) for request, file in worker.requests()] == [None, None]


def test_a_repair_sends_the_samples_of_an_interrupted_attempt_again(worker: Worker) -> None:
    worker.real.replica.verify = Mock(side_effect=Abandoned)
    assert not worker.compute().vote
    assert [await_seal(file, request.seal_at) for request, file in worker.requests()] == [None, None]
    replica, stage = worker.real.replica, worker.real.stage
    worker.real.spot_checks.submit(replica.attempt.step, replica, 1, stage.peers, stage.layout)
    again = worker.requests()
    assert layers_in(again) == [0, 1] and not any(request.seal_at for request, _ in again)


@pytest.mark.parametrize("checked", [False, True])
def test_a_sample_that_could_not_be_checked_early_is_sent_again(worker: Worker, checked: bool) -> None:
    def answer(**_: object) -> None:
        for request, _ in worker.requests():
            worker.real.spot_checks.take_answer(SpotCheckResult(request.id, checked=checked))

    worker.real.replica.verify = answer
    assert worker.compute().vote
    assert layers_in(worker.requests()) == ([] if checked else [0, 1])


@pytest.mark.parametrize(("sealed", "same_data"), [(True, True), (True, False), (False, True)])
def test_a_difference_counts_only_with_a_seal_whose_data_the_checker_has_had(sealed: bool, same_data: bool) -> None:
    recomputer = Mock(difference=lambda *_: "output 0", has_other_examples=lambda _: False)
    data = Mock(has_had=lambda files, since: same_data or files != PINS)
    with open(file := write_samples([(SAMPLE, {})]), "rb"):
        seal_at = promise_seal(file)
        if sealed:
            write_seal(file, seal_at, PINS)
        answer = checker._check(recomputer, data, file, seal_at, CPU)
    assert bool(answer.difference) == answer.checked == (sealed and same_data)


def test_another_process_cannot_take_the_lock_while_a_seal_is_promised() -> None:
    with open(file := write_samples([(SAMPLE, {})]), "rb"):
        promise_seal(file)
        code = f"import fcntl; fcntl.lockf({file}, fcntl.LOCK_SH | fcntl.LOCK_NB)"
        other = subprocess.run([sys.executable, "-c", code], pass_fds=[file], capture_output=True, check=False)
    assert b"BlockingIOError" in other.stderr


def test_a_host_owes_an_answer_only_for_a_sealed_sample() -> None:
    with ExitStack() as stack:
        host, file = Host(stack), write_samples([(SAMPLE, {})])
        stack.callback(os.close, file)
        seal_at = promise_seal(file)
        assert send_with_file(host.as_worker, SpotCheck(0, 40, seal_at=seal_at), file)
        host.tend()
        assert not is_sealed(file, seal_at) and host.checkers.state.due == 0
        write_seal(file, seal_at, {})
        assert host.checkers.state.due == 40 + CHECK_LAG


@pytest.mark.parametrize("gets_a_core", [False, True])
def test_a_checker_gets_priority_only_if_it_starves_while_a_worker_waits(gets_a_core: bool) -> None:
    with ExitStack() as stack:
        host = Host(stack)
        host.submit(SpotCheck(0, 40))
        (process,) = host.checkers._checkers
        process.cpu_seconds_since_last_asked = lambda: float(gets_a_core)
        host.tend(5.0)
        host.as_worker.send(encode(PrioritizeChecks()))
        host.tend(5.0)
        assert process.idle
        host.checkers._start_at = 100.0  # Without the right to raise a priority, it would start another.
        host.tend(6.0)
        assert process.idle == gets_a_core


_ALL_EARLY = """
from unbroken.worker import spot_checks

spot_checks._EARLY_BYTES = 0
spot_checks._SHORTEST_WAIT = spot_checks.CHECK_SECONDS = 1000  # For a loaded machine.
"""


def test_a_step_whose_early_check_fails_never_counts(tmp_path: Path) -> None:
    (tmp_path / "wrong").write_text("3")
    (job := tmp_path / "job.py").write_text((JOBS / "failing_machine.py").read_text() + _ALL_EARLY)
    flags = "--dir", tmp_path / "run", "--json", "--workers", 1, *sets(folder=str(tmp_path))
    run = unbroken("run", job, *flags, status=1)
    assert "at step 3," in run.errors and max(run.bits()) == 2
