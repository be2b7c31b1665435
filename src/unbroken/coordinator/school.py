"""Newcomers that catch up while the others train.

A pupil first builds its layers. At the next step's end its givers send it a copy of their state, and after each
later step the summed gradient, which it applies itself. The others wait only for the last of those.
"""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass

from unbroken.exact.facts import Cost, Facts
from unbroken.exact.verdict import Verdict
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout
from unbroken.wire import messages as m

_LOAD_SECONDS, _LOAD_BYTES_PER_SECOND = 0.1, 100e6
_FIRST_TURN = 2
"""A pupil may have had this generation's `Halt` and `Assign`."""
_LONGEST_LAG = 64
_TRIES = 2
"""After so many courses that a fault broke off, the others wait for a newcomer's state instead."""


@dataclass
class _Course:
    peer: m.Peer
    givers: dict[str, str]
    order: m.Learn
    lag: int
    """The steps that it may fall behind, for which its givers have the memory."""
    answered: bool = False
    first: int | None = None
    """The step whose state it was sent."""
    reached: int = -1


class School:
    def __init__(self, facts: Facts) -> None:
        self.courses: dict[str, _Course] = {}
        self._facts, self._costs = facts, Costs(facts)
        self._lessons: dict[int, tuple[m.Holding, Verdict, m.News]] = {}
        self._broken_off: Counter[str] = Counter()
        self._dropped: set[str] = set()
        """In this generation. Their turns and letters are out of step, so they cannot start another course in it."""

    def enrol(
        self,
        peer: m.Peer,
        layers: tuple[int, ...],
        layout: Layout,
        peers: Mapping[str, m.Peer],
        generation: int,
        activations: int = 0,
    ) -> m.Learn | None:
        """None if this newcomer cannot be taught in the background."""
        givers, lag = self._givers(peer, layers, layout, peers)
        if lag < 2 or peer.id in self._dropped or self._broken_off[peer.id] >= _TRIES:
            return None
        addresses = {giver: peers[giver].address for giver in sorted(set(givers.values()))}
        order = m.Learn(m.Turn(generation, _FIRST_TURN), layers, addresses, None, None, activations=activations)
        self.courses[peer.id] = _Course(peer, givers, order, lag)
        return order

    def hear(self, report: m.Report) -> m.Learn | None:
        """The order to send to a pupil, if any."""
        course = self.courses[report.peer.id]
        if report.turn != course.order.turn:
            return course.order
        if report.problem:
            self.drop(report.peer.id)
            return None
        if report.answer is not None and not course.answered:
            course.answered, course.reached = True, course.order.state.step if course.order.state else -1
        return self._next(course)

    def feed(self, step: int, fresh_too: bool) -> tuple[m.Pupil, ...]:
        """Those that are sent something once `step` is applied."""
        for course in self.courses.values():
            if course.first is None and course.answered and fresh_too:
                course.first = step
        return tuple(m.Pupil(c.peer.id, c.peer.address, c.givers, c.first == step) for c in self._fed())

    def agreed(self, state: m.Holding, verdict: Verdict, news: m.News) -> dict[str, m.Learn]:
        """The replicas agree on a step, so pupils can be told what their hashes must be."""
        oldest = min((course.reached for course in self._fed()), default=state.step)
        self._lessons[state.step] = (state, verdict, news)
        self._lessons = {step: lesson for step, lesson in self._lessons.items() if step > oldest}
        return {worker: order for worker, course in self.courses.items() if (order := self._next(course))}

    def worth_waiting_for(self, step: int) -> bool:
        """Whether all that are being fed have nearly reached `step`, or one has fallen as far behind as it may."""
        lags = [(step - max(course.reached, (course.first or 0) - 2), course.lag) for course in self._fed()]
        return bool(lags) and (all(lag <= 1 for lag, _ in lags) or any(lag > most for lag, most in lags))

    def fed(self) -> list[str]:
        """Those that cost their givers something. One that is still building does not."""
        return [course.peer.id for course in self._fed()]

    def building(self) -> set[str]:
        return {worker for worker, course in self.courses.items() if course.first is None and not course.answered}

    def quick_to_fill(self, seconds: float) -> set[str]:
        """Pupils that are ready for their state, and could be given it within this time."""
        ready = {w: c.order.layers for w, c in self.courses.items() if c.answered and c.first is None}
        sizes = {w: sum(self._facts.layers[index].cost.state for index in layers) for w, layers in ready.items()}
        return {w for w, size in sizes.items() if _LOAD_SECONDS + size / _LOAD_BYTES_PER_SECOND < seconds}

    def behind(self, step: int) -> bool:
        return any(course.reached < step for course in self._fed())

    def drop(self, worker: str) -> None:
        if self.courses.pop(worker, None):
            self._dropped.add(worker)
            self._broken_off[worker] += _TRIES

    def close(self, step: int) -> set[str]:
        """Ends every course with the generation. Returns the pupils that have reached `step`."""
        current = {worker for worker, course in self.courses.items() if course.reached == step}
        self._broken_off.update(course.peer.id for course in self._fed() if course.peer.id not in current)
        self.courses, self._lessons, self._dropped = {}, {}, set()
        return current

    def forget_all_but(self, workers: set[str]) -> None:
        self._broken_off = Counter({w: count for w, count in self._broken_off.items() if w in workers})

    def _fed(self) -> list[_Course]:
        return [course for course in self.courses.values() if course.first is not None]

    def _next(self, course: _Course) -> m.Learn | None:
        if course.first is None or not course.answered:
            return None
        if (lesson := self._lessons.get(max(course.reached + 1, course.first))) is None:
            return None
        (state, verdict, news), last = lesson, course.order
        own = m.Holding(state.step, {part: state.digests[part] for part in self._facts.parts(last.layers)})
        turn = m.Turn(last.turn.generation, last.turn.number + 1)
        course.order = m.Learn(turn, last.layers, {}, own, verdict if last.state else None, news)
        course.answered = False
        return course.order

    def _givers(
        self, pupil: m.Peer, layers: tuple[int, ...], layout: Layout, peers: Mapping[str, m.Peer]
    ) -> tuple[dict[str, str], int]:
        """The least busy holder of each part, and for how many updates they and the pupil all have room."""
        parts: dict[str, tuple[tuple[int, ...], Cost]] = {str(i): ((i,), self._facts.layers[i].cost) for i in layers}
        parts |= {tie.name: (tie.layers, tie.cost) for tie in self._facts.ties if set(tie.layers) & set(layers)}
        busy = Counter(giver for course in self.courses.values() for giver in set(course.givers.values()))
        givers, states, updates = {}, Counter[str](), Counter[str]()
        for part, (users, cost) in parts.items():
            giver = givers[part] = min(layout.holders(users), key=lambda holder: (states[holder], busy[holder]))
            states[giver] += cost.state
            updates[giver] += 1 + cost.gradient
        lags = [(self._room(peers[w], layout) // (1 + busy[w]) - states[w]) // updates[w] for w in states]
        # The updates that it has yet to apply wait in its memory.
        room = pupil.memory - int(self._costs.worker_memory((i, i + 1, 0) for i in layers)) - states.total()
        return givers, min(_LONGEST_LAG, room // updates.total(), *lags)

    def _room(self, giver: m.Peer, layout: Layout) -> int:
        stage = layout.stage_of(giver.id)
        room = self._costs.allowance(layout, stage, giver.memory, repairs=True).room
        update = sum(self._facts.layers[index].cost.gradient for index in layout.layers_of(stage))
        return room - min(room // 2, m.KEPT_UPDATES * update)  # Those that it may keep for an absent worker.
