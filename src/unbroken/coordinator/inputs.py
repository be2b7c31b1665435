"""Compares what the workers used for one step: their learning rates, and the micro-batches that they loaded."""

from collections.abc import Iterable, Mapping

from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.step_result import StepStats

_SAME_JOB = "Give every host the same job files and the same --set."


def input_difference(step: int, votes: Mapping[str, StepStats], order: DataOrder) -> str:
    """Says which workers differ in what, or returns ""."""
    if pair := _two_that_differ((worker, stats.rate) for worker, stats in votes.items()):
        return f"At step {step}, workers {pair} got different values from learning_rate. {_SAME_JOB}"
    if pair := _two_that_differ((worker, stats.rates) for worker, stats in votes.items() if stats.rates):
        return f"Up to step {step}, workers {pair} have different schedules for the learning rate. {_SAME_JOB}"
    loads: dict[int, list[tuple[str, object]]] = {}
    for worker, stats in votes.items():
        for micro_batch, hashed in stats.batches:
            loads.setdefault(micro_batch, []).append((worker, hashed))
    for micro_batch, loaded in loads.items():
        if pair := _two_that_differ(loaded):
            examples = [order.example(position) for position in order.positions(step, micro_batch)]
            return (
                f"At step {step}, workers {pair} loaded different data for the examples {examples}. Give every host "
                "the same copy of the data set. If they have it, the data set or collate depends on earlier reads, or "
                "leaves memory uninitialised, as torch.empty does."
            )
    return ""


def describe_unhashed_rates(step: int) -> str:
    return (
        f"The job's schedule is too long, or too slow, to be computed ahead as far as step {step}. From here on, a "
        "resume compares only samples of the learning rates, and so do hosts if the job has an lr_scheduler."
    )


def _two_that_differ(values: Iterable[tuple[str, object]]) -> str:
    workers = {repr(value): worker for worker, value in values}  # As text, so that NaN equals NaN.
    return " and ".join(sorted(workers.values())[:2]) if len(workers) > 1 else ""
