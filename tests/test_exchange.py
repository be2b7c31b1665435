"""Groups of torch.distributed are used again in the next generation, but only if every member left them idle."""

import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import pytest
import torch
from torch import nn

from tests.trial import Trial, pids, settled
from unbroken.exact import grid
from unbroken.exact.arithmetic import Arithmetic, JobFile
from unbroken.exact.parts import Part, Trainable
from unbroken.exact.summation import Bucket
from unbroken.plan.wishes import Wishes
from unbroken.wire.settings import Cadence, Settings
from unbroken.wire.sockets import Keys, Network
from unbroken.worker.group import GroupFailed
from unbroken.worker.mail import Mail
from unbroken.worker.torch_exchange import Shelf, TorchExchange, make_exchange


class Holder:
    """A worker's mail and exchange, with a thread in place of its process."""

    def __init__(self, value: int, settings: Settings) -> None:
        self._settings, self._network = settings, Network(Keys("token", "run"), settings)
        self.value, self.mail, self.shelf = value, Mail(self._network, str(value), settings.deadline), Shelf()
        part = Part("0", {}, dict, [Trainable("w", nn.Parameter(torch.zeros(5)))], None)
        self.bucket = Bucket([part], 1, torch.device("cpu"), apart=True)
        self.bucket.slots[0].add(torch.full((5,), float(value)), 0, 0)  # For its peak.
        self.bucket.cells.fill_(value)
        self._stopped, self._receiver = threading.Event(), threading.Thread(target=self._receive)
        self._receiver.start()

    def open(self, holders: Sequence["Holder"]) -> int:
        """Returns the generation in which the groups were formed."""
        mail, addresses = self.mail, {holder.mail.me: holder.mail.address for holder in holders}
        arguments = (self.shelf, mail.generation, "0", list(addresses), self.bucket)
        self.exchange = make_exchange(self._settings, mail, *arguments)
        self.exchange.balance([holder.value for holder in holders])
        mail.connect(mail.generation, addresses, self.exchange.peers())
        self.exchange.open()
        self.shelf.clear()
        return self.exchange._groups.formed_in

    def stop(self) -> None:
        self.exchange.close()
        self.shelf.clear()
        self._stopped.set()
        self._receiver.join()
        self.mail.begin(-1)
        self._network.context.destroy()

    def _receive(self) -> None:
        while not self._stopped.is_set():
            time.sleep(0.02)
            self.mail.receive(0.0)


@pytest.fixture(params=["torch", "torch-grid"])
def holders(request: pytest.FixtureRequest) -> Iterator[list[Holder]]:
    job, wishes, here = JobFile("", (), Arithmetic()), Wishes(1, None, "auto"), "127.0.0.1"
    settings = Settings(job, "", 1, wishes, 0, 60.0, Cadence(), request.param, bind=here, advertise=here)
    holders = [Holder(value, settings) for value in (1, 10, 100)]
    yield holders
    for holder in holders:
        holder.stop()


def generation(number: int, holders: Sequence[Holder]) -> set[int]:
    """Opens, sums and checks the totals. Returns when the groups were formed."""
    for holder in holders:
        holder.mail.begin(number)
        holder.bucket.totals.zero_()
        if number > 1:
            holder.exchange.close()
    with ThreadPoolExecutor(len(holders)) as threads:
        formed = set(threads.map(lambda holder: holder.open(holders), holders))
        list(threads.map(lambda holder: list(holder.exchange.run(0)), holders))
    for holder in holders:
        assert holder.bucket.totals.tolist() == [sum(other.value for other in holders)] * 5
        assert holder.bucket.cells.tolist() == [holder.value] * 5
        assert holder.bucket.slots[0].peak == max(grid.peak_of(other.value) for other in holders)
    return formed


def test_groups_stay_while_their_members_do(holders: list[Holder]) -> None:
    assert generation(1, holders) == generation(2, holders) == generation(3, holders) == {1}
    assert generation(4, holders[1:]) == {4}
    assert generation(5, holders) == {5}


def test_buckets_with_the_same_members_share_a_group_in_whatever_order_they_start(holders: list[Holder]) -> None:
    generation(1, holders)

    def sum_both(holder: Holder) -> list[float]:
        part = Part("1", {}, dict, [Trainable("v", nn.Parameter(torch.zeros(2)))], None)
        bucket, mail = Bucket([part], 1, torch.device("cpu")), holder.mail
        bucket.cells.fill_(2 * holder.value)
        members = [other.mail.me for other in holders]
        second = make_exchange(holder._settings, mail, holder.shelf, 1, "1", members, bucket, [holder.exchange])
        second.open()
        assert not second._groups.each
        runs = [holder.exchange.run(1), second.run(1)][:: -1 if holder.value == 10 else 1]
        waiting = {next(run): run for run in runs}
        while waiting:
            run = waiting.pop(mail.wait(1, lambda: next(filter(mail.__contains__, waiting), None)))
            waiting.update(dict.fromkeys(islice(run, 1), run))
        return [*holder.bucket.totals.tolist(), *bucket.totals.tolist()]

    with ThreadPoolExecutor(len(holders)) as threads:
        assert list(threads.map(sum_both, holders)) == [[111] * 5 + [222] * 2] * 3


def test_one_member_that_was_inside_a_collective_makes_all_form_anew(holders: list[Holder]) -> None:
    generation(1, holders)
    runs = [holder.exchange.run(1) for holder in holders]
    for run in runs:
        next(run)  # All have said that they are here, and two go on to the barrier's way back.
    for run in runs[1:]:
        next(key for key in run if "out" in key)
    next(key for key in runs[0] if "summed" in key)
    assert generation(2, holders) == {2}


def test_a_group_that_does_not_form_fails_though_no_letter_comes(holders: list[Holder]) -> None:
    alone, members = holders[0], [holder.mail.me for holder in holders]
    generation(1, holders)
    with pytest.raises(GroupFailed, match="took more than"):
        TorchExchange(alone.mail, 1, "late", members, alone.bucket, 0.2, Shelf(), ())._form()


def test_a_weight_tied_across_stages_takes_no_group_of_its_own(tmp_path: Path) -> None:
    """Each group has one thread for its sockets, and all the links for activations share another."""
    with Trial(tmp_path, "--stages", 2, "--max-stages", 2, "--schedule", "1f1b", "--exchange", "torch") as trial:
        run = trial.run(4)
        for pid in pids(settled(run, 4)):
            threads = [name.read_text().strip() for name in Path(f"/proc/{pid}/task").glob("*/comm")]
            assert threads.count("gloo_tcp_loop") == 2
        trial.finish(run)
