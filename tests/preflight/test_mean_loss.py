"""A loss that returns a mean beside a count is refused, and no right loss is."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import pytest
import torch
from torch import Tensor, nn
from torch.nn.functional import cross_entropy, kl_div, mse_loss

from tests.support import inprocess
from unbroken.errors import Refused
from unbroken.job import Job

GENERATOR = torch.Generator().manual_seed(0)
X, LABELS = torch.randn(32, 6, 3, generator=GENERATOR), torch.randint(5, (32, 6), generator=GENERATOR)
WEIGHTS = torch.linspace(0.5, 2, 5)


def job_with(loss: Callable[[Any, Tensor], Any], micro_batch: int = 4) -> Job:
    return Job(
        layers=[lambda: nn.Linear(3, 8), lambda: nn.Linear(8, 5)],
        dataset=torch.utils.data.TensorDataset(X, LABELS),
        loss=loss,
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=8,
        micro_batch=micro_batch,
        steps=2,
    )


def tokens(output: Tensor, target: Tensor, **options: Any) -> Tensor:
    return cross_entropy(output.flatten(0, 1), target.flatten(), **options)


def contrastive(output: Tensor, reduction: str) -> Tensor:
    return cross_entropy(output[:, 0] @ output[:, 1].T, torch.arange(len(output)), reduction=reduction)


MEANS: dict[str, Callable[[Tensor, Tensor], Any]] = {
    "tokens": lambda o, t: (tokens(o, t), t.numel()),
    "examples": lambda o, t: (tokens(o, t), len(t)),
    "a constant count": lambda o, t: (tokens(o, t), 4),
    "ignored labels": lambda o, t: (tokens(o, t, ignore_index=0), (t != 0).sum()),
    "class weights": lambda o, t: (tokens(o, t, weight=WEIGHTS), WEIGHTS[t].sum()),
    "by hand": lambda o, t: (tokens(o, t, reduction="sum") / t.numel(), t.numel()),
    "squares": lambda o, t: (mse_loss(o[..., 0], t.float()), len(t)),
    "batchmean": lambda o, t: (kl_div(o.log_softmax(-1), torch.full_like(o, 0.2), reduction="batchmean"), len(t)),
    "a fixed shape": lambda o, t: (tokens(o.view(4, 6, 5), t), 24),
    "a fixed shape, by hand": lambda o, t: (tokens(o.view(4, 6, 5), t, reduction="sum") / (t >= 0).sum(), t.numel()),
    "fixed rows": lambda o, t: (tokens(o[:4], t[:4]), len(t)),
    "fixed labels": lambda o, t: (cross_entropy(o[:, 0], torch.arange(4), reduction="none").mean(), len(t)),
    "bfloat16": lambda o, t: (tokens(o.bfloat16(), t), t.numel()),
}
RIGHT: dict[str, Callable[[Tensor, Tensor], Any]] = {
    "sum": lambda o, t: (tokens(o, t, reduction="sum"), t.numel()),
    "mean times count": lambda o, t: (tokens(o, t) * t.numel(), t.numel()),
    "mean times a constant count": lambda o, t: (4 * tokens(o, t), 4),
    "mean with the count 1": lambda o, t: (tokens(o, t), 1),
    "weights and a mask": lambda o, t: (tokens(o, t, weight=WEIGHTS, ignore_index=0, reduction="sum"), (t != 0).sum()),
    "each example's mean": lambda o, t: (tokens(o, t, reduction="none").view_as(t).mean(1).sum(), len(t)),
    "contrastive": lambda o, t: (contrastive(o, "sum"), len(t)),
    "pairs": lambda o, t: (torch.cdist(o[:, 0], o[:, 1]).sum(), len(t) ** 2),
    "a sum and a small mean": lambda o, t: (tokens(o, t, reduction="sum") + 0.1 * o.square().mean(), t.numel()),
    "a large constant": lambda o, t: (tokens(o, t, reduction="sum") + 1e4, t.numel()),
    "a fixed shape": lambda o, t: (tokens(o.view(4, 6, 5), t, reduction="sum"), 24),
    "fixed rows": lambda o, t: (tokens(o[:4], t[:4], reduction="sum"), len(t)),
    "a fixed shape, multiplied back": lambda o, t: (tokens(o.view(4, 6, 5), t) * (t >= 0).sum(), t.numel()),
    "a fixed shape, and each example's mean": lambda o, t: (o.view(4, 30).square().mean(1).sum(), len(t)),
    "nothing to learn": lambda o, t: (o.sum() * 0, len(t)),
}


@pytest.mark.parametrize("kind", MEANS)
def test_a_mean_beside_a_count_is_refused_with_the_remedy(kind: str) -> None:
    with pytest.raises(Refused, match=r'returns a mean beside the count .* reduction="sum"'):
        inprocess.probe(job_with(MEANS[kind]))


@pytest.mark.parametrize("kind", RIGHT)
def test_a_right_loss_is_accepted(kind: str) -> None:
    assert len(inprocess.probe(job_with(RIGHT[kind]))) == 2


def test_the_mean_of_a_single_example_is_its_sum() -> None:
    assert inprocess.probe(job_with(MEANS["examples"], micro_batch=1))


def test_rows_that_are_time_steps_may_be_averaged() -> None:
    def time_first(examples: list[tuple[Tensor, Tensor]]) -> list[Tensor]:
        return [torch.stack(column, dim=1) for column in zip(*examples, strict=True)]

    for examples in (4, 6):
        job = job_with(lambda o, t: (o.square().mean((0, 2)).sum(), t.shape[1]), examples)
        assert inprocess.probe(replace(job, collate=time_first))


class Reducing(nn.Linear):
    def __init__(self, reduce: Callable[[Tensor], Tensor]) -> None:
        super().__init__(8, 5)
        self.reduce = reduce

    def forward(self, x: Tensor) -> Tensor:
        return self.reduce(super().forward(x).square())


def test_a_last_layer_that_computes_the_loss_is_checked_too() -> None:
    job = job_with(lambda output, target: (output, len(target)))
    assert inprocess.probe(replace(job, layers=[job.layers[0], lambda: Reducing(torch.sum)]))
    with pytest.raises(Refused, match="returns a mean"):
        inprocess.probe(replace(job, layers=[job.layers[0], lambda: Reducing(torch.mean)]))


@pytest.mark.parametrize("micro_batch", [2, 4])
@pytest.mark.parametrize("kind", ["names", "list", "packed"])
def test_a_sum_over_a_ragged_batch_is_told_from_a_mean(kind: str, micro_batch: int) -> None:
    def collate(examples: list[tuple[Tensor, Tensor]]) -> tuple[Tensor, Any]:
        x, y = torch.utils.data.default_collate(examples)
        if kind == "packed":
            return x.flatten(0, 1)[None], y.flatten()
        return x, list(y) if kind == "list" else (y, ["code"] * len(y))

    def summed(output: Tensor, target: Any) -> tuple[Tensor, int]:
        if kind == "packed":
            z_loss = 1e-4 * len(target) * output.squeeze(0).logsumexp(-1).mean()
            return cross_entropy(output.squeeze(0), target, reduction="sum") + z_loss, len(target)
        if kind == "list":
            return sum(map(cross_entropy, output, target)), len(target)
        each = cross_entropy(output.transpose(1, 2), target[0], reduction="none").sum(1)
        return sum(each[row] * {"code": 1 / micro_batch}[name] for row, name in enumerate(target[1])), target[0].numel()

    def mean(output: Tensor, target: Any) -> tuple[Tensor, int]:
        total, count = summed(output, target)
        return total / count, count

    assert inprocess.probe(replace(job_with(summed, micro_batch), collate=collate))
    with pytest.raises(Refused, match="returns a mean"):
        inprocess.probe(replace(job_with(mean, micro_batch), collate=collate))


def with_random_negatives(output: Tensor, target: Tensor) -> Tensor:
    rows, scores = torch.arange(len(output)), output[:, 0]
    first, second = (scores[rows, torch.randint(5, rows.shape)] for _ in range(2))
    return nn.functional.softplus(first + second - scores[rows, target[:, 0]])


def of_two_views(output: Tensor, target: Tensor) -> Tensor:
    views = nn.functional.normalize(torch.cat([output[:, 0], output[:, 1]]))
    scores = (views @ views.T / 0.2).masked_fill(torch.eye(len(views), dtype=torch.bool), -1e9)
    return cross_entropy(scores, torch.arange(len(views)).roll(len(output)), reduction="none")


TERMS: dict[str, Callable[[Tensor, Tensor], Tensor]] = {
    "contrastive": lambda o, t: contrastive(o, "none"),
    "two views": of_two_views,
    "random negatives": with_random_negatives,
    "a random mask": lambda o, t: tokens(o, t, reduction="none")[torch.rand(t.numel()) < 0.5],
    "noise": lambda o, t: (o - torch.randn_like(o)).square().flatten(),
}


@pytest.mark.parametrize("micro_batch", [2, 4, 8])
@pytest.mark.parametrize("kind", TERMS)
def test_terms_that_are_random_or_depend_on_other_rows_must_be_summed(kind: str, micro_batch: int) -> None:
    def job(reduce: Callable[[Tensor], Tensor]) -> Job:
        return job_with(lambda o, t: (reduce(terms := TERMS[kind](o, t)), len(terms)), micro_batch)

    assert inprocess.probe(job(torch.sum))
    assert inprocess.probe(job(lambda terms: terms.mean() * len(terms)))
    with pytest.raises(Refused, match="returns a mean"):
        inprocess.probe(job(torch.mean))


@pytest.mark.parametrize("labels", [0, 1])
def test_a_first_micro_batch_with_too_few_labels_hides_no_mean(labels: int) -> None:
    def job(divisor: Callable[[Tensor], Any]) -> Job:
        whole = job_with(lambda o, t: (tokens(o, t, reduction="sum") / divisor(t >= 0), (t >= 0).sum()))
        return replace(whole, dataset=torch.utils.data.TensorDataset(X, sparse), shuffle=False)

    sparse = LABELS.clone()
    sparse.view(-1)[labels:24] = -100
    assert inprocess.probe(job(lambda mask: 1))
    with pytest.raises(Refused, match="returns a mean"):
        inprocess.probe(job(lambda mask: mask.sum().clamp(min=1)))
