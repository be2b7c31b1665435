"""The held-out loss means what it does in plain PyTorch, is exact through faults, and changes no bit of training."""

import dataclasses
import math
import os
import signal
from collections.abc import Sequence
from pathlib import Path

import msgspec
import pytest
import torch
from torch import nn

from tests.support.fault_trial import VARIED, Trial, boss, dp_groups, reference, settled
from tests.support.harness import JOBS, Event, sets, unbroken
from tests.support.inprocess import load
from unbroken import Job, at_step, current_step, events
from unbroken.agent.following.event_feed import EventFeed
from unbroken.checkpoint.records.logs import history_log
from unbroken.checkpoint.store import open_store
from unbroken.errors import Refused
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.reference import build_whole, evaluate
from unbroken.numerics.step_result import evaluation_loss


def figures(model: Model, step: int, micro_batches: int) -> tuple[float | None, float, events.Metrics]:
    evaluated = evaluate(model, step, micro_batches)
    return evaluated.loss, evaluated.count, evaluated.metrics


def scores(told: Sequence[Event]) -> dict[int, tuple[float, int]]:
    found: dict[int, tuple[float, int]] = {}
    for event in (event for event in told if event["event"] == "evaluated"):
        assert found.setdefault(event["step"], (event["loss"], event["count"])) == (event["loss"], event["count"])
    return found


def test_it_is_the_plain_loss_in_eval_mode_and_each_module_gets_its_own_mode_back() -> None:
    examples = torch.utils.data.TensorDataset(x := torch.randn(7, 4), y := torch.randn(7, 4))
    job = Job(
        layers=[lambda: nn.Sequential(nn.Linear(4, 4), nn.Dropout(0.5), nn.BatchNorm1d(4).eval())] * 2,
        dataset=examples,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named]),
        global_batch=6,
        micro_batch=3,
        steps=1,
        eval_dataset=examples,
        eval_every=1,
    )
    build_whole(model := empty_model(job))
    loss, count, _ = figures(model, 0, micro_batches=3)
    assert [module.training for module in model.layers[1].modules()] == [True, True, True, False]
    plain = nn.Sequential(*model.layers.values()).eval()
    assert (loss, count) == (pytest.approx((plain(x) - y).square().sum().item() / 7), 7)
    with pytest.raises(Refused, match="go together"):
        dataclasses.replace(job, eval_every=None)


def test_a_loss_that_is_not_finite_can_be_recorded() -> None:
    assert evaluation_loss([{0: (math.inf, 1.0)}, {1: (-math.inf, 1.0)}]) == (None, 2)


def test_kills_change_no_evaluation_and_leave_no_gap(tmp_path: Path) -> None:
    given = {"steps": 61, "spikes": True}
    flags = ("--stages", 2, "--max-stages", 2, "--schedule", "interleaved", "--save-every", 4)
    with Trial(tmp_path, *flags, deadline=20, job=VARIED, every=3, **given) as trial:
        run = trial.run(4)
        settled(run, 4)
        victim = trial.arm("evaluating", "kill").fired().pid
        coordinator = boss(settled(run, 4, without=[victim]))
        trial.arm("evaluating", "kill", coordinator).fired()
        stage = dp_groups(settled(run, 4, without=[coordinator]))[0]
        for pid in stage:
            os.kill(pid, signal.SIGSTOP)  # So that none can give its layers away.
        for pid in stage:
            os.kill(pid, signal.SIGKILL)
        run.wait_for("restored")
        trial.arm("evaluating-the-end", "kill")
        trial.finish(run)
    single = unbroken("reference", VARIED, "--dir", tmp_path / "single", "--json", *sets(every=3, **given))
    assert single.bits() == reference(VARIED, *sets(**given))
    expected = scores(single.events)
    assert list(expected) == [*range(0, 61, 3), 61]
    assert scores(run.events) == scores(unbroken("history", trial.directory).events) == expected
    assert f"{expected[61][0]:.4f} at step 61" in unbroken("status", trial.directory).output
    assert "22 of them compared" in unbroken("verify", trial.directory, "--against", tmp_path / "single").output

    (log,) = (tmp_path / "single" / "history").iterdir()
    lines = [line for line in log.read_text().splitlines() if repr(expected[3][0]) not in line]
    log.write_text("\n".join(lines).replace(repr(expected[6][0]), "0.5"))
    result = unbroken("verify", tmp_path / "single", "--against", trial.directory, status=1).output
    assert "lacks the evaluation of step 3" in result and "the evaluation of step 6 differs" in result
    again = unbroken("reference", VARIED, "--dir", tmp_path / "single", "--json", *sets(every=30, **given))
    assert "changes the evaluation after step 61" in again.output
    assert scores(again.events) == {step: expected[step] for step in (0, 30, 60, 61)}


def test_a_host_that_was_out_of_touch_shows_the_evaluations_that_it_missed(tmp_path: Path) -> None:
    story: list[events.Event] = []
    for step in (1, 2, 3):
        evaluated = events.Evaluated(0, step - 1, 1.0, 1)
        story += [evaluated, events.Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0, None, evaluated)]
    story += [events.Evaluated(0, 3, 1.0, 1), events.Finished(0, 3, "hash")]
    log, shown = history_log(store := open_store(str(tmp_path)), 1), []
    for event in story:
        log.append(event)
    log.flush()
    feed = EventFeed(store, shown.append)
    for event in (*story[:2], story[-1]):
        feed.put(event)
    feed.close()
    assert shown == [event.brief() if isinstance(event, events.Stepped) else event for event in story]


def test_a_cache_that_outlives_an_evaluation_is_refused_unless_training_drops_it(tmp_path: Path) -> None:
    job = JOBS / "eval_cache.py", "--dir", tmp_path
    refusal = unbroken("reference", *job, *sets(drops=False), status=2).errors
    assert "layer 1 (Cached)" in refusal and "earlier evaluations" in refusal
    unbroken("reference", *job, *sets(drops=True))


@pytest.mark.parametrize("exchange", ["torch", "zeromq"])
def test_a_tensor_that_changes_after_it_was_sent_changes_no_loss(tmp_path: Path, exchange: str) -> None:
    """Gloo reads a layer's buffer late. Over ZeroMQ, the job garbles a message of the first and the last evaluation."""
    (marks := tmp_path / "marks").mkdir()
    job, flags = JOBS / "reused_buffer.py", ("--workers", 2, "--stages", 2, "--deadline", 60, "--exchange", exchange)
    single = unbroken("reference", job, "--dir", tmp_path / "single", "--json")
    run = unbroken("run", job, "--dir", tmp_path / "run", "--json", *flags, env={"GARBLED": str(marks)})
    assert run.bits() == single.bits() and scores(run.events) == scores(single.events)
    assert sorted(os.listdir(marks)) == (["0", "2"] if exchange == "zeromq" else [])


def test_a_cache_is_dropped_between_two_evaluations_that_no_training_pass_separates() -> None:
    """As for the last two evaluations of a run, or on a worker that caught up by applying updates."""
    build_whole(model := empty_model(load("subtle", case="a cache that training drops")))
    figures(model, 0, micro_batches=4)
    build_whole(fresh := empty_model(model.job))
    for one in (model, fresh):
        one.layers[1].bias.data.add_(1)
    assert figures(model, 1, micro_batches=4) == figures(fresh, 1, micro_batches=4)


def test_dropping_caches_leaves_the_held_out_batch_as_it_was() -> None:
    build_whole(model := empty_model(load("subtle", case="a batch in an object")))
    assert figures(model, 0, micro_batches=4) == figures(model, 1, micro_batches=4)


def test_a_run_whose_steps_are_lowered_to_a_checkpoint_evaluates_it_once(tmp_path: Path) -> None:
    job = VARIED, "--json", *sets(every=100)
    unbroken("run", *job, *sets(steps=4), "--dir", tmp_path / "run", "--save-every", 2)  # The first is never put off.
    lowered = unbroken("run", *job, *sets(steps=2), "--dir", tmp_path / "run", "--from-save", 2)
    single = unbroken("reference", *job, *sets(steps=2), "--dir", tmp_path / "single")
    assert scores(lowered.events) == {2: scores(single.events)[2]}
    again = unbroken("run", *job, *sets(steps=2), "--dir", tmp_path / "run", "--workers", 0)
    assert again.all("finished") and not again.all("evaluated")

    store = open_store(str(tmp_path / "single"))
    for name in store.list("history/"):
        lines = store.get(name).splitlines(keepends=True)
        store.put(name, b"".join(x for x in lines if b'"saved"' not in x and b'"evaluated"' not in x))
    assert "lacks the evaluation of step 2" in unbroken("verify", tmp_path / "single", status=1).output


def test_an_evaluation_has_the_values_that_its_own_step_has_left(tmp_path: Path) -> None:
    flags = "--dir", tmp_path, "--workers", 2, "--stages", 2, "--deadline", 60, "--json"
    evaluations = unbroken("run", JOBS / "annealed.py", *flags).all("evaluated")
    seen = {event["step"]: set(event["metrics"].values()) for event in evaluations}
    assert seen == {0: {1}, 2: {2}, 4: {4}, 6: {6}}


@pytest.mark.parametrize("owner", ["layer", "loss"])
def test_an_evaluation_lacks_a_flag_that_the_next_step_sets_for_good(tmp_path: Path, owner: str) -> None:
    """The job is refused, unless it declares the flag."""
    refused = unbroken("run", JOBS / "gated.py", *sets(owner=owner), "--dir", tmp_path / "run", status=2)
    assert '`unchecked=["is_hard"]`' in refused.errors
    job = JOBS / "gated.py", "--json", *sets(owner=owner, unchecked="is_hard")
    run = unbroken("run", *job, "--dir", tmp_path / "run", "--workers", 1, "--deadline", 60)
    expected = scores(unbroken("reference", *job, "--dir", tmp_path / "reference").events)
    assert scores(run.events) == expected and set(expected) == {0, 2, 4, 6, 8}


def test_an_evaluation_lacks_a_flag_that_the_next_step_sets() -> None:
    class Gate(nn.Linear):
        is_hard = False

        def forward(self, x: torch.Tensor) -> torch.Tensor:
            if self.training:
                self.is_hard = current_step() > 4
            return super().forward(x) * (10 if self.is_hard else 1)

    data = torch.utils.data.TensorDataset(torch.ones(4, 2), torch.ones(4, 2))
    job = Job(
        layers=[lambda: Gate(2, 2)],
        dataset=data,
        eval_dataset=data,
        eval_every=2,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named]),
        global_batch=2,
        micro_batch=2,
        steps=8,
    )
    build_whole(model := empty_model(job))
    model.step_readers = (0,)
    before = figures(model, 2, micro_batches=2)
    with at_step(5):
        model.layers[0](torch.ones(2))
    assert figures(model, 4, micro_batches=2) == before


def test_an_evaluation_without_items_has_no_loss_even_in_a_stored_run() -> None:
    stored = msgspec.json.decode(
        '{"event": "evaluated", "time": 0, "step": 0, "loss": 0.0, "count": 0}', type=events.Evaluated
    )
    assert (stored.loss, stored.count) == evaluation_loss([{0: (0.0, 0.0)}]) == (None, 0)
