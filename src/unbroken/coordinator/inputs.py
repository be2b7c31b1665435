"""Compares what the workers used for one step: their learning rates, their files, and the batches that they loaded.

A difference is tried once more, in case it was one bad read. Every worker then loads the disputed micro-batch, with
new memory zeroed, so that uninitialised padding no longer differs and a majority can show who is right.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any, Literal, NamedTuple

from unbroken.comm.messages import Disputed, Vote, host_of, slot_of
from unbroken.comm.parties import count_parties, party_among
from unbroken.data.pins import (
    add_pins,
    changed_keys,
    describe_change,
    describe_key,
    describe_other_held_out,
    is_of_an_example,
    is_written,
    new_pins,
    pack_pins,
)
from unbroken.events import Pins
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.step_result import data_hash

_SAME_JOB = "Give every host the same job files and the same --set."
_DROP_IT = (
    "If a batch has a rank, a folder, a time or a cache in it, drop that in `collate`. An object can also leave such "
    "an attribute out of its __getstate__."
)
_SAME_DATA = f"Give every host the same copy of the data set. {_DROP_IT}"
_MAX_DISPUTES = 2
"""For one step. Data that differs somewhere else in each attempt is not one host's bad copy."""

Subject = tuple[Literal["rates", "batch", "held-out", "file"], int | str]
"""What differs, with the number of the micro-batch or the key of the pin."""


class Difference(NamedTuple):
    subject: Subject
    message: str
    values: list[tuple[str, str]]
    """Each worker with what it had. As text, so that NaN equals NaN."""
    wrong_hosts: frozenset[str] = frozenset()
    """Those that differ from a pin, which needs no majority."""


class Disputes:
    """Remembers what has differed in the step that the run is at, and since when each host has trained."""

    def __init__(self) -> None:
        self._step, self._subjects = 0, dict[Subject, Difference]()
        self._first_steps: dict[str, int] = {}

    def laid_out(self, workers: Iterable[str], step: int) -> None:
        step = max([step, *self._first_steps.values()])  # A restore must not make a newcomer the earliest.
        for worker in workers:
            self._first_steps.setdefault(host_of(worker), step)

    def of(self, step: int) -> Disputed | None:
        if step != self._step:
            return None
        of_kind: dict[str, list[Any]] = defaultdict(list)
        for kind, which in self._subjects:
            of_kind[kind].append(which)
        return Disputed(tuple(of_kind["batch"]), tuple(of_kind["held-out"]), tuple(of_kind["file"]))

    def open(self, step: int, difference: Difference) -> bool:
        """Returns whether the difference is new, and so gets another attempt."""
        self._step, self._subjects = step, self._subjects if step == self._step else {}
        is_new = difference.subject not in self._subjects and len(self._subjects) < _MAX_DISPUTES
        if is_new or difference.subject in self._subjects:
            self._subjects[difference.subject] = difference
        return is_new

    def settle(self, step: int) -> None:
        """The workers agree on `step`. What they had before must not count if a restore brings it round again."""
        if step == self._step:
            self._subjects = {subject: found._replace(values=[]) for subject, found in self._subjects.items()}

    def unsettled(self, step: int, votes: Mapping[str, Vote]) -> Difference | None:
        """A difference that is gone only because one party is left, which still has what no other had."""
        if step != self._step:
            return None
        for subject, difference in self._subjects.items():
            party = party_among([worker for worker, _ in difference.values])
            if difference.wrong_hosts or party is slot_of or len(left := {*map(party, votes)}) > 1:
                continue
            own = {value for worker, value in difference.values if party(worker) in left}
            others = {value for worker, value in difference.values if party(worker) not in left}
            now = {value for _, value in _loads(votes).get(subject, ())} or own
            if own and others and now == own and own.isdisjoint(others):
                return difference
        return None

    def outvoted(self, difference: Difference) -> set[str]:
        """The hosts that differ from most parties. Newcomers may share a stale copy, and outvote no earlier host."""
        if difference.wrong_hosts:
            return set(difference.wrong_hosts)
        seen: dict[str, set[str]] = defaultdict(set)
        for worker, value in difference.values:
            seen[host_of(worker)].add(value)
        common, count = Counter(map(frozenset, seen.values())).most_common(1)[0]
        if difference.subject not in self._subjects or len(common) > 1 or 2 * count <= len(seen):
            return set()
        odd = {host for host, values in seen.items() if values != common}
        voters = [worker for worker, _ in difference.values]
        if 2 * count_parties([w for w in voters if host_of(w) not in odd], among=voters) <= count_parties(voters):
            return set()
        since = min(self._first_steps[host] for host in seen.keys() - odd)
        return odd if all(self._first_steps[host] >= since for host in odd) else set()


def file_difference(step: int, votes: Mapping[str, Vote], pinned: Pins) -> Difference | None:
    """A file or an example that differs from its pin, or a file that differs between the first workers to use it.

    If an example without a pin differs, its batch shows that.
    """
    reports = {worker: vote.data for worker, vote in votes.items() if vote.data.pins}
    first: Pins = {}
    for used in reports.values():
        add_pins(first, {key: pin for key, pin in used.pins.items() if not is_of_an_example(key)})
    keys = {key for used in reports.values() for known in (pinned, first) for key in changed_keys(known, used.pins)}
    keys |= {used.changed for used in reports.values() if used.changed}
    keys = {key for key in keys if not is_written(key, pinned, first)}
    if not keys:
        return None
    key = min(keys, key=lambda key: (is_of_an_example(key), key))  # A file's name tells the user more.
    found = {worker: used.pins[key].contents for worker, used in reports.items() if key in used.pins}
    values = [(worker, repr(contents)) for worker, contents in found.items()]
    wrong = [worker for worker in found if changed_keys(pinned, {key: reports[worker].pins[key]})]
    if wrong := sorted(wrong or [worker for worker in found if reports[worker].changed == key]):
        message = f"At step {step}, on worker {wrong[0]}, {describe_change(key)}."
        return Difference(("file", key), message, values, frozenset(map(host_of, wrong)))
    message = f"At step {step}, workers {_two_that_differ(values)} have different contents in {describe_key(key)}."
    return Difference(("file", key), f"{message} Give every host the same copy of the data set.", values)


def added_pins(votes: Mapping[str, Vote], pinned: Pins) -> bytes:
    """For `Decision.packed_pins`."""
    return pack_pins(new_pins(pinned, [vote.data.pins for vote in votes.values()]))


def input_difference(step: int, votes: Mapping[str, Vote], order: DataOrder) -> Difference | None:
    """Of all the differences, the one that most workers have a value for."""
    if _all_agree(votes.values()):
        return None
    return max(_differences(step, votes, order), key=lambda difference: len(difference.values), default=None)


def held_out_hash(votes: Mapping[str, Vote]) -> int:
    """0 if the votes have no evaluation."""
    return data_hash({number: hashed for vote in votes.values() for number, hashed in vote.held_out_batches}.values())


def held_out_difference(step: int, votes: Mapping[str, Vote], expected: int) -> Difference | None:
    """Each evaluation reads the whole held-out set. So even a host that trains alone shows if its copy is another."""
    if not expected or (found := held_out_hash(votes)) in (expected, 0):
        return None
    message = f"{describe_other_held_out(step - 1)} {_DROP_IT}"
    return Difference(("held-out", 0), message, [(worker, repr(found)) for worker in votes])


def describe_unhashed_rates(step: int) -> str:
    return (
        f"The job's schedule is too long, or too slow, to be computed ahead as far as step {step}. Until a host "
        "starts and computes more, a resume compares only samples of the learning rates."
    )


def _all_agree(votes: Collection[Vote]) -> bool:
    """A quick way to find that there are no `_differences`, since every worker waits for the answer."""
    if len({repr(vote.stats.rate) for vote in votes}) > 1 or len({vote.stats.rates for vote in votes} - {0}) > 1:
        return False
    batches = {loaded for vote in votes for loaded in vote.stats.batches}
    held_out = {loaded for vote in votes for loaded in vote.held_out_batches}
    return len(dict(batches)) == len(batches) and len(dict(held_out)) == len(held_out)


def _differences(step: int, votes: Mapping[str, Vote], order: DataOrder) -> Iterator[Difference]:
    if pair := _two_that_differ(values := [(worker, repr(vote.stats.rate)) for worker, vote in votes.items()]):
        message = f"At step {step}, workers {pair} got different values from learning_rate. {_SAME_JOB}"
        yield Difference(("rates", 0), message, values)
    if pair := _two_that_differ(
        values := [(w, repr(vote.stats.rates)) for w, vote in votes.items() if vote.stats.rates]
    ):
        message = f"Up to step {step}, workers {pair} have different schedules for the learning rate. {_SAME_JOB}"
        yield Difference(("rates", 0), message, values)
    for (kind, micro_batch), values in _loads(votes).items():
        if pair := _two_that_differ(values):
            when, what = f"After step {step - 1}", f"micro-batch {micro_batch} of the held-out set"
            if kind == "batch":
                examples = [order.example(position) for position in order.positions(step, int(micro_batch))]
                when, what = f"At step {step}", f"the examples {examples}"
            message = f"{when}, workers {pair} loaded different data for {what}. {_SAME_DATA}"
            yield Difference((kind, micro_batch), message, values)


def _loads(votes: Mapping[str, Vote]) -> dict[Subject, list[tuple[str, str]]]:
    loads: dict[Subject, list[tuple[str, str]]] = defaultdict(list)
    for worker, vote in votes.items():
        for micro_batch, hashed in vote.stats.batches:
            loads["batch", micro_batch].append((worker, repr(hashed)))
        for micro_batch, hashed in vote.held_out_batches:
            loads["held-out", micro_batch].append((worker, repr(hashed)))
    return loads


def _two_that_differ(values: Iterable[tuple[str, str]]) -> str:
    workers = {value: worker for worker, value in values}
    return " and ".join(sorted(workers.values())[:2]) if len(workers) > 1 else ""
