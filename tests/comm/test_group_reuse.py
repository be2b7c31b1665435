"""Groups of torch.distributed are used again in the next generation, but only if every member left them idle."""

import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import islice
from operator import contains
from pathlib import Path

import pytest
import torch
from torch import nn

from tests.support.fault_trial import Trial, pids, settled
from tests.support.servers import eventually
from unbroken.comm.distributed.backend import HopGroups, TorchBackend
from unbroken.comm.distributed.group import GroupFailed
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.transport import Transport
from unbroken.device.arithmetic import Arithmetic
from unbroken.device.interface import get_device
from unbroken.numerics import fixed_point
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.plan.layout import LayoutConfig


class Holder:
    """A worker's transport and backend, with a thread in place of its process."""

    def __init__(self, value: int, settings: Settings) -> None:
        self._settings, self._network = settings, Network(Keys("token", "run"), settings)
        self.value, self.transport = value, Transport(self._network, str(value), settings.deadline)
        self.backend = TorchBackend(self.transport, settings.deadline)
        layer_state = LayerState("0", {}, dict, [Trainable("w", nn.Parameter(torch.zeros(5)))], None)
        self.bucket = Bucket([layer_state], 1, get_device("cpu"), preserve_local_sums=True)
        self.bucket.views[0].sum.add(torch.full((5,), float(value)), 0, 0)  # For its amax.
        self.bucket.elements.fill_(value)
        self._stopped, self._receiver = threading.Event(), threading.Thread(target=self._receive)
        self._receiver.start()

    def open(self, holders: Sequence["Holder"]) -> int:
        """Returns the generation in which the groups were formed."""
        transport, addresses = self.transport, {holder.transport.me: holder.transport.address for holder in holders}
        self.all_reduce = self.backend.all_reduce(transport.generation, "0", list(addresses), self.bucket, True)
        self.all_reduce.balance([holder.value for holder in holders])
        transport.connect(transport.generation, addresses, self.all_reduce.peers())
        self.backend.open(transport.generation, torch.device("cpu"))
        return self.all_reduce._groups.formed_in

    def stop(self) -> None:
        self.backend.close()
        self.backend.release()
        self._stopped.set()
        self._receiver.join()
        self.transport.begin(-1)
        self._network.close()

    def _receive(self) -> None:
        while not self._stopped.is_set():
            time.sleep(0.02)
            self.transport.receive(0.0)


@pytest.fixture
def holders() -> Iterator[list[Holder]]:
    job, layout_config, here = JobFile("", (), Arithmetic()), LayoutConfig(1, None, "auto"), "127.0.0.1"
    settings = Settings(job, "", 1, layout_config, 0, 60.0, Cadence(), "torch", bind=here, advertise=here)
    holders = [Holder(value, settings) for value in (1, 10, 100)]
    yield holders
    for holder in holders:
        holder.stop()


def generation(number: int, holders: Sequence[Holder]) -> set[int]:
    """Opens, sums and checks the totals. Returns when the groups were formed."""
    for holder in holders:
        holder.transport.begin(number)
        holder.bucket.totals.zero_()
        if number > 1:
            holder.backend.close()
    with ThreadPoolExecutor(len(holders)) as threads:
        formed = set(threads.map(lambda holder: holder.open(holders), holders))
        list(threads.map(lambda holder: list(holder.all_reduce.run(0)), holders))
    for holder in holders:
        assert holder.bucket.totals.tolist() == [sum(other.value for other in holders)] * 5
        assert holder.bucket.elements.tolist() == [holder.value] * 5
        assert holder.bucket.views[0].amax == max(fixed_point.amax_exponent(other.value) for other in holders)
    return formed


def test_groups_stay_while_their_members_do(holders: list[Holder]) -> None:
    assert generation(1, holders) == generation(2, holders) == generation(3, holders) == {1}
    assert generation(4, holders[1:]) == {4}
    assert generation(5, holders) == {5}


def test_buckets_with_the_same_members_share_a_group_in_whatever_order_they_start(holders: list[Holder]) -> None:
    generation(1, holders)

    def sum_both(holder: Holder) -> list[float]:
        layer_state = LayerState("1", {}, dict, [Trainable("v", nn.Parameter(torch.zeros(2)))], None)
        bucket, transport = Bucket([layer_state], 1, get_device("cpu")), holder.transport
        bucket.elements.fill_(2 * holder.value)
        members = [other.transport.me for other in holders]
        second = holder.backend.all_reduce(1, "1", members, bucket, True)
        assert second._groups is holder.all_reduce._groups
        runs = [holder.all_reduce.run(1), second.run(1)][:: -1 if holder.value == 10 else 1]
        waiting = {next(run): run for run in runs}
        while waiting:
            run = waiting.pop(transport.wait(1, lambda: next(filter(transport.__contains__, waiting), None)))
            waiting.update(dict.fromkeys(islice(run, 1), run))
        return [*holder.bucket.totals.tolist(), *bucket.totals.tolist()]

    with ThreadPoolExecutor(len(holders)) as threads:
        assert list(threads.map(sum_both, holders)) == [[111] * 5 + [222] * 2] * 3


@pytest.mark.parametrize("last_is_late", [False, True])
def test_one_member_that_was_inside_a_collective_makes_all_form_anew(holders: list[Holder], last_is_late: bool) -> None:
    """A run yields only for a message that has not arrived, so each is advanced to one that has not even been sent."""
    generation(1, holders)
    first, second, last = (holder.all_reduce.run(1) for holder in holders)
    *arrival, _ = next(first)
    next(second)
    for sender in holders[:2] if last_is_late else ():
        eventually(partial(contains, holders[2].transport, (*arrival, sender.transport.me)), "an arrival")
    for run in (last, second):
        next(key for key in run if "out" in key)  # They wait for the first, on the barrier's way back.
    next(key for key in first if "summed" in key)
    assert [holder.all_reduce._groups.busy for holder in holders] == [True, False, False]
    assert generation(2, holders) == {2}


def test_a_group_that_does_not_form_fails_though_no_message_comes(holders: list[Holder]) -> None:
    alone, members = holders[0], [holder.transport.me for holder in holders]
    generation(1, holders)
    with pytest.raises(GroupFailed, match="took more than"):
        HopGroups(alone.transport, 0.2).form(1, members, [members])


def test_a_weight_tied_across_stages_takes_no_group_of_its_own(tmp_path: Path) -> None:
    """Each group has one thread for its sockets, and all the links for activations share another."""
    with Trial(tmp_path, "--stages", 2, "--max-stages", 2, "--schedule", "1f1b", "--exchange", "torch") as trial:
        run = trial.run(4)
        for pid in pids(settled(run, 4)):
            threads = [name.read_text().strip() for name in Path(f"/proc/{pid}/task").glob("*/comm")]
            assert threads.count("gloo_tcp_loop") == 2
        trial.finish(run)
