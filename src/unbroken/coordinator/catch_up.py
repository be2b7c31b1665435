"""Brings a worker that is behind up to date from its peer replicas.

For each layer state, such a worker gets either a snapshot or the updates (summed gradients) that it has missed, like
InstallSnapshot and AppendEntries in Raft. Then it checks its hashes. One log of recent steps serves both occasions:

- During a quiesce, by `Assign.transfers`. A rejoining worker, which was away for a step or two, gets only updates.
  Its peer replicas keep their last few for as long as it is away. Any other worker gets snapshots.
- While the others train, by `Learn` commands. A learner builds its layers, and gets a snapshot in the middle of a step,
  since no pass changes the state. It then gets each update, and the last one as a rejoining worker does.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Set
from dataclasses import dataclass

from msgspec.structs import replace

from unbroken.comm import messages as m
from unbroken.numerics.step_result import StepResult
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout
from unbroken.preflight.profile import JobProfile

_SNAPSHOT_SECONDS, _SNAPSHOT_BYTES_PER_SECOND = 0.1, 100e6
_FIRST_SEQ = 2
"""The number of a learner's first command. It may have had this generation's `Quiesce` and `Assign`."""
_NO_STATE, _MAX_LAG = -2, 64
_MAX_ATTEMPTS = 2
"""After faults have interrupted this many attempts of a learner, it gets its snapshot during a quiesce instead."""
_FAN_OUT = 2
"""The number of peer replicas to which a worker passes on a layer state that came from a checkpoint."""


def up_to_date(hashes: m.StateHashes, state: m.StateHashes) -> frozenset[str]:
    """The names of the layer states in `hashes` that match `state`."""
    return frozenset(name for name, digests in hashes.digests.items() if state.digests.get(name) == digests)


@dataclass
class _LogEntry:
    """A recently decided step."""

    decision: m.Decision
    agreed: tuple[m.StateHashes, m.RecentHistory] | None = None
    """The state after the update, and the news at that time. Set once the replicas' hashes agree."""


@dataclass
class _Learner:
    """One learner's progress, like the entry that a Raft leader keeps for each follower."""

    peer: m.Peer
    senders: dict[str, str]
    """For each layer state, the peer replica that sends it."""
    command: m.Learn
    max_lag: int
    """How many steps the learner may fall behind, given its own and its senders' memory."""
    answered: bool = False
    snapshot_step: int | None = None
    reached: int = _NO_STATE
    """The last step whose state the learner has confirmed."""

    @property
    def entry(self) -> m.Learner:
        return m.Learner(self.peer.id, self.peer.address, self.senders)

    @property
    def is_built(self) -> bool:
        """Whether it has its layers, and no state yet."""
        return self.answered and self.snapshot_step is None

    @property
    def has_room_to_follow(self) -> bool:
        """Otherwise it only builds its layers in advance, and gets its snapshot during a quiesce."""
        return self.max_lag >= 2

    def lag(self, step: int) -> int:
        """How many updates it is behind `step`. A snapshot that it has yet to confirm counts as two."""
        return step - max(self.reached, (self.snapshot_step or 0) - 2)


class CatchUpTracker:
    """Tracks the recent steps and each learner's progress, and decides what a worker that is behind is sent."""

    def __init__(self, profile: JobProfile) -> None:
        self.learners: dict[str, _Learner] = {}
        self.last_resorts: Set[str] = set()
        """Workers with a thin link. They send only the layer states that no other worker has."""
        self._profile, self._costs = profile, Costs(profile)
        self._log: dict[int, _LogEntry] = {}
        self._interruptions: Counter[str] = Counter()
        self._dropped: set[str] = set()
        """Learners dropped in this generation. Their sequence numbers are used up, so they cannot start again in it."""

    # The log.

    def updates_to_keep(self, away: Iterable[m.StateHashes], step: int) -> tuple[str, ...]:
        """The layer states whose update in `step` a worker that is `away` may need. It may be one step further on."""
        recent = (hashes for hashes in away if 0 < step - hashes.step <= m.KEPT_UPDATES + 1)
        return tuple(sorted({name for hashes in recent for name in hashes.digests}))

    def decided(self, decision: m.Decision) -> None:
        step = decision.result.step
        self._log = {s: entry for s, entry in self._log.items() if s < step} | {step: _LogEntry(decision)}
        self._truncate()

    def agreed(self, state: m.StateHashes, history: m.RecentHistory) -> dict[str, m.Learn]:
        """The replicas agree on `state`, so learners can be told which hashes to expect. Returns their commands."""
        if entry := self._log.get(state.step):
            entry.agreed = state, history
        return {worker: command for worker, learner in self.learners.items() if (command := self._next(learner))}

    def _truncate(self) -> None:
        """Drops the steps that neither a rejoining worker nor a learner can need."""
        floor = min([max(self._log, default=0) - m.KEPT_UPDATES, *(learner.reached for learner in self._fed())])
        self._log = {step: entry for step, entry in self._log.items() if step > floor}

    # Catching up during a quiesce.

    def replayable(self, hashes: m.StateHashes, agreed_step: int) -> frozenset[str]:
        """The layer states in `hashes` that kept updates can bring to the end of the step that is being computed."""
        step = agreed_step + (agreed_step + 1 in self._log)
        if not 0 <= step - hashes.step < m.KEPT_UPDATES:
            return frozenset()
        missed = [self._log.get(s) for s in range(hashes.step + 1, step + 1)]
        return frozenset(name for name in hashes.digests if all(e and name in e.decision.log_updates for e in missed))

    def transfers(
        self, layout: Layout, state: m.StateHashes, reports: Mapping[str, m.Report], readers: int
    ) -> tuple[tuple[m.Transfer, ...], tuple[StepResult, ...]]:
        """Who sends what to whom, so that `layout` holds `state`. Also the results of the steps that are replayed."""
        holders: dict[str, list[str]] = defaultdict(list)
        for worker, report in reports.items():
            for name in up_to_date(report.state_hashes, state):
                holders[name].append(worker)
        # Only the first `readers` of a group read a layer state from the checkpoint. It reaches the rest by a tree.
        passed_on = [
            m.Transfer(name, dp_group[place // _FAN_OUT], receiver, forwarded=True)
            for name, dp_group in self._needs(layout)
            if name in state.digests and name not in holders
            for place, receiver in enumerate(dp_group[readers:])
        ]
        if not state.digests:  # Before step 1, only the builders of a tied weight's first layer know its value.
            holders.update({tie.name: list(layout.holders(tie.layers[:1])) for tie in self._profile.ties})
        keepers: dict[tuple[int, str], set[str]] = defaultdict(set)
        for worker, report in reports.items():
            for update in report.answer.logged_updates if isinstance(report.answer, m.Inventory) else ():
                keepers[update].add(worker)
        replays, found = Counter[str](), []

        def keepers_of(name: str, hashes: m.StateHashes) -> list[str]:
            missed = range(hashes.step + 1, state.step + 1)
            if name in hashes.digests and missed and all(step in self._log for step in missed):
                return sorted(set.intersection(*(keepers[step, name] for step in missed)))
            return []

        for snapshot in self._snapshots(layout, holders):
            name, hashes = snapshot.layer_state, reports[snapshot.receiver].state_hashes
            # A layer's `after_step` may read its tied weights, so it needs them as they were after each missed step.
            ties = [tie.name for tie in self._profile.ties if name in map(str, tie.layers)]
            senders = keepers_of(name, hashes) if all(keepers_of(tie, hashes) for tie in ties) else []
            if sender := min(senders, key=replays.__getitem__, default=None):
                replays[sender] += 1
            found.append(m.Transfer(name, sender, snapshot.receiver, state.step - hashes.step) if sender else snapshot)
        first = state.step + 1 - max((transfer.updates for transfer in found), default=0)
        return (*found, *passed_on), tuple(self._log[step].decision.result for step in range(first, state.step + 1))

    def _snapshots(self, layout: Layout, holders: Mapping[str, list[str]]) -> Iterator[m.Transfer]:
        """Spreads the sending over all holders. A layer state with no holder is read from the checkpoint, or built."""
        sent: Counter[str] = Counter()
        for name, dp_group in (*self._needs(layout), *self._needs_of_witnesses(layout)):
            having = set(holders.get(name, ()))
            for receiver in (worker for worker in dp_group if having and worker not in having):
                sender = min(holders[name], key=lambda w: (w in self.last_resorts, sent[w]))
                sent[sender] += 1
                yield m.Transfer(name, sender, receiver)

    def _needs(self, layout: Layout) -> list[tuple[str, tuple[str, ...]]]:
        groups = enumerate(layout.dp_groups)
        return [(name, group) for s, group in groups for name in self._profile.layer_states(layout.layers_of(s))]

    def _needs_of_witnesses(self, layout: Layout) -> Iterator[tuple[str, tuple[str, ...]]]:
        """A witness is in no tree, and reads a checkpoint itself. Two that witness each other would wait for ever."""
        for witness in dict.fromkeys(witness for _, witness in layout.witnesses):
            own = self._profile.layer_states(layout.layers_of(layout.stage_of(witness)))
            held = self._profile.layer_states(layout.layers_held_by(witness))
            yield from ((name, (witness,)) for name in held if name not in own)

    # Catching up as a learner.

    def add_learner(
        self, worker: str, future: Layout, layout: Layout, peers: Mapping[str, m.Peer], generation: int, step: int = 0
    ) -> m.Learn | None:
        """Starts a worker learning its place in `future`. Returns its first command, or None if it cannot learn."""
        peer, stage = peers[worker], future.stage_of(worker)
        layers, activations = future.layers_of(stage), self._costs.stage_activations(future, stage)
        senders, max_lag = self._choose_senders(peer, layers, layout, peers)
        if worker in self._dropped or self._interruptions[worker] >= _MAX_ATTEMPTS:
            return None
        addresses = {sender: peers[sender].address for sender in sorted(set(senders.values()))}
        seq = m.SequenceNumber(generation, _FIRST_SEQ)
        command = m.Learn(
            seq, layers, addresses, None, None, activations=activations, step=step, layout=replace(future, witnesses=())
        )
        self.learners[worker] = _Learner(peer, senders, command, max_lag)
        return command

    def hear(self, report: m.Report) -> m.Learn | None:
        """Takes a learner's report, and returns the command to send to it, if any."""
        learner = self.learners[report.peer.id]
        if report.seq != learner.command.seq:
            return learner.command
        if report.problem:
            self.drop(report.peer.id)
            return None
        if report.answer is not None and not learner.answered:
            state = learner.command.state
            learner.answered, learner.reached = True, state.step if state else _NO_STATE
        return self._next(learner)

    def start_snapshots(self, state: m.StateHashes, history: m.RecentHistory) -> list[tuple[m.Learner, m.Learn]]:
        """Returns the learners that have built their layers and are now to be sent `state`, with their commands."""
        built = [one for one in self.learners.values() if one.is_built and one.has_room_to_follow]
        for learner in built:
            learner.snapshot_step = state.step
        return [(learner.entry, self._advance(learner, state, None, history)) for learner in built]

    def to_update(self) -> tuple[m.Learner, ...]:
        """The learners that are sent each update."""
        return tuple(learner.entry for learner in self._fed())

    def lagging(self, step: int) -> set[str]:
        """The learners that are being fed, and are more than one update behind `step`."""
        return {learner.peer.id for learner in self._fed() if learner.lag(step) > 1}

    def is_out_of_room(self, step: int) -> bool:
        """Whether a learner has fallen as far behind `step` as memory allows."""
        return any(learner.lag(step) > learner.max_lag for learner in self._fed())

    def any_behind(self, step: int) -> bool:
        return any(learner.reached < step for learner in self._fed())

    def being_fed(self) -> list[str]:
        """The learners that are being sent state. One that is still building its layers costs its senders nothing."""
        return [learner.peer.id for learner in self._fed()]

    def last_updates(self, workers: Set[str], step: int) -> tuple[m.Transfer, ...] | None:
        """What these learners need to join after the step that follows `step`. None unless all have reached `step`."""
        if not all(worker in self.learners and self.learners[worker].reached == step for worker in workers):
            return None
        senders = ((worker, self.learners[worker].senders) for worker in sorted(workers))
        return tuple(m.Transfer(name, sender, worker, 1) for worker, own in senders for name, sender in own.items())

    def building(self) -> set[str]:
        return {w for w, learner in self.learners.items() if learner.snapshot_step is None and not learner.answered}

    def quick_snapshots(self, seconds: float) -> set[str]:
        """The learners that are ready for their snapshot, and could load it within `seconds`."""
        ready = {w: r.command.layers for w, r in self.learners.items() if r.is_built}
        sizes = {w: sum(self._profile.layers[index].cost.state for index in layers) for w, layers in ready.items()}
        return {w for w, size in sizes.items() if _SNAPSHOT_SECONDS + size / _SNAPSHOT_BYTES_PER_SECOND < seconds}

    def without_room(self) -> set[str]:
        """The learners that have built their layers, and can do no more while the others train."""
        return {worker for worker, one in self.learners.items() if one.is_built and not one.has_room_to_follow}

    def drop(self, worker: str) -> None:
        if self.learners.pop(worker, None):
            self._dropped.add(worker)
            self._interruptions[worker] += _MAX_ATTEMPTS

    def end_generation(self, step: int) -> set[str]:
        """Ends all learning. Returns the learners that have reached `step`."""
        current = {worker for worker, learner in self.learners.items() if learner.reached == step}
        self._interruptions.update(worker for worker in self.being_fed() if worker not in current)
        self.learners, self._dropped = {}, set()
        self._truncate()
        return current

    def forget_all_but(self, workers: Set[str]) -> None:
        self._interruptions = Counter({w: count for w, count in self._interruptions.items() if w in workers})

    def _fed(self) -> list[_Learner]:
        return [learner for learner in self.learners.values() if learner.snapshot_step is not None]

    def _next(self, learner: _Learner) -> m.Learn | None:
        """The command that takes a learner one update further, once it has its snapshot."""
        if learner.snapshot_step is None or not learner.answered:
            return None
        if not (entry := self._log.get(learner.reached + 1)) or not entry.agreed:
            return None
        state, history = entry.agreed
        return self._advance(learner, state, entry.decision.result, history)

    def _advance(
        self, learner: _Learner, state: m.StateHashes, result: StepResult | None, history: m.RecentHistory
    ) -> m.Learn:
        last = learner.command
        own = m.StateHashes(state.step, {name: state.digests[name] for name in self._profile.layer_states(last.layers)})
        seq = m.SequenceNumber(last.seq.generation, last.seq.number + 1)
        learner.command, learner.answered = m.Learn(seq, last.layers, {}, own, result, history), False
        return learner.command

    def _choose_senders(
        self, learner: m.Peer, layers: tuple[int, ...], layout: Layout, peers: Mapping[str, m.Peer]
    ) -> tuple[dict[str, str], int]:
        """The least busy holder of each layer state, and how many updates they and the learner have memory for."""
        needed = [(str(i), [i], self._profile.layers[i].cost) for i in layers]
        needed += [(tie.name, [*tie.layers], tie.cost) for tie in self._profile.ties if set(tie.layers) & set(layers)]
        busy = Counter(sender for other in self.learners.values() for sender in set(other.senders.values()))
        senders, snapshot_bytes, update_bytes = {}, Counter[str](), Counter[str]()
        for name, users, cost in needed:
            holders = layout.holders(users)
            sender = senders[name] = min(holders, key=lambda w: (w in self.last_resorts, snapshot_bytes[w], busy[w]))
            snapshot_bytes[sender] += cost.state
            update_bytes[sender] += 1 + cost.gradient
        free = {w: self._free_bytes(peers[w], layout) // (1 + busy[w]) - size for w, size in snapshot_bytes.items()}
        # The updates that the learner has yet to apply wait in its own memory, beside its totals of the same size.
        own = learner.memory - int(self._costs.worker_memory((i, i + 1, 0) for i in layers)) - snapshot_bytes.total()
        return senders, min(_MAX_LAG, own // update_bytes.total() - 1, *(free[w] // update_bytes[w] for w in free))

    def _free_bytes(self, sender: m.Peer, layout: Layout) -> int:
        stage = layout.stage_of(sender.id)
        memory = sender.memory - self._costs.witness_memory(layout, sender.id)
        free = self._costs.memory_budget(layout, stage, memory, repairs=True).free_bytes
        update = sum(self._profile.layers[index].cost.gradient for index in layout.layers_of(stage))
        return free - min(free // 2, m.KEPT_UPDATES * update)  # It may also keep updates for a rejoining worker.
