"""The control messages between the coordinator, the workers and the hosts' agents. They carry no tensors.

The coordinator sends a command, and every worker answers it in its next `Report`:

    Quiesce -> Inventory    stop, and say which state you hold
    Assign  -> Done         take your place in this layout
    Work    -> Vote         apply the last step, and compute the next; repeated until the next Quiesce

One such sequence is a generation. A report is the worker's whole state, and the coordinator repeats its command to any
worker whose report lags behind. So a message that is lost, late or duplicated costs only time.
"""

import zlib
from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec

from unbroken.data.pins import DataUsed
from unbroken.events import Evaluated, Event, Evicted, Failed, LoneSteps, Stepped
from unbroken.numerics.digests import Digests, model_hash, whole_hash
from unbroken.numerics.metrics import MetricSums
from unbroken.numerics.step_result import Losses, StepResult, StepStats
from unbroken.numerics.tally import Tally
from unbroken.plan.layout import Layout, Quotas, Routes
from unbroken.plan.schedule import Pass, PassKind

KEPT_UPDATES = 2
"""How many steps' updates are kept for a suspected worker. Three would be as large as Adam's state."""
_RADIX = GENERATIONS = 10**6
"""How many generations one coordinator has room for."""
_FIRST_TERMS, _TERMS = 10**6, 20_000
"""How many terms timeline 0 has room for, and how many each later one. See checkpoint/ledger/state.py."""
LAST_TIMELINE = 400
"""Generations must fit in 63 bits."""


def first_generation(term: int, coordinator: int) -> int:
    """A generation has three digits in base `_RADIX`: the term, a random id of the coordinator, and a counter."""
    return (term * _RADIX + coordinator % _RADIX) * _RADIX


def last_generation(generation: int) -> int:
    """The last that the same coordinator could have."""
    return (coordinator_of(generation) + 1) * _RADIX - 1


def term_of(generation: int) -> int:
    return generation // _RADIX**2


def first_term(timeline: int) -> int:
    return _FIRST_TERMS + (timeline - 1) * _TERMS if timeline else 0


def timeline_of(generation: int) -> int:
    """How often the run had gone back with --from-save by this generation."""
    return max((term_of(generation) - _FIRST_TERMS) // _TERMS + 1, 0)


def coordinator_of(generation: int) -> int:
    """A number that is the same for all generations of one coordinator, and greater for a later coordinator."""
    return generation // _RADIX


def machine_of(worker: str) -> str:
    """A worker's id is MACHINE-AGENT-SLOT-RESTARTS, where AGENT is random and SLOT numbers the agent's workers."""
    return worker.rsplit("-", 3)[0]


def host_of(worker: str) -> str:
    """Identifies the worker's agent, so it differs for each `run` or `join` on one machine."""
    return worker.rsplit("-", 2)[0]


def slot_number(worker: str) -> int:
    """Counts a host's workers from 0. A restart keeps its number."""
    return int(worker.split("-")[-2])


def slot_of(worker: str) -> str:
    """Identifies a worker together with its restarts."""
    return worker.rsplit("-", 1)[0]


def size_of(layout: Layout | None) -> int:
    return sum(map(len, layout.dp_groups)) if layout else 0


class SequenceNumber(NamedTuple):
    """Identifies and orders commands. `number` is 0 for a generation's `Quiesce`, and 1 for its `Assign`."""

    generation: int
    number: int


class Stamp(NamedTuple):
    """A coordinator's time. Reports echo it, which exposes a report that a network partition has delayed."""

    generation: int
    time: float


class Rank(NamedTuple):
    """Of one side of a cut. Only a side of a strictly higher rank replaces a live coordinator."""

    trains: bool = False
    """False if it is paused, or needs a store that fails in order to go on."""
    saves: bool = False
    """Whether it reaches the store."""
    workers: int = 0
    seniority: int = -(1 << 62)
    """Minus the earliest term to which the side traces its workers. It decides a tie against a newcomer."""


class _Message(msgspec.Struct, frozen=True, tag=True):
    pass


class LayoutChange(msgspec.Struct, frozen=True):
    """A change of layout that has yet to prove faster: see coordinator/balancer/layout_trial.py."""

    previous: Layout
    """In a message its workers have no names, and no quotas."""
    utilization: float
    """Of the previous layout."""
    promise: float
    """The fraction of a step that the change was predicted to save."""


class ThinLink(msgspec.Struct, frozen=True, array_like=True):
    """A host's link that is far thinner than the others': see coordinator/balancer/thin_links.py."""

    name: str
    rate: float
    """Bytes a second, in its slower direction."""
    speed: float
    """That rate as a share of what other hosts got in the same test."""


class MeasuredCosts(msgspec.Struct, frozen=True, array_like=True):
    """What the steps have shown about the job and the network: see coordinator/balancer/calibration.py."""

    layer_seconds: tuple[float, ...]
    link: float
    """Bytes a second."""
    thin_links: tuple[ThinLink, ...] = ()


class Decision(msgspec.Struct, frozen=True, omit_defaults=True):
    """The commit of a step. Every worker that voted on the command `voted_seq` applies its gradients."""

    voted_seq: SequenceNumber
    result: StepResult
    seconds: float
    log_updates: tuple[str, ...] = ()
    """The layer states whose update is to be logged, in case a suspected worker rejoins."""
    evaluated: Evaluated | None = None
    """The evaluation of the state that the step began from."""
    held_out: int = 0
    """For `Stepped.held_out`."""
    packed_pins: bytes = b""
    """For `Stepped.packed_pins`."""
    alone: tuple[LoneSteps, ...] = ()
    """For `Stepped.alone`."""
    tally: Tally = Tally()
    """A worker applies `result` only if it follows from this."""
    on_trial: LayoutChange | None = None
    costs: MeasuredCosts | None = None
    """This and `on_trial` are for the next coordinator."""

    def event(self, digests: dict[str, Digests], time: float) -> Stepped:
        """The step's event, without its examples. `digests` are of the whole state after the update."""
        result = self.result
        figures = result.loss, result.grad_norm, result.count, model_hash(digests), self.seconds
        inputs = result.data, result.rates, self.held_out, result.rates_from, whole_hash(digests)
        rest = self.packed_pins, self.alone, result.metrics, result.skipped
        return Stepped(time, result.step, *figures, None, self.evaluated, *inputs, *rest)


class KeepEvery(NamedTuple):
    """The run's `--keep-every`, as some coordinator has read it in the ledger. The higher version counts."""

    version: int = 0
    steps: int = 0


class RecentHistory(msgspec.Struct, frozen=True):
    """The latest part of the run's history. Workers remember it, so that a failover loses none of it."""

    steps: tuple[Stepped, ...] = ()
    """Some reported steps that may not be in the store yet, without examples: see unrecorded_steps.py."""
    recorded: int = 0
    """Every step up to this one is in the store's history."""
    saved: int = 0
    """The step of the newest committed checkpoint."""
    keep_every: KeepEvery = KeepEvery()
    """A new coordinator trains on before it has read the ledger."""


class StateHashes(msgspec.Struct, frozen=True):
    """The hashes of some layer states, by name, as they are after `step`."""

    step: int = 0
    digests: dict[str, Digests] = {}


class Finding(_Message, frozen=True):
    """A failed spot check. Whoever learns of one passes it on, until it is in the store."""

    message: str
    step: int
    """The sample's."""
    due: int
    """The step by which the answer was due. However late it came, the steps in doubt are counted back from this."""
    culprit: str = ""
    """The machine that computes wrongly, if the others' results single it out. Otherwise the job may be at fault."""
    suspect: str = ""
    """The one machine that a finding without a `culprit` is about, if it is left to the user to go back."""
    machines: tuple[str, ...] = ()
    """Those whose results differed, each once. Empty if that is not known."""


def machines_of(workers: Iterable[str]) -> tuple[str, ...]:
    return tuple(sorted(set(map(machine_of, workers))))


def most_serious(*findings: Finding | None) -> Finding | None:
    """The finding whose doubt reaches furthest back. Of two about one check, that is the one with a culprit."""
    return min(filter(None, findings), key=lambda finding: (finding.due, not finding.culprit), default=None)


class OpenChecks(msgspec.Struct, frozen=True, array_like=True):
    """A host may still answer spot checks that were due at `step` or later. `since` is a Unix time."""

    host: str
    step: int
    since: float


Scope = tuple[int, str]
"""Workers that may share a fault: those of a machine, those of one `run` or `join` on it, or one and its restarts."""
MACHINE, HOST, SLOT = range(3)
FaultKind = Literal[
    "raised", "hung", "crashed", "corrupt", "wrong", "unread", "unwritten", "cut", "lost", "nan", "refused"
]
ResultKind = Literal["update", "sum"]
OPEN, CLOSED, CLEARED = range(3)
"""A fault is closed once the run has got past it, and cleared if its worker turns out to have been right."""


class DisputedResult(msgspec.Struct, frozen=True, array_like=True):
    """A worker's side of a dispute: the hash or the gradient's norm that it got for one layer state in one step."""

    step: int
    of: ResultKind
    name: str
    value: str


class Fault(msgspec.Struct, frozen=True, array_like=True):
    """An entry in the record of blame. The kinds:

    raised, hung, crashed   in `call`
    corrupt                 its state changed between two updates; with no `worker`, some result was inconsistent
    wrong                   its update or its sum differed from a peer replica's
    unread, unwritten       it held up a restore or a checkpoint, for lack of the store
    cut                     it and the worker named in `call` could not reach each other
    lost                    a message to or from it was lost, malformed or changed on its way
    nan                     it was the first to get a number that is not finite, in the layer whose index is `call`
    refused                 with no `worker`: a decision did not follow from the votes
    """

    worker: str
    kind: FaultKind
    step: int
    """The step whose votes will show that a retry worked."""
    generation: int
    call: str = ""
    summary: str = ""
    claim: DisputedResult | None = None
    time: float = 0.0
    status: int = OPEN
    beside: tuple[str, ...] = ()
    """With a `claim`, some hosts that were running on the worker's machine. None of them is its host, restarted."""
    results: tuple[tuple[str, str, str], ...] = ()
    """With an attempt's first `claim`, what was computed in that attempt: each a worker, a layer state and a value."""


class Bar(msgspec.Struct, frozen=True, array_like=True):
    """At `step`, the workers of `scope` were left out for `seconds`, because such faults kept recurring on them."""

    scope: Scope
    kind: FaultKind
    step: int
    since: float
    seconds: float
    beside: tuple[str, ...] = ()
    """For wrong results of a host or a slot: the hosts of its machine that are known to be others, as in `Fault`."""


class BlameRecord(msgspec.Struct, frozen=True):
    """See coordinator/blame.py. Its times are in seconds since `epoch`, which is a Unix time."""

    faults: tuple[Fault, ...] = ()
    bars: tuple[Bar, ...] = ()
    epoch: float = 0.0
    complete: bool = False
    """Whether its coordinator had read the ledger."""


class Quiesce(_Message, frozen=True, omit_defaults=True):
    """Starts a generation. Workers apply the current step if it is among `decisions`, stop, and send an `Inventory`."""

    seq: SequenceNumber
    history: RecentHistory
    decisions: tuple[Decision, ...]
    discard: tuple[str, ...]
    """Workers whose state is known to be wrong, and who must drop it."""
    departed: tuple[str, ...] = ()
    """Workers of the last layout that are leaving or have left cleanly. The next coordinator must not wait for them."""
    finding: Finding | None = None
    """Ends the run. Each worker passes it to its host, and to any later coordinator."""
    writers: dict[str, tuple[str, ...]] = {}
    """Starts a checkpoint that needs no layout. By layer state, who shares its writing."""
    blame: BlameRecord = BlameRecord()
    undo: int = 0
    """If not 0, a worker that has made this step's update goes back to its copy of the state before."""
    regains: bool = False
    """With `undo`, for a stop: a worker also loads that state if it has it as `Inventory.ahead`."""
    forecast: "Assign | None" = None
    """A promise that the next command is this `Assign`, but with the hashes, or else another `Quiesce`.

    It only adds newcomers. So a worker that applies the decision may take its place and compute on, without waiting.
    """


class Transfer(msgspec.Struct, frozen=True, array_like=True):
    """One worker is to send another a layer state."""

    layer_state: str
    sender: str
    receiver: str
    updates: int = 0
    """If not 0, the receiver's copy is this many steps old, and it is sent those updates instead of a snapshot."""
    forwarded: bool = False
    """Whether the sender has yet to get the layer state itself, since it comes from the checkpoint."""


class Repair(msgspec.Struct, frozen=True):
    """How a new layout's first step resumes the step that a fault interrupted."""

    resuming: tuple[str, ...]
    """The workers that keep their finished passes and gradient sums. The passes of all others are computed again."""
    ranks: tuple[tuple[int, ...], ...]
    """By model chunk and micro-batch: the data-parallel rank of the worker that computes it in this one step."""
    done: tuple[bytes, ...]
    """By model chunk and micro-batch: how many passes are finished. 1 is the forward pass, and 2 is both."""

    def routes(self, layout: Layout) -> Routes:
        return [
            [layout.dp_groups[chunk.stage][s] for s in ranks]
            for chunk, ranks in zip(layout.chunks, self.ranks, strict=True)
        ]

    def is_done(self, pass_: Pass) -> bool:
        passes_done = self.done[pass_.chunk][pass_.micro_batch]
        return passes_done >= (1 if pass_.kind == PassKind.FORWARD else 2) and pass_.kind != PassKind.WEIGHTS


class Assign(_Message, frozen=True):
    """Tells each worker to take its place in a layout, with the state after `step`."""

    seq: SequenceNumber
    history: RecentHistory
    layout: Layout
    addresses: dict[str, str]
    step: int
    digests: dict[str, Digests]
    """The hashes of that state. Empty before step 1, when each layer is simply built."""
    transfers: tuple[Transfer, ...]
    """A layer state that a worker neither holds nor is sent comes from the checkpoint of `step`."""
    repair: Repair | None = None
    results: tuple[StepResult, ...] = ()
    """The results of the steps whose updates are among the transfers."""
    force_zeromq: bool = False
    """Use the ZeroMQ backend whatever `--exchange` says, because torch.distributed keeps failing."""
    open_checks: tuple[OpenChecks, ...] = ()
    blame: BlameRecord = BlameRecord()
    checks_all: bool = False
    """Whether another machine must repeat every pass before the vote."""
    crowding: int = 0
    """The most workers on one machine that have no state yet."""
    head_start: bool = False
    """A promise that the next `Work` asks only for the next step. A worker may begin that as soon as it has loaded."""
    absent: dict[str, int] = {}
    """Silent workers that the layout leaves out, and whose eviction is yet to be reported.

    Each has the generation as of which it is known to exist, or 0 if it has reported to this coordinator.
    """
    sites: dict[str, str] = {}
    """The `--site` of each worker that has one."""
    emptied: tuple[str, ...] = ()
    """The workers of the last layout that have dropped their state. Their calls of `after_update` do not count."""
    third_parties: dict[str, str] = {}
    """The addresses of workers on machines that the layout lacks. They decide a spot check between two that it has."""


class Learner(msgspec.Struct, frozen=True):
    """A new worker that catches up while the others train."""

    id: str
    address: str
    senders: dict[str, str]
    """For each layer state, the worker that sends it."""


class Feed(_Message, frozen=True):
    """Has the senders give a learner its snapshot during the step. If it is lost, the next `Work` implies it."""

    generation: int
    learner: Learner


class Disputed(msgspec.Struct, frozen=True):
    """The micro-batches that differed between workers in an earlier attempt at this step. All workers load them."""

    batches: tuple[int, ...] = ()
    held_out: tuple[int, ...] = ()
    files: tuple[str, ...] = ()
    """The keys of the pins that differed. All workers hash their copies."""


class Work(_Message, frozen=True, omit_defaults=True):
    """The command of normal training: apply `decision`, start a checkpoint, send to `learners`, and compute a step."""

    seq: SequenceNumber
    history: RecentHistory
    decision: Decision | None = None
    checkpoint: bool = False
    copy_first: bool = False
    """Copy the shards and check the state before computing on, since an earlier attempt's shards were wrong."""
    cannot_write: tuple[str, ...] = ()
    """Workers that cannot write to the store. Their peer replicas write their shards of this checkpoint."""
    learners: tuple[Learner, ...] = ()
    """They are sent the decision's update."""
    compute: bool = False
    rescale: bool = False
    """Compute the same step again with new fixed-point scales, because a gradient did not fit its scale."""
    keeps_passes: bool = False
    """With `rescale`: only the all-reduce is repeated, since all votes had spare sums."""
    confirm: tuple[int, ...] = ()
    """Micro-batches whose passes another machine must repeat before the vote, since the step is to be skipped."""
    quotas: Quotas = ()
    """If set, these replace the layout's numbers of micro-batches per worker, from this step on."""
    speeds: tuple[int, ...] = ()
    """Of the layout's workers, in percent of the median. Each worker keeps its own for the next coordinator."""
    evaluate: bool = False
    """Evaluate the state on the held-out set. Without `compute`, the vote has only that result."""
    disputed: Disputed | None = None
    blame: BlameRecord | None = None
    """Set if it has changed."""


class Learn(_Message, frozen=True):
    """A command to a learner, which has sequence numbers of its own.

    The first has no `state`, and has the learner build its layers. Each later one brings it to `state`: by a snapshot
    if there is no `result`, and otherwise by that step's update.
    """

    seq: SequenceNumber
    layers: tuple[int, ...]
    senders: dict[str, str]
    """The addresses of the workers that send it state."""
    state: StateHashes | None
    result: StepResult | None
    history: RecentHistory = RecentHistory()
    """Learners need this too, since they may end up as the only workers with the state."""
    activations: int = 0
    """Bytes of memory that its passes will need. It touches that much in advance, while nobody waits for it."""
    step: int = 0
    """In the first command, the run's step. The learner takes its trial schedulers that far, also in advance."""
    layout: Layout | None = None
    """In the first command, the layout that it is likely to join. It makes its gradient buckets for that in advance."""


class Backfill(_Message, frozen=True, omit_defaults=True):
    """Gives a worker older unrecorded steps, or asks for the piece of them that ends with the step `wanted`."""

    history: RecentHistory = RecentHistory()
    wanted: int = 0


class Agreed(_Message, frozen=True):
    """The replicas' hashes match after the update that the command `seq` carried. The next command implies this too."""

    seq: SequenceNumber


class Probe(_Message, frozen=True):
    """To an evicted worker. It is admitted again once it can reach these peers, which are given with addresses."""

    peers: dict[str, str]


class SpeedTest(_Message, frozen=True):
    """Send filler to these peers, and report how long that took. Each has an address, and a size in bytes."""

    seq: SequenceNumber
    """Counts the coordinator's rounds of tests."""
    peers: dict[str, tuple[str, int]]


class Flow(msgspec.Struct, frozen=True, array_like=True):
    """The bytes that have arrived over a connection, and for how long the network has had some under way."""

    sent: int
    seconds: float


class SpeedTestResult(msgspec.Struct, frozen=True, array_like=True):
    seq: SequenceNumber
    flows: dict[str, Flow]
    """By peer."""


ShardId = tuple[str, int]
"""The name of a group of layer states, and the index of a shard among that group's."""


class Holding(NamedTuple):
    """The shards of a group of layer states that a worker holds. A group is named after its first layer state."""

    group: str
    own_from: int
    own_count: int
    held: bytes
    """For each of the group's shards, 1 if the worker holds it, and otherwise 0."""

    @property
    def own(self) -> range:
        """This worker's share."""
        return range(self.own_from, self.own_from + self.own_count)


class Opened(msgspec.Struct, frozen=True, array_like=True):
    """Writers remember this about a checkpoint attempt, so that the next coordinator can finish it."""

    agreed: str
    """The `whole_hash` of the state, which the replicas have agreed on."""
    overdue: float
    """Seconds since a checkpoint fell due."""


class Permit(_Message, frozen=True):
    """Tells a worker which shard of a checkpoint to upload next. It answers `Writing.asks`."""

    seq: SequenceNumber
    number: int
    shard: ShardId | None
    """None if that checkpoint attempt is over, so that the worker can free what it holds."""
    opened: Opened | None = None
    heard: int = 0
    """For `Writing.heard`."""


class CopyShards(_Message, frozen=True):
    """Tells a worker to copy shards of the checkpoint attempt `seq` from the worker `source`."""

    seq: SequenceNumber
    source: str
    address: str
    shards: tuple[ShardId, ...]
    holdings: tuple[Holding, ...]
    """This and the next two are from the source's `Writing`."""
    state: StateHashes
    opened: Opened | None


class EmergencySave(_Message, frozen=True):
    """Asks a worker to contribute to an emergency checkpoint, whatever else it is doing: see worker/emergency.py."""

    history: RecentHistory


class Testimony(msgspec.Struct, frozen=True):
    """What a worker holds, and what it knows of the evidence for its last update."""

    worker: str
    state: StateHashes
    decision: Decision | None
    """The decision that gave it this state. None if it has loaded the state."""
    witnesses: dict[str, str]
    """As `Inventory.witnesses`."""
    is_vetted: bool
    """The opposite of `Inventory.unvetted`."""


class EmergencyProgress(msgspec.Struct, frozen=True):
    """The store has all that a worker holds of `step`."""

    step: int
    is_committed: bool = False
    """Whether the ledger has a checkpoint of that step."""


class TryStore(_Message, frozen=True):
    """Asks for a small write, while the commit of the attempt `seq` is late. `Writing.tries` answers it."""

    seq: SequenceNumber


StoreMethod = Literal["get", "get_part", "put", "create", "delete", "list"]


class StoreRequest(_Message, frozen=True):
    """A request that the worker makes for the coordinator: see checkpoint/store/borrowed.py."""

    number: int
    method: StoreMethod
    path: str
    arguments: tuple[bytes | int | None, ...]


class StoreReply(_Message, frozen=True):
    number: int
    result: bytes | bool | list[str] | None
    error: Literal["", "no room", "damaged", "failed"] = ""
    message: str = ""


class Ping(_Message, frozen=True, omit_defaults=True):
    """The coordinator's heartbeat to a worker. It needs no answer."""

    world_size: int = 0
    """It sets the heartbeat period, which a worker without a layout could not know."""
    stamp: Stamp | None = None


class Resend(_Message, frozen=True):
    """Asks for a full report at once, because the coordinator lacks the report that a `Heartbeat` refers to."""


class Shutdown(_Message, frozen=True):
    """Tells a worker to exit, since its state is no longer needed."""


Command = Quiesce | Assign | Work | Learn


class Peer(msgspec.Struct, frozen=True, array_like=True):
    """Who and where a worker is. `memory` is in bytes."""

    id: str
    host: str
    pid: int
    address: str
    memory: int
    machine: str = ""
    """Equal for hosts that share a kernel, as containers do. Messages between those are cheap."""
    checks_all: bool = False
    """Whether its host was given `--checks all`."""
    preflight_seconds: float = 0.0
    """What a typical layer's forward pass took in its host's preflight."""
    rack: str = ""
    """Its host's `--rack`."""
    site: str = ""
    """Its host's `--site`. The link between two sites may be slow, and all their hosts share it."""


class Progress(msgspec.Struct, frozen=True):
    """The passes that a worker has finished in an interrupted step, and that a repair could keep."""

    step: int
    generation: int
    cuts: tuple[int, ...]
    done: tuple[Pass, ...]
    witnesses: tuple[tuple[int, str], ...] = ()
    """Those of its layout. The worker has gradient sums only for the stages that it held in that."""


class Inventory(_Message, frozen=True, omit_defaults=True):
    """The answer to `Quiesce`: all that the coordinator, or a new one, needs from this worker to recover."""

    prepared: SequenceNumber | None
    """The command that the worker has voted on, if it has not applied that step."""
    decision: Decision | None
    """The last decision that it applied."""
    history: RecentHistory
    layout: Layout | None
    """Its last layout. Left out if this coordinator knows it already."""
    progress: Progress | None = None
    departed: tuple[str, ...] = ()
    logged_updates: tuple[tuple[int, str], ...] = ()
    """The entries of its update log, each a step and a layer state."""
    as_of: SequenceNumber = SequenceNumber(0, 0)
    """The last command for which `layout` was current."""
    open_checks: tuple[OpenChecks, ...] = ()
    blame: tuple[BlameRecord, ...] = ()
    unconfirmed_in: int = 0
    """The generation that gave it its state, unless it has heard that its peer replicas have the same. Otherwise 0."""
    witnesses: dict[str, str] = {}
    """Until then, one peer replica for each layer that has any: if possible of another machine, or else another host.

    A tied weight needs no entry, since whoever confirms a layer also has the hashes of that layer's tied weights.
    """
    unvetted: bool = False
    """Whether the ledger may hold something against this worker: see coordinator/evidence.py."""
    absent: dict[str, int] = {}
    """`Assign.absent` of that `layout`."""
    can_undo: bool = False
    """Whether it has a copy of its state from before the last update."""
    ahead: StateHashes | None = None
    """Those of a copy that it has kept since the run went back to a checkpoint, if that is of a later step."""
    speed: int = 0
    """Its last entry in an earlier coordinator's `Work.speeds`, or 0."""


Link = tuple[int, int]
"""A model chunk and a micro-batch. It stands for that chunk's inputs, and for their gradients."""
ALL_REDUCE = -1
"""In place of a chunk, this makes a link stand for an all-reduce. The place of its first layer state follows."""


class LinkChecksums(msgspec.Struct, frozen=True, array_like=True):
    """Checksums of the tensors that a worker sent and received: see `Attempt.checksums` and `AllReduce.checksum`."""

    total: int = 0
    """Modulo 2**64. The totals of all workers add up to 0, unless a tensor has changed on its way."""
    packed: bytes = msgspec.msgpack.encode({})
    """They are needed one by one only to find that tensor, so neither relays nor the coordinator decode them before."""

    @classmethod
    def of(cls, by_link: dict[Link, int]) -> "LinkChecksums":
        return cls(sum(by_link.values()) % 2**64, msgspec.msgpack.encode(by_link))

    def by_link(self) -> dict[Link, int]:
        return msgspec.msgpack.decode(self.packed, type=dict[Link, int])


class Path(msgspec.Struct, frozen=True, array_like=True):
    """What a worker's kernel has measured on a connection to another site."""

    sent: int
    """Bytes so far."""
    rate: int
    """Bytes a second, in the latest burst."""
    round_trip: float
    was_full: bool
    """Whether the network held that burst back. Otherwise it could have carried more."""


class PassHashes(msgspec.Struct, frozen=True, array_like=True):
    """What a worker has computed for one layer and micro-batch."""

    layer: int
    micro_batch: int
    forward: str
    backward: str
    is_checked: bool
    """Whether another machine's checker has got the same."""


class Vote(_Message, frozen=True, omit_defaults=True):
    """A worker is prepared to apply a step: its gradients are all-reduced, and its state still has its hashes."""

    stats: StepStats
    busy: float
    """Seconds that its quota of passes took, or would have taken without offloading."""
    checksums: LinkChecksums = LinkChecksums()
    held_out: Losses = {}
    layer_seconds: dict[int, float] = {}
    """By layer, the median time of one micro-batch's forward and backward pass."""
    preempted: float = 0.0
    """Seconds for which it waited for a core. On a host with no spare core, this is the network's processor time."""
    all_reduce: float = 0.0
    """Seconds from the end of its last pass until it had the summed gradients."""
    queued: float = 0.0
    """The part of `busy` for which it waited for a core."""
    longest_pass: float = 0.0
    """In seconds."""
    held_out_batches: tuple[tuple[int, int], ...] = ()
    """The number and the hash of each micro-batch that it loaded of the held-out set."""
    data: DataUsed = DataUsed()
    held_out_metrics: tuple[MetricSums, ...] = ()
    stats_checksum: int = 0
    """For the decision's tally."""
    paths: dict[str, Path] = {}
    """By the name of another site, the connection to it that has carried the most."""
    held_flows: dict[str, Flow] = {}
    """By peer, what it has sent since its last such reading, if the network took much of that time for it."""
    changed_constants: tuple[str, ...] = ()
    """The layers in which one bit of an unsaved tensor has changed, by a flip or by the job's own write."""
    passes: tuple[PassHashes, ...] = ()
    """Of the micro-batches in `Work.confirm`."""


class Done(_Message, frozen=True):
    """The answer to any other command."""


class Problem(msgspec.Struct, frozen=True):
    """Something that went wrong on a worker. The kinds:

    corrupt     its state no longer had its hash, and was dropped
    refused     a decision did not follow from the votes, and was not applied
    broken      a message was lost or malformed
    store       a read from the store failed
    damaged     a checkpoint, as this host reads it, is missing or corrupt
    group       torch.distributed failed
    raised      the user's code raised an exception, and the work is to be retried
    failed      the job cannot go on
    """

    kind: Literal["corrupt", "refused", "broken", "store", "damaged", "group", "raised", "failed"]
    message: str
    generation: int
    status: int = 1
    step: int = 0
    """For "raised", the step whose votes will show that a retry worked."""
    call: str = ""
    summary: str = ""
    """For "raised": the call with its inputs, and the exception in one line."""
    sender: str = ""
    """For "broken", the worker whose message was lost, if that is known."""


class SlowCall(msgspec.Struct, frozen=True):
    """A call whose measured time has raised its timeout above the deadline. Both are in seconds."""

    name: str
    seconds: float
    timeout: float


class Shard(msgspec.Struct, frozen=True):
    """One safetensors file of a checkpoint."""

    path: str
    size: int
    checksum: str
    tensors: dict[str, dict[str, str]]
    """By layer state, the hash of each tensor in the file."""


class Written(_Message, frozen=True):
    """Shards that other workers have made durable. The worker reports them too, so that a successor learns of them."""

    seq: SequenceNumber
    shards: tuple[tuple[ShardId, Shard], ...]
    heard: int = 0
    """For `Writing.heard`."""


class Writing(msgspec.Struct, frozen=True, omit_defaults=True):
    """A worker's progress with the checkpoint that the command `seq` started."""

    seq: SequenceNumber
    written: tuple[tuple[ShardId, Shard], ...] = ()
    """The shards that it has made durable or was told of. The list only grows."""
    trouble: str = ""
    silent: bool = False
    """Whether the error in `trouble` is that the store has not answered for a deadline."""
    asks: int = 0
    """The number of the `Permit` that it waits for. Asking implies that it has no upload running, and can write."""
    tries: int = 0
    """How many writes for a `TryStore` have succeeded."""
    latency: float = 0.0
    """The seconds that the worker's last small write took."""
    refusals: int = 0
    """How many writes the store has refused for lack of room."""
    holdings: tuple[Holding, ...] = ()
    """Empty until it has copied its share, and once it has freed everything."""
    is_copying: bool = False
    """Whether it may come to hold more."""
    state: StateHashes = StateHashes()
    """Of the layer states in `holdings`."""
    opened: Opened | None = None
    """From its last permit."""
    heard: int = 0
    """How many entries of `written` the coordinator has confirmed."""
    skipped: int = 0
    """How many of them this report leaves out."""

    def as_told_to(self, generation: int) -> "Writing":
        """Each shard causes reports, so the whole list would cost the square of their number. A successor needs it."""
        if not self.heard or coordinator_of(generation) != coordinator_of(self.seq.generation):
            return self
        return msgspec.structs.replace(self, written=self.written[self.heard :], skipped=self.heard)


class Report(_Message, frozen=True, omit_defaults=True):
    """A worker's whole state. It is sent whenever that changes, and regularly as a heartbeat."""

    peer: Peer
    serial: int
    seq: SequenceNumber
    """The last command that the worker accepted."""
    answer: Inventory | Vote | Done | None
    """None while it is still working on that command."""
    state_hashes: StateHashes
    problem: Problem | None
    writing: Writing | None
    unreachable: tuple[str, ...]
    """Peers that it depends on, and that have stopped responding."""
    reached: tuple[str, ...]
    """Those of `Probe.peers` that respond."""
    hung_call: str
    """The name of the call into the user's code that has exceeded its timeout, if one has."""
    leaving: bool
    coordinator_silence: float = 0.0
    """Seconds since it last heard from the coordinator."""
    stamp: Stamp | None = None
    """From the last `Ping` that it received."""
    slow_call: SlowCall | None = None
    finding: Finding | None = None
    peer_silences: dict[str, float] = {}
    """Seconds for which it has missed each long silent peer. Unlike for `unreachable`, no new layout shortens them."""
    emergency: EmergencyProgress | None = None
    lacks: int = 0
    """The highest unrecorded step that it does not know, although it knows a later one."""
    piece: RecentHistory | None = None
    """The answer to `Backfill.wanted`, until the next command."""
    speed_test: SpeedTestResult | None = None
    """Its last."""
    stuck_flows: dict[str, Flow] = {}
    """By peer, a transfer that the network is holding up now. Over a thin link, the next vote may be hours away."""


class Heartbeat(_Message, frozen=True, omit_defaults=True):
    """The short form of a `Report` that has nothing new."""

    like: int
    """The serial number of the last report that was sent in full."""
    serial: int
    coordinator_silence: float
    stamp: Stamp | None = None


class Route(_Message, frozen=True):
    """From an agent to its workers: where to send reports."""

    address: str
    """The coordinator's, or a relay's."""
    generation: int
    """The coordinator's first generation."""


class Disconnect(_Message, frozen=True):
    """A worker is switching to another connection, so the closing of this one does not mean that it has died."""

    worker: str
    generation: int
    """The first generation of the coordinator that it follows from now on."""


class Incident(msgspec.Struct, frozen=True):
    """An agent saw a call into the user's code crash its worker, or exceed its timeout."""

    slot: str
    """Identifies a worker together with its restarts."""
    call: str
    generation: int
    deadlines: int
    """How many of its timeouts the call has lasted. 0 for a crash."""
    final: bool = False
    """The worker has crashed, and will not be restarted."""
    applied: int = 0
    """The step of a crashed worker's state. It may have died before it could report that."""


class Setback(msgspec.Struct, frozen=True, array_like=True):
    """A process of a host has died, and the run has not got past that step since. The kinds:

    killed        a worker got SIGKILL, or exited without being asked to
    memory        the kernel killed a worker for lack of memory
    coordinator   a coordinator crashed
    """

    kind: Literal["killed", "memory", "coordinator"]
    process: str
    """A worker's slot, or a coordinator's host."""
    what: str
    """The call that the worker was in, if any, or the coordinator's error."""
    step: int
    """The last step before it."""
    attempt: int
    """The worker's generation, or the number of the crash on its host."""
    final: bool = False
    """The run cannot do without this host, so its crashes suffice."""
    seconds: float = 0.0
    """For how long the worker had been at that attempt."""

    def describe_crashes(self, count: int) -> str:
        return (
            f"The run failed after step {self.step}: its coordinator crashed {count} times with no step in between. "
            f"This is an error in Unbroken's own code, or a faulty machine. See standard error on {self.process}, "
            f"where the last crash was: {self.what}"
        )


class HostChecks(msgspec.Struct, frozen=True, omit_defaults=True):
    """The state of a host's spot checks."""

    due: int = 0
    """The earliest step by which one of its open checks is due. 0 if it has none."""
    late: bool = False
    """Whether training no longer waits for one of them."""
    finding: Finding | None = None
    marked: Failed | None = None
    """Set once the host has marked `finding` in the store."""


class Sighting(NamedTuple):
    """A worker's entry in the table of coordinator/sightings.py. Of two entries, the greater is the later."""

    incarnation: int
    is_gone: bool
    time: float
    """When it was last known to be running and in touch, or else when it went."""
    as_of: int = 0
    """If only an earlier coordinator's layout shows that the worker exists, that layout's generation."""


class Charge(NamedTuple):
    """A fault that only a coordinator can see. Its worker's deadline runs from `since`, until it is withdrawn."""

    since: float
    reason: str
    peer: str = ""
    """The other end of a cut. If that turns out to have stalled, there was no cut."""


class Sightings(msgspec.Struct, frozen=True, omit_defaults=True):
    """A copy of that table, or of a part. All times are by the sender's clock, which showed `time`."""

    time: float = 0.0
    workers: dict[str, Sighting] = {}
    charges: dict[str, Charge] = {}
    unwritten: tuple[Evicted, ...] = ()


class Watch(msgspec.Struct, frozen=True):
    """What the coordinator tells a host's failure detector: see agent/following/watcher.py."""

    sightings: Sightings
    watchers: dict[str, str]
    """Their addresses, by host."""
    misses_workers: bool
    """Whether the watchers should call the roll, since the coordinator may not be hearing some healthy workers."""
    lacks_etcd: bool
    """Whether the coordinator would not notice that another has been elected. Its hosts then look for it."""
    is_whole: bool = True
    """False if `sightings` has only the host's own workers."""
    others_seen_at: float | None = None
    """If set, `sightings` has only the workers that are late. All others were seen at this time or later."""


class Pulse(msgspec.Struct, frozen=True, array_like=True):
    """A host's own word on its workers."""

    host: str = ""
    silences: dict[str, float] = {}
    """For each worker whose process lives, the seconds since it last ran."""
    following: int = 0
    """The first generation of the coordinator that the host hears, or 0."""
    age: float = 0.0
    """Seconds for which a relay has kept this."""
    relay: str = ""
    fled: str = ""
    """In a run with turns: the address of the relay that the host runs, and of one that it has just left."""
    was_orphaned: bool = False
    """Whether it had lost all its relays then: see coordinator/regrouping.py."""


class RollCall(_Message, frozen=True):
    """From the watcher at the address `watcher` to every host."""

    watcher: str
    missing: Sightings
    """The workers that it misses, or has evicted."""
    side: int
    """How many workers are on the hosts that answer it."""


class Attendance(_Message, frozen=True):
    """The answer to a `RollCall`, from a host or from a relay for all its hosts."""

    watcher: str
    called_at: float = 0.0
    pulses: tuple[Pulse, ...] = ()
    sightings: Sightings = Sightings()
    """Of the missing workers."""


class HostHeartbeat(_Message, frozen=True, omit_defaults=True):
    """From an agent to the coordinator."""

    host: str
    workers: int
    seen: SequenceNumber
    """How far it has followed the events, in the form of `EventBatch.after`."""
    incidents: tuple[Incident, ...] = ()
    relay: str | None = None
    """The address of its relay. Empty if it has none yet, and None if it is not to have one."""
    ways: int = 0
    """The edition of the `RouteTable` that it has."""
    checks: HostChecks = HostChecks()
    setbacks: tuple[Setback, ...] = ()
    has_frozen_worker: bool = False
    sent: float = 0.0
    """By the host's clock. The answer echoes it."""
    pulse: Pulse = Pulse()
    watcher_address: str = ""
    """Where the host would listen as a watcher. Empty if it is behind a relay."""
    sibling_address: str = ""
    """Where the other hosts of its relay reach it. Empty unless the run has turns."""
    stands_in_for: str = ""
    """The address of a lost relay, in whose place this host has started its own."""
    sightings: Sightings | None = None
    """This and the next two are set only if the host may know something that the coordinator does not."""
    stamp: Stamp | None = None
    watchers: dict[str, str] = {}
    has_excerpt: bool = False
    """Whether `sightings` has only the host's own workers."""
    has_finished: bool = False
    """Whether the host has heard that the run has finished. Its workers then exit on purpose."""
    is_starting: bool = False
    """Whether etcd may still count the host among those that are starting."""
    shown: int = 0
    """The highest step that the host had shown when it last lacked a coordinator. No worker may be left to know."""
    has_left: bool = False
    """Whether the host is exiting, and has no worker left."""


class RouteTable(msgspec.Struct, frozen=True):
    """The addresses through which the coordinator can be reached."""

    edition: int = 0
    coordinator: str = ""
    relays: tuple[str, ...] = ()
    turns: int = 1
    """Hosts without a relay may dial the coordinator in so many turns: see agent/following/routes.py.

    That is one for each relay that the run should have, or only one if it has few hosts.
    """

    def changed(self, **changes: object) -> "RouteTable":
        """A copy with the `changes`, and the edition that goes with them."""
        table = msgspec.structs.replace(self, edition=0, **changes)
        return msgspec.structs.replace(table, edition=zlib.crc32(msgspec.msgpack.encode(table)))


class Inquiry(_Message, frozen=True):
    """From an agent to a relay, which answers it with its `RelayState`. The coordinator never sees it."""

    pulse: Pulse


class RelayState(_Message, frozen=True):
    generation: int
    """The first of the coordinator that the relay follows, or 0."""
    lag: float
    """The seconds for which that coordinator keeps the relay waiting."""


class Roster(_Message, frozen=True):
    """From a relay to the hosts behind it: their `HostHeartbeat.sibling_address`, in the order of their arrival."""

    siblings: tuple[str, ...]


class Plea(_Message, frozen=True):
    """From a host whose relays are lost to an elder sibling, which answers with a `Referral`."""

    is_urgent: bool
    """False if it only keeps the path open."""


class Referral(_Message, frozen=True):
    relay: str
    """Empty if the sender knows of no live relay yet."""


class ShortHostHeartbeat(_Message, frozen=True):
    """A `HostHeartbeat` that has nothing new. It goes only to a relay, and the coordinator answers it with a `Ping`."""

    pulse: Pulse


Leave = Literal["stop", "drain"]


class EventBatch(_Message, frozen=True, omit_defaults=True):
    """Events for an agent to display. With none, it is the coordinator's heartbeat."""

    after: SequenceNumber
    """The coordinator's first generation, and how many events came before these."""
    events: tuple[Event, ...]
    catching_up: bool = False
    """Whether these continue from the last event that the agent saw, whatever `after` says."""
    hosts: int = 0
    ways: RouteTable | None = None
    """Set if this agent's table is outdated."""
    start_relay: bool = False
    watch: Watch | None = None
    time: float = 0.0
    """By the coordinator's clock."""
    echo: float | None = None
    """`HostHeartbeat.sent` of the heartbeat that this answers. A host behind a relay needs none."""
    rank: Rank | None = None
    """The coordinator's, in an answer to a heartbeat."""
    must_leave: Leave | None = None
    """The order by which this host must stop, as after SIGTERM."""
    may_exit: bool = False
    """Whether the store has the word of this drained host that it has left."""
    take_over: int = 0
    """If set, a host without workers may replace the claim that etcd has at this revision."""


class Refusal(_Message, frozen=True):
    """The coordinator will not admit this host. `message` tells the user why."""

    message: str


class ProofRequest(_Message, frozen=True):
    """A new host has created a file with this name in its store: see coordinator/proofs.py."""

    name: str
    repeats: int
    address: str
    """Where the host listens, to find out whether it can be reached."""


class Proof(_Message, frozen=True):
    name: str
    is_found: bool | None
    """None while no member has been able to look."""


ToCoordinator = Report | Heartbeat | Disconnect | HostHeartbeat | ShortHostHeartbeat | StoreReply | ProofRequest
_AboutTheStore = Permit | CopyShards | Written | EmergencySave | TryStore | StoreRequest | Backfill
_AboutTheNetwork = Probe | SpeedTest | Ping | Resend
ToWorker = Quiesce | Assign | Work | Learn | Feed | Agreed | _AboutTheNetwork | _AboutTheStore | Shutdown
ToRelay = ToCoordinator | Inquiry
ToHost = EventBatch | Ping | Refusal | Resend | RollCall | RelayState | Roster
