"""What a ledger entry can say. An entry holds one or more changes, which take effect together or not at all.

To add a kind, define it here, add it to `Change`, and give it a case in state.py.
"""

from typing import Literal

import msgspec

from unbroken.comm.messages import Scope, SequenceNumber
from unbroken.events import Claim, Failed, Started
from unbroken.numerics.future import Future, Part, describe_parts

Outcome = Literal["stopped", "finished", "failed"]


class _Change(msgspec.Struct, frozen=True, tag_field="change", omit_defaults=True):
    pass


class NewCourse(msgspec.Struct, frozen=True):
    """A launch has other rates or batch sizes from `first_step` on, which no history had reached.

    The generations below `before` may have computed such steps, and record them late. Those records do not count.
    """

    before: int
    first_step: int


class Shown(msgspec.Struct, frozen=True, omit_defaults=True):
    """An earlier launch may have shown the steps up to `step`, which the history lacks: see records/shown_steps.py."""

    step: int = 0
    rates: int = 0
    """The running hash of their rates, or 0."""


class Launch(_Change, frozen=True, tag="launch"):
    """One cluster takes the right to write to the run. The writers of all earlier launches lose it for good."""

    id: str
    """A random name."""
    time: float
    etcd: str
    host: str = ""
    job: str = ""
    steps: int = 0
    """`job` and `steps` are as in `SharedFlags`."""
    course: NewCourse | None = None
    metrics: str | None = ""
    """`JobTexts.metrics`. None from a host without workers, which computes none."""
    shown: Shown = Shown()


class Revise(_Change, frozen=True, tag="revise"):
    """The job has another future. It comes with the launch that brings it, or is made by `reference`."""

    future: Future
    parts: tuple[Part, ...]
    """Those that it replaces."""
    step: int
    """The last that the run had trained. What earlier generations record of later steps does not count."""
    before: int
    """The generations below this one had an earlier future."""

    def describe(self) -> str:
        return f"a resume changed {describe_parts(self.parts)} after step {self.step}"

    def warning(self) -> str:
        return f"This resume changes {describe_parts(self.parts)} after step {self.step}. Earlier steps stay the same."


class SetMetrics(_Change, frozen=True, tag="set metrics"):
    """The first host with workers gives the launch its `metrics`."""

    metrics: str


class Save(_Change, frozen=True, tag="save"):
    """Commits a checkpoint, whose shards and manifest are durable already."""

    step: int
    timeline: int
    manifest: str
    """The manifest's path."""
    checksum: str
    """Of the manifest's bytes. Empty if it was unreadable when a run of an older format was converted."""
    is_first: bool = False
    """Whether a fork begins with this checkpoint. It is then kept for good, and the run never goes back beyond it."""
    is_permanent: bool = False
    """Whether `--keep-every` or `save --keep` keeps it for good. The ledger's state sets that, and no `Save` does."""
    twins: tuple[int, ...] = ()
    """The earlier timelines whose permanent checkpoint of this step had the same state, and is replaced by this one."""
    stops: int = 0
    """If the checkpoint was written for a stop: the generation that was stopped."""

    @property
    def timelines(self) -> tuple[int, ...]:
        """Those that have saved this very state."""
        return *self.twins, self.timeline


class Prune(_Change, frozen=True, tag="prune"):
    """These checkpoints no longer count and can never return, so anyone may delete their files at any later time."""

    steps: tuple[int, ...]


class Abort(_Change, frozen=True, tag="abort"):
    """A checkpoint attempt can no longer be committed, so its shards may be deleted."""

    step: int
    seq: SequenceNumber


class Keep(_Change, frozen=True, tag="keep"):
    """The run remembers `--keep-saves`."""

    saves: int


class KeepEvery(_Change, frozen=True, tag="keep every"):
    """The run remembers `--keep-every`. 0 ends that, but the checkpoints that it has made permanent stay so."""

    steps: int


class KeepForGood(_Change, frozen=True, tag="keep for good"):
    """`unbroken save --keep` makes this checkpoint permanent."""

    step: int


class SpendFlags(_Change, frozen=True, tag="spend flags"):
    """A host that joined has replaced these flags, which the launch's other hosts may still have on their lines."""

    flags: tuple[Keep | KeepEvery, ...]
    """All that are spent from now on."""


class WithdrawKeep(_Change, frozen=True, tag="withdraw keep"):
    """The launch was refused before it saved anything, so its `Keep` and `KeepEvery` changes do not count."""


class Recover(_Change, frozen=True, tag="recover"):
    """Takes in checkpoints whose entries were lost, and keeps them for good. Only earlier versions wrote this."""

    saves: tuple[Save, ...]
    goings_back: tuple[int, ...] = ()
    """The steps at which the lost timelines began. A `--from-save` of such a step stays spent."""
    retractions: tuple[tuple[int, int], ...] = ()
    """For those that left no later checkpoint: their first generation, and the first step that they gave up."""


class GoBack(_Change, frozen=True, tag="go back"):
    """Begins the next timeline at a checkpoint. Later checkpoints are set aside, or dropped if they are in doubt."""

    start: Started
    """The event that the history shows for it."""
    barred: str = ""
    """If the run went back by itself: the machine that it holds responsible."""
    why: str = ""


class Reinstate(_Change, frozen=True, tag="reinstate"):
    """The run could not resume after going back, so the checkpoints that were set aside count again, and the bars."""

    below: int = 0
    """If it is set, the checkpoints from this step on stay set aside."""


class ConfirmRetraction(_Change, frozen=True, tag="confirm retraction"):
    """The run has loaded the checkpoint that `--retract` went back to, so the later ones are given up."""


class Doubt(_Change, frozen=True, tag="doubt"):
    """A finding: the steps `first` to `last`, as `timeline` had them, may be wrong."""

    timeline: int
    first: int
    last: int
    message: str
    time: float
    culprit: str = ""
    """The machine that the finding names, if it names one."""


class AcceptDoubt(_Change, frozen=True, tag="accept doubt"):
    """The user goes on with the steps that are in doubt. `verify` keeps reporting them."""


class Mismatch(_Change, frozen=True, tag="mismatch"):
    """Workers got different results for one step. It is kept until a later step is saved, or the run goes back."""

    claims: tuple[Claim, ...]


class Bar(_Change, frozen=True, tag="bar"):
    """The workers of `scope` got a wrong result at `step`, and are left out until the Unix time `until`."""

    scope: Scope
    step: int
    until: float
    beside: tuple[str, ...] = ()
    """As in the `Bar` of comm/messages.py."""


class End(_Change, frozen=True, tag="end"):
    """A coordinator has ended the run."""

    outcome: Outcome
    time: float
    generation: int
    """The coordinator's first."""
    step: int
    steps: int
    saved: int
    detail: str = ""
    failure: Failed | None = None
    """Not set for a failed spot check, which is a `Doubt`."""


class Stop(_Change, frozen=True, tag="stop"):
    """`unbroken stop` has ended a launch. Every host that began before this exits, as after SIGTERM.

    A host that wakes later may still save up to `step`. Once that is saved, the launch is *closed*, and saves no more.
    """

    launch: str
    step: int
    time: float


Change = (
    Launch
    | Save
    | Prune
    | Abort
    | Keep
    | KeepEvery
    | KeepForGood
    | SpendFlags
    | SetMetrics
    | Revise
    | WithdrawKeep
    | Recover
    | GoBack
    | Reinstate
    | ConfirmRetraction
    | Doubt
    | AcceptDoubt
    | Mismatch
    | Bar
    | End
    | Stop
)
