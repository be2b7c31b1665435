"""One worker's `Trainer` in the test's own process, given its tasks in orders that real faults seldom produce."""

import dataclasses
import errno
import gc
import itertools
import socket
import weakref
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
import torch
from torch import nn

from tests.support.unseen import UnseenList
from unbroken import Job
from unbroken.checkpoint.store import open_store
from unbroken.checkpoint.writer import Writer
from unbroken.comm import messages as m
from unbroken.comm.backend import ZeroMQBackend
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.transport import Transport
from unbroken.device.arithmetic import Arithmetic
from unbroken.errors import OPENING_A_FILE
from unbroken.numerics import reference
from unbroken.numerics.batches import data_order
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.miniatures import trial_settings
from unbroken.numerics.model import empty_model
from unbroken.numerics.rate_hashes import WIDTH, RateHashes
from unbroken.numerics.step import Step
from unbroken.numerics.step_result import combine_step_stats
from unbroken.plan.layout import Chunk, Layout, LayoutConfig
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile
from unbroken.worker.catch_up import StateTransfer
from unbroken.worker.loading import CheckpointReader
from unbroken.worker.protocol import Apply, CatchUp, Compute, Load, LoadEarly, Outcome, Stop, Undo, WorkerProtocol
from unbroken.worker.replica import BucketSpec, Numerics, Replica
from unbroken.worker.spot_checks import SpotChecks, _SampledUpdate
from unbroken.worker.trainer import Trainer
from unbroken.worker.updates import encode_update

ME, HERE, LAYERS = "w", "127.0.0.1", (0, 1)
LAYOUT = Layout((Chunk(0, 2, 0, 1),), ((ME,),), ((2,),), "1f1b")
JOB = Job(
    layers=[partial(nn.Linear, 3, 3)] * 2,
    dataset=[(torch.full((3,), i / 4), torch.ones(3)) for i in range(4)],
    loss=lambda output, target: ((output - target).square().sum(), len(output)),
    optimizer=lambda named: torch.optim.AdamW([parameter for _, parameter in named]),
    learning_rate=lambda _: 0.01,
    global_batch=4,
    micro_batch=2,
    steps=10,
)


@pytest.fixture
def trainer(tmp_path: Path) -> Iterator[Trainer]:
    """It is the only worker of generation 1, and has not yet computed a step."""
    job, config = JobFile("", (), Arithmetic()), LayoutConfig(1, None, "auto")
    settings = Settings(job, "", 1, config, 1 << 30, 60.0, Cadence(), "zeromq", bind=HERE, advertise=HERE)
    layer = LayerProfile("Linear", Cost(144, 48, 96), 24, 24, 0.001, 0.002)
    profile = JobProfile((layer,) * 2, (), data_order(JOB), JOB.steps, None, {}, 0)
    with ExitStack() as stack:
        agent, _ = map(stack.enter_context, socket.socketpair())
        stack.callback((network := Network(Keys("token", "run"), settings)).close)
        transport, store = Transport(network, ME, 60.0), open_store(str(tmp_path))
        stack.callback((writer := Writer(store, ME, lambda _: None, 60.0)).close, 60.0)
        replica, checks = Replica(empty_model(JOB), profile, Numerics()), SpotChecks(profile, transport, agent, print)
        reader = CheckpointReader(store, 60.0)
        trainer = Trainer(settings, replica, transport, ZeroMQBackend(transport), reader, writer, checks)
        load(trainer, 1)
        yield trainer


def load(trainer: Trainer, generation: int) -> None:
    trainer.transport.begin(generation)
    seq, state = m.SequenceNumber(generation, 1), trainer.replica.state_hashes
    command = m.Assign(seq, m.RecentHistory(), LAYOUT, {ME: trainer.transport.address}, state.step, state.digests, ())
    assert trainer.perform(Load(seq, command)).problem is None


def decide(trainer: Trainer, generation: int) -> m.Decision:
    """Has the worker vote on step 1, and returns the decision that a coordinator would make."""
    vote = trainer.perform(Compute(seq := m.SequenceNumber(generation, 2), rescale=False)).vote
    result = combine_step_stats(1, [vote.stats], None) if vote else None
    assert result
    return m.Decision(seq, result, 0.0)


def quiesce(trainer: Trainer, generation: int) -> m.SequenceNumber:
    trainer.transport.begin(generation)
    seq = m.SequenceNumber(generation, 0)
    assert trainer.perform(Stop(seq, discard=False)).problem is None
    return seq


def after_one_step() -> m.StateHashes:
    _, _, after, _ = next(reference.train(empty_model(JOB)))
    return m.StateHashes(1, after)


def test_a_decision_that_arrives_after_a_quiesce_is_applied_once(trainer: Trainer) -> None:
    decision = decide(trainer, 1)
    seq = quiesce(trainer, 2)
    for _ in range(2):
        assert trainer.perform(Apply(seq, decision)).state_hashes == after_one_step()


def test_the_loss_follows_the_load_of_its_own_batch(trainer: Trainer) -> None:
    """`collate` may leave a value in a global for the loss."""
    replica, model, calls = trainer.replica, trainer.replica.model, list[str]()
    model.order = msgspec.structs.replace(model.order, micro_batch=1)
    replica.profile = msgspec.structs.replace(replica.profile, order=model.order)
    assert trainer.stage
    trainer.stage.set_quotas(((4,),))
    model.calls._announce = calls.append
    decide(trainer, 1)
    assert [call for call in calls if call in ("collate", "the loss")] == ["collate", "the loss"] * 4


@pytest.mark.parametrize("reason", ["other layers", "no room"])
def test_a_load_frees_the_accumulators_that_it_cannot_keep(trainer: Trainer, reason: str) -> None:
    decide(trainer, 1)
    sums = weakref.ref(trainer.replica.attempt.step.buckets[0].elements)
    gc.disable()
    try:
        quiesce(trainer, 2)
        trainer.replica.attempt = trainer._prepared = None
        trainer.replica.fit_buckets(1 << 30)
        assert sums() is not None
        if reason == "no room":
            trainer.replica.fit_buckets(0)
        else:
            trainer.replica.keep(["0"])
        assert sums() is None
    finally:
        gc.enable()


def test_a_new_layout_frees_a_step_that_was_voted_on_and_never_decided(trainer: Trainer) -> None:
    decide(trainer, 1)
    assert trainer.replica.attempt and trainer.stage
    held = weakref.ref(trainer.replica.attempt.step), weakref.ref(trainer.stage)
    sums = weakref.ref(trainer.replica.attempt.step.buckets[0].elements)
    gc.disable()  # The accumulators are as large as the model, so they cannot wait for the collector.
    try:
        quiesce(trainer, 2)
        load(trainer, 2)
        assert [ref() for ref in held] == [None, None]
    finally:
        gc.enable()
    decision = decide(trainer, 2)
    assert trainer.replica.attempt.step.buckets[0].elements is sums()  # So there is no second set.
    assert trainer.perform(Apply(decision.voted_seq, decision)).state_hashes == after_one_step()


@pytest.mark.parametrize("has_copy", [True, False])
def test_an_update_that_raises_halfway_is_undone_or_leaves_no_state(
    trainer: Trainer, has_copy: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    if not has_copy:
        monkeypatch.setattr(trainer.earlier_state, "renew", lambda *_: None)
    decision, before = decide(trainer, 1), trainer.replica.state_hashes
    optimizer = trainer.replica.model.layer_states["1"].optimizer
    assert optimizer
    optimizer.register_step_pre_hook(lambda *_: 1 // 0)
    outcome = trainer.perform(Apply(decision.voted_seq, decision))
    assert outcome.problem and (outcome.problem.kind, outcome.problem.step) == ("raised", 2)
    assert outcome.state_hashes == (before if has_copy else m.StateHashes()) and not trainer.stage
    assert trainer.replica.model.digests() == outcome.state_hashes.digests


@pytest.mark.parametrize("corrupt", [False, True])
def test_a_learner_reports_corruption_that_its_next_update_would_overwrite(trainer: Trainer, corrupt: bool) -> None:
    """The result would be right, but the machine that changed the state has to be reported."""
    steps = reference.train(peer := empty_model(JOB))
    _, _, first, _ = next(steps)
    seq = quiesce(trainer, 2)
    transfer = StateTransfer(Replica(peer, trainer.replica.profile, Numerics()), trainer.transport, 2)
    trainer.perform(CatchUp(seq, m.Learn(seq, LAYERS, {}, None, None)))
    for name in first:
        transfer.send_snapshot(name, ME)
    assert trainer.perform(CatchUp(seq, m.Learn(seq, LAYERS, {}, m.StateHashes(1, first), None))).problem is None

    step, _, second, result = next(steps)
    for name in second:
        transfer.send_update(name, ME, 2, encode_update(step, name))
    if corrupt:
        optimizer = trainer.replica.model.layer_states["0"].optimizer
        assert optimizer
        optimizer.param_groups[0]["lr"] *= 2
    outcome = trainer.perform(CatchUp(seq, m.Learn(seq, LAYERS, {}, m.StateHashes(2, second), result)))
    assert (outcome.problem and outcome.problem.kind) == ("corrupt" if corrupt else None)
    assert outcome.state_hashes == (m.StateHashes() if corrupt else m.StateHashes(2, second))


@pytest.mark.parametrize("step", [3, 1000])
def test_a_learner_beyond_the_table_of_rates_catches_up_with_the_schedule_before_anyone_waits(
    trainer: Trainer, step: int
) -> None:
    asked, seq = UnseenList(), quiesce(trainer, 2)
    scheduler = partial(torch.optim.lr_scheduler.LambdaLR, lr_lambda=lambda n: asked.append(n) or 1 / (1 + n))
    model = trainer.replica.model = empty_model(replace(JOB, learning_rate=None, lr_scheduler=scheduler))
    model.rates = RateHashes(bytes(10 * WIDTH), owners=("0",))
    assert trainer.perform(CatchUp(seq, m.Learn(seq, LAYERS, {}, None, None, step=step))).problem is None
    assert bool(model.scheduler_trials) == (step > 10)
    asked.clear()
    assert trial_settings(model, "0", step + 1) is not None and len(asked) <= 16


def sample_an_update(trainer: Trainer) -> Mock:
    """Returns the function that sends the sample to a checker."""
    checks = trainer.spot_checks
    checks._unsettled, checks._send = [_SampledUpdate([], 16, [], 1)], Mock()
    return checks._send


@pytest.mark.parametrize("kept", [False, True])
def test_a_sampled_update_is_checked_only_if_the_next_layout_starts_from_it(trainer: Trainer, kept: bool) -> None:
    """A worker that was away when the others outvoted its update is never told to drop it."""
    sent = sample_an_update(trainer)
    state = trainer.replica.state_hashes
    seq = quiesce(trainer, 2)
    trainer.transport.begin(2)
    digests = state.digests if kept else after_one_step().digests
    trainer.perform(
        Load(seq, m.Assign(seq, m.RecentHistory(), LAYOUT, {ME: trainer.transport.address}, 0, digests, ()))
    )
    assert sent.call_count == kept


@pytest.mark.parametrize("saved", [0, 16])
def test_the_last_update_before_a_stop_is_checked_once_it_is_saved(trainer: Trainer, saved: int) -> None:
    sent = sample_an_update(trainer)
    protocol, history = WorkerProtocol(m.Peer(ME, HERE, 0, "", 0)), m.RecentHistory()
    for command in (
        m.Quiesce(m.SequenceNumber(1, 0), history, (), ()),
        m.Work(m.SequenceNumber(1, 1), history, checkpoint=True),
    ):
        (task,) = protocol.obey(command)
        protocol.finished(task, Outcome(m.StateHashes(16, trainer.replica.state_hashes.digests)))
    protocol.wrote(m.Writing(task.seq))
    (stop,) = protocol.obey(m.Quiesce(m.SequenceNumber(2, 0), m.RecentHistory(saved=saved), (), ()))
    trainer.perform(stop)
    assert sent.call_count == bool(saved)


@pytest.mark.parametrize(("memory", "copied"), [(1 << 20, ["1"]), (100, [])])
def test_a_large_update_by_the_user_s_optimizer_is_checked_or_else_reported(
    trainer: Trainer, memory: int, copied: list[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    state, told = trainer.replica.model.layer_states["1"], list[object]()
    own = empty_model(replace(JOB, optimizer=type("Own", (torch.optim.SGD,), {})))
    state.update = own.new_update("1", state.parameters, state.parameters)
    monkeypatch.setattr("unbroken.worker.spot_checks._PENDING_BYTES", 200)
    monkeypatch.setattr(trainer.spot_checks, "_tell_agent", told.append)
    assert trainer.spot_checks._states_for_this_host(trainer.replica, memory) == copied
    assert ("the update of layer 1" in str(told)) == (not copied)


def test_each_layer_s_update_is_due_on_another_machine_once_in_any_period(trainer: Trainer) -> None:
    states = {str(layer): Mock() for layer in range(40)}
    replica = Mock(model=Mock(layer_states=states))
    due = [name for step in range(100, 132) for name in trainer.spot_checks._states_due_elsewhere(replica, step)]
    assert sorted(due) == sorted(states)


@pytest.mark.parametrize("unchecked", [(), ("is_warm",)])
def test_a_step_back_builds_layers_with_unchecked_attributes_anew(trainer: Trainer, unchecked: tuple[str, ...]) -> None:
    replica = trainer.replica
    replica.clear()
    replica.model = empty_model(dataclasses.replace(JOB, unchecked=unchecked))
    load(trainer, 2)
    decision, before, layer = decide(trainer, 2), replica.state_hashes, replica.model.layers[0]
    trainer.perform(Apply(decision.voted_seq, decision))
    assert trainer.perform(Undo(decision.voted_seq, 1)).state_hashes == before
    assert (replica.model.layers[0] is layer) == (not unchecked)


def test_a_dropped_state_s_copy_can_be_loaded_for_a_stop(trainer: Trainer) -> None:
    decision = decide(trainer, 1)
    trainer.perform(Apply(decision.voted_seq, decision))
    vote = trainer.perform(Compute(seq := m.SequenceNumber(1, 3), rescale=False)).vote
    result = combine_step_stats(2, [vote.stats], None) if vote else None
    assert result
    trainer.perform(Apply(seq, m.Decision(seq, result, 0.0)))
    dropped = trainer.perform(Stop(m.SequenceNumber(2, 0), discard=True))
    assert not dropped.state_hashes.digests and dropped.ahead == after_one_step()
    regained = trainer.perform(Undo(m.SequenceNumber(3, 0), 2, regains=True))
    assert (regained.state_hashes, regained.ahead, regained.problem) == (after_one_step(), None, None)


def test_a_head_start_takes_on_the_checks_of_its_layout(trainer: Trainer) -> None:
    seq, addresses = quiesce(trainer, 2), {ME: trainer.transport.address}
    forecast = m.Assign(seq, m.RecentHistory(), LAYOUT, addresses, 0, {}, (), checks_all=True)
    assert trainer.perform(LoadEarly(seq, forecast)).problem is None
    assert trainer.spot_checks.checks_all


@pytest.mark.parametrize(
    ("exchange", "peer", "uses_gloo"),
    [("torch", "127.0.0.2:1", True), ("torch", "192.0.2.1:1", False), ("torch-insecure", "192.0.2.1:1", True)],
)
def test_gloo_is_opened_to_other_machines_only_on_purpose(
    trainer: Trainer, exchange: str, peer: str, uses_gloo: bool
) -> None:
    """The peer has no place in the layout, so nothing dials it."""
    trainer.settings = msgspec.structs.replace(trainer.settings, exchange=exchange)
    trainer.backend = gloo = Mock(wraps=trainer.backend)
    seq, state = quiesce(trainer, 2), trainer.replica.state_hashes
    addresses = {ME: trainer.transport.address, "peer": peer}
    assert not trainer.perform(
        Load(seq, m.Assign(seq, m.RecentHistory(), LAYOUT, addresses, 0, state.digests, ()))
    ).problem
    assert gloo.open.called == uses_gloo


def _layer_with_a_buffer(size: int) -> nn.Module:
    layer = nn.Linear(3, 3)
    layer.register_buffer("table", torch.ones(size))
    return layer


class _OwnAdam(torch.optim.Adam):
    def step(self, closure: None = None) -> None:
        super().step()


@pytest.mark.parametrize(
    ("flipped", "size", "optimizer"),
    [
        ("table", 3, torch.optim.AdamW),
        ("table", 1 << 17, torch.optim.AdamW),
        ("weight", 3, torch.optim.AdamW),
        ("weight", 3, partial(torch.optim.SGD, momentum=0.9)),
        pytest.param(
            "weight",
            3,
            _OwnAdam,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/flip-in-an-update.md"),
        ),
    ],
)
def test_a_bit_that_flips_during_an_update_gets_no_valid_hash(
    trainer: Trainer, flipped: str, size: int, optimizer: type, monkeypatch: pytest.MonkeyPatch
) -> None:
    def apply_and_flip(step: Step, result: object) -> None:
        apply(step, result)
        held = replica.model.layer_states["0"].weights()
        next(held[name] for name in held if name.endswith(flipped)).data.view(torch.int32).view(-1)[0] ^= 1 << 20

    replica, apply = trainer.replica, Step.apply
    replica.clear()
    job = dataclasses.replace(JOB, optimizer=lambda named: optimizer([parameter for _, parameter in named]))
    replica.model = empty_model(dataclasses.replace(job, layers=[partial(_layer_with_a_buffer, size)] * 2))
    load(trainer, 2)
    monkeypatch.setattr(Step, "apply", apply_and_flip)
    decision = decide(trainer, 2)
    problem = trainer.perform(Apply(decision.voted_seq, decision)).problem
    problem = problem or trainer.perform(Compute(m.SequenceNumber(2, 3), rescale=False)).problem
    assert problem and problem.kind == "corrupt"


def test_a_worker_without_files_keeps_its_state_until_only_a_restart_can_help(
    trainer: Trainer, monkeypatch: pytest.MonkeyPatch
) -> None:
    readings, task = itertools.count(0, trainer.settings.deadline), Compute(m.SequenceNumber(1, 2), rescale=False)
    trainer.system = Mock(monotonic=lambda: next(readings))
    monkeypatch.setattr(Step, "forward", Mock(side_effect=OSError(errno.EMFILE, "Too many open files")))
    for _ in range(12):
        outcome = trainer.perform(task)
        assert outcome.state_hashes.digests and outcome.problem and outcome.problem.call == OPENING_A_FILE
    with pytest.raises(OSError, match="Too many"):
        trainer.perform(task)


def test_the_memory_of_a_bucket_that_is_replaced_goes_back_to_the_system(
    trainer: Trainer, monkeypatch: pytest.MonkeyPatch
) -> None:
    replica, released = trainer.replica, list[int]()
    (old,) = replica.hold_buckets([BucketSpec(("0", "1"))])
    monkeypatch.setattr(type(replica.model.device), "release_memory", lambda _, size: released.append(size))
    replica.hold_buckets([BucketSpec(("0", "1"), keeps_sums=True)])
    assert sum(released) >= old.elements.nbytes > 0
