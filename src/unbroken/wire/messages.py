"""Everything that a coordinator, its workers and the hosts say to each other.

A worker's `Report` is its whole state, and the coordinator repeats its current order to anyone whose report
lags behind it. So a message may be lost, late or repeated at no cost but time.
"""

from typing import Literal, NamedTuple

import msgspec

from unbroken.events import Evaluated, Event, Stepped
from unbroken.exact.digests import Digests
from unbroken.exact.verdict import Losses, Tally, Verdict
from unbroken.plan.layout import Layout, Quotas, Routes
from unbroken.plan.schedule import Pass

KEPT_UPDATES = 2
"""For a worker that is away. Three would be as large as Adam's state."""
_SPAN = 10**6


def first_generation(term: int, coordinator: int) -> int:
    """Generations order by term, then by a number that the coordinator draws, then by a counter."""
    return (term * _SPAN + coordinator % _SPAN) * _SPAN


def term_of(generation: int) -> int:
    return generation // _SPAN**2


def reign_of(generation: int) -> int:
    """Equal for the generations of one coordinator."""
    return generation // _SPAN


def size_of(layout: Layout | None) -> int:
    return sum(map(len, layout.pools)) if layout else 0


class Turn(NamedTuple):
    """The place of an order. A generation is one `Halt`, one `Assign`, and any amount of `Work`."""

    generation: int
    number: int


class Stamp(NamedTuple):
    """A reading of a coordinator's clock. Reports send it back, since one may lie behind a cut and arrive as if new."""

    generation: int
    time: float


class _Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Decision(msgspec.Struct, frozen=True):
    """A step is committed: whoever holds the gradient summed in `attempt` applies it."""

    attempt: Turn
    verdict: Verdict
    seconds: float
    keep: tuple[str, ...] = ()
    """Parts whose summed gradient is to be kept, for a worker that is away."""
    evaluated: Evaluated | None = None
    """Of the state that the step began from."""


class News(msgspec.Struct, frozen=True):
    """What workers remember on behalf of the next coordinator."""

    steps: tuple[Stepped, ...] = ()
    """Reported, and perhaps not yet in the store. Like decisions, they travel without their examples."""
    recorded: int = 0
    """Every step up to this one is in the store's history."""
    saved: int = 0


class Holding(msgspec.Struct, frozen=True):
    step: int = 0
    digests: dict[str, Digests] = {}


class Halt(_Message, frozen=True):
    """Drop the step under way, unless it was decided, and say what you hold."""

    turn: Turn
    news: News
    decisions: tuple[Decision, ...]
    discard: tuple[str, ...]
    """Workers whose state is wrong."""
    departed: tuple[str, ...] = ()
    """Workers of the last layout that leave, or have left, in good order. The next coordinator must not miss them."""


class Transfer(msgspec.Struct, frozen=True, array_like=True):
    part: str
    giver: str
    taker: str
    updates: int = 0
    """If not 0, the taker has the part as it was so many steps ago, and is sent only those updates."""


class Repair(msgspec.Struct, frozen=True):
    """The first step of a layout takes up one that a fault interrupted."""

    keepers: tuple[str, ...]
    """Their passes stand, and their sums. The work of all others is done again."""
    seats: tuple[tuple[int, ...], ...]
    """For each span and micro-batch, the place in its pool of the worker that takes it in this one step."""
    done: tuple[bytes, ...]
    """For each span and micro-batch, how many of its passes stand: none, the forward, or both."""

    def routes(self, layout: Layout) -> Routes:
        return [
            [layout.pools[span.stage][s] for s in seats] for span, seats in zip(layout.spans, self.seats, strict=True)
        ]

    def is_done(self, one: Pass) -> bool:
        return self.done[one.span][one.micro_batch] > one.kind


class Suspects(msgspec.Struct, frozen=True):
    """Workers that the run goes round, and has not evicted yet. A successor must not forget them."""

    aside: tuple[str, ...] = ()
    """They fell silent, so their deadline is running."""
    absent: tuple[str, ...] = ()
    """They have not reported to this coordinator, and may only be slow to find it."""


class Assign(_Message, frozen=True):
    """Take your place in a layout, with the state after `step`."""

    turn: Turn
    news: News
    layout: Layout
    addresses: dict[str, str]
    step: int
    digests: dict[str, Digests]
    """Of that state. Empty before step 1, when each layer is simply built."""
    transfers: tuple[Transfer, ...]
    """What a worker neither holds nor is given comes from the save of `step`."""
    repair: Repair | None = None
    verdicts: tuple[Verdict, ...] = ()
    """Of the steps whose updates are transferred."""
    without_groups: bool = False
    """torch.distributed keeps failing, so gradients are summed over ZeroMQ whatever `--exchange` says."""
    suspects: Suspects = Suspects()


class Pupil(msgspec.Struct, frozen=True):
    """A newcomer that catches up while the others train."""

    id: str
    address: str
    givers: dict[str, str]
    """By part."""
    fresh: bool
    """It needs the whole state. From the next step on, the updates will do."""


class Work(_Message, frozen=True):
    """Each field that is set is a thing to do, in this order."""

    turn: Turn
    news: News
    decision: Decision | None = None
    save: bool = False
    spared: tuple[str, ...] = ()
    """They cannot write to the store, so their shares of this save go to their replicas."""
    pupils: tuple[Pupil, ...] = ()
    """They are sent what they need right after the update."""
    compute: bool = False
    regrid: bool = False
    """Compute the same step again, on new grids."""
    quotas: Quotas = ()
    """From this step on, in place of the layout's."""
    evaluate: bool = False
    """The state, on the held-out set, for the vote. With no step to compute, the vote has nothing else."""
    timed: bool = False
    """Whether the vote is to have the layers' times."""
    suspects: Suspects = Suspects()


class Learn(_Message, frozen=True):
    """To a pupil, which has turns of its own. The first has it build its layers, and each later one bring it to
    a step: by taking the whole state if there is no verdict, and otherwise by one update."""

    turn: Turn
    layers: tuple[int, ...]
    givers: dict[str, str]
    """Their addresses."""
    state: Holding | None
    verdict: Verdict | None
    news: News = News()
    """The run may come to go on from the pupils' state alone."""
    activations: int = 0
    """Bytes that its passes will need. The first order has it touch as many, while nobody waits for it."""


class Probe(_Message, frozen=True):
    """You are evicted. To be taken back, reach these peers at these addresses."""

    peers: dict[str, str]


class Permit(_Message, frozen=True):
    """The answer to `Writing.asks`. It is good for one request to the store."""

    turn: Turn
    number: int
    granted: bool
    """If not, that save was given up."""


class Ping(_Message, frozen=True):
    """Needs no answer. Sending it shows whether the connection is open."""

    crowd: int = 0
    """As `timings.heartbeat` takes it. A worker that has no layout yet cannot know."""
    stamp: Stamp | None = None


class Resend(_Message, frozen=True):
    """Say it all, and now. Your `Beat` is like a report that did not come this way, or the coordinator is new."""


class Dismiss(_Message, frozen=True):
    """Nothing that you hold is needed any more."""


Order = Halt | Assign | Work | Learn


class Peer(msgspec.Struct, frozen=True):
    id: str
    host: str
    pid: int
    address: str
    memory: int
    machine: str = ""
    """The same for hosts that share a kernel, as containers do. Letters between them are cheap."""


class Progress(msgspec.Struct, frozen=True):
    """A worker's passes in a step that it could take up again."""

    step: int
    generation: int
    cuts: tuple[int, ...]
    done: tuple[Pass, ...]


class Inventory(_Message, frozen=True):
    """The answer to `Halt`."""

    prepared: Turn | None
    """The attempt whose summed gradient it holds, and has not applied."""
    decision: Decision | None
    """The last that it applied."""
    news: News
    layout: Layout | None
    """None, too, if it stood under this very coordinator."""
    progress: Progress | None = None
    departed: tuple[str, ...] = ()
    kept: tuple[tuple[int, str], ...] = ()
    """The updates that it can give, by step and part."""
    suspects: Suspects = Suspects()
    as_of: Turn = Turn(0, 0)
    """Of the order that `layout` and `suspects` were last true for."""


class Vote(_Message, frozen=True):
    """Its gradients are summed, and its state is still what it last reported."""

    tally: Tally
    busy: float
    """Seconds that its quota of passes took, or would have taken without errands."""
    balance: int = 0
    """See `Attempt.balance`. Modulo 2**64."""
    held_out: Losses = {}
    layer_seconds: dict[int, float] = {}
    preempted: float = 0.0
    """Seconds for which it waited for a core. On a host with none to spare, that is what the network takes."""
    all_reduce: float = 0.0
    """Seconds from the end of its last pass until it had the summed gradients."""


class Done(_Message, frozen=True):
    """The answer to any other order."""


class Problem(msgspec.Struct, frozen=True):
    kind: Literal["corrupt", "broken", "group", "raised", "failed", "mismatch"]
    """Its state changed by itself and was dropped; a message was lost; Gloo failed; the user's code raised, and the
    work is to be retried; the job cannot go on; or a spot check got other bits."""
    message: str
    generation: int
    status: int = 1
    step: int = 0
    call: str = ""
    summary: str = ""
    """These three are for "raised": the step whose votes will show that a retry worked (after an update, the next
    step), the call with its inputs, and the exception in one line. For "mismatch", `step` is the latest that the
    worker has sampled."""


class SlowCall(msgspec.Struct, frozen=True):
    """A call whose measured time has raised its timeout above the deadline. Both are in seconds."""

    name: str
    seconds: float
    timeout: float


class Shard(msgspec.Struct, frozen=True):
    path: str
    size: int
    checksum: str
    tensors: dict[str, dict[str, str]]
    """By part, the hash of each tensor in the file."""


class Writing(msgspec.Struct, frozen=True):
    """A worker's share of the save that was ordered in `turn`."""

    turn: Turn
    shards: tuple[Shard, ...] | None = None
    """Set once all of them are durable."""
    trouble: str = ""
    silent: bool = False
    """The trouble is that the store has not answered for a deadline."""
    asks: int = 0
    """The number of the `Permit` that it waits for. It has just written to the store, and has no upload under way."""


class Report(_Message, frozen=True):
    peer: Peer
    serial: int
    turn: Turn
    """Of the last order that it took."""
    answer: Inventory | Vote | Done | None
    holding: Holding
    problem: Problem | None
    writing: Writing | None
    unheard: tuple[str, ...]
    """Peers that have gone quiet."""
    reached: tuple[str, ...]
    """Those of `Probe.peers` that answer."""
    stuck: str
    """The call that has overrun its timeout, if one has."""
    leaving: bool
    deaf: float = 0.0
    """Seconds since it last heard from the coordinator."""
    hears: tuple[str, ...] = ()
    """Peers that answer. Only a crowd's new coordinator is told, which has to judge those that have not found it."""
    stamp: Stamp | None = None
    """The last that it was sent."""
    slow_call: SlowCall | None = None


class Beat(_Message, frozen=True):
    """On the wire, this stands for a `Report` that has nothing new."""

    like: int
    """The serial of the last that was sent in full."""
    serial: int
    deaf: float
    stamp: Stamp | None = None


class Way(_Message, frozen=True):
    """From a host to its workers."""

    address: str
    """Of the coordinator, or of a relay."""
    generation: int
    """The coordinator's first."""


class SpotCheck(_Message, frozen=True):
    """From a worker to its host, and on to a checker, with a file of samples that are to be computed again."""

    id: int
    step: int
    trace_side_effects: bool = False
    """Instead of comparing results, find out whether later layers read what these layers write to shared state."""


class SpotCheckResult(_Message, frozen=True):
    id: int
    difference: str = ""
    """The first result that was not the worker's."""
    checked: bool = True
    error: str = ""
    """What the job raised, if that is why a sample was not checked."""
    setup_seconds: float = 0.0
    """What the checker has spent on loading the job and building layers."""
    side_effects: tuple[int, ...] = ()
    """Hashes of the kinds of write to shared state that are new to the checker."""
    certain: bool = False
    """The fault is the job's, and `difference` says what it is and what to do, in whole sentences."""


class Hurry(_Message, frozen=True):
    """From a worker to its host: training is about to wait for the spot checks."""


class Unchecked(_Message, frozen=True):
    """To a host, which warns the user that spot checks are being skipped."""

    reason: str


class Farewell(_Message, frozen=True):
    """A worker's last word on a connection. When that closes, the worker has not died."""

    worker: str
    generation: int
    """The first of the coordinator that it follows from now on."""


class Incident(msgspec.Struct, frozen=True):
    """A host saw a call into the user's code crash or overrun."""

    slot: str
    """The same for a worker and its restarts."""
    call: str
    generation: int
    deadlines: int
    """How many of its timeouts the call has lasted. 0 for a crash."""
    final: bool = False
    """The worker has crashed, and will not be restarted."""


class Watch(_Message, frozen=True):
    """A host's heartbeat."""

    host: str
    job: str
    """The flags that all hosts of a run must agree on."""
    steps: int
    workers: int
    seen: Turn
    """The last `Bulletin` that it took."""
    incidents: tuple[Incident, ...] = ()
    relay: str | None = None
    """The address of its relay. Empty if it has none yet, and None if it is not to have one."""
    ways: int = 0
    """The edition of `Directions` that it has."""


class Directions(msgspec.Struct, frozen=True):
    """The addresses through which the coordinator can be reached."""

    edition: int = 0
    coordinator: str = ""
    relays: tuple[str, ...] = ()


class Bulletin(_Message, frozen=True):
    """Events for a host. With none, it is the coordinator's heartbeat."""

    after: Turn
    """The coordinator's first generation, and how many events came before these."""
    events: tuple[Event, ...]
    catching_up: bool = False
    """These follow whatever the host saw last."""
    hosts: int = 0
    ways: Directions | None = None
    """If they are news to this host."""
    start_relay: bool = False


class Refusal(_Message, frozen=True):
    message: str


class Bundle(_Message, frozen=True):
    """From a relay: what has come in on each of its connections, and then which of them have closed."""

    letters: tuple[tuple[bytes, bytes], ...]
    closed: tuple[bytes, ...]
    sent: float | None = None
    """By the coordinator's clock, once a `Parcel` has told it."""


class Letter(msgspec.Struct, frozen=True, array_like=True):
    data: bytes
    turn: Turn | None
    """Set for an order whose answers are of use only together."""
    routes: tuple[bytes, ...]


class Parcel(_Message, frozen=True):
    """To a relay: what it is to send on."""

    letters: tuple[Letter, ...]
    hold: float
    """Seconds for which it may keep what is on its way up."""
    sent: float


ToCoordinator = Report | Beat | Farewell | Watch
ToWorker = Halt | Assign | Work | Learn | Probe | Permit | Ping | Resend | Dismiss
ToHost = Bulletin | Refusal | Resend
