"""Predicts the step time of a candidate layout, and sets its in-flight limits and split backward passes.

The constants were measured on the settings of benchmarks/README.md. See journal/planner.md and idle-hosts.md.
"""

import math
from bisect import bisect
from collections import Counter
from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate, pairwise
from statistics import fmean

from unbroken.plan import butterfly, thin_links
from unbroken.plan.candidate import CandidateGroup, CandidateLayout
from unbroken.plan.costs import ChunkCost, Costs, held_bytes, is_lockstep
from unbroken.plan.layout import Chunk, Layout, LayoutConfig, can_run_both_ways
from unbroken.plan.schedule import TRAITS, schedule_of, stage_of_chunk
from unbroken.plan.sites import SiteLinks
from unbroken.preflight.profile import JobProfile

_PASS_OVERHEAD_SECONDS = 0.0003
_LOCAL_BYTES_PER_SECOND, REMOTE_BYTES_PER_SECOND = 2400e6, 150e6
"""The rates at which a worker sends or receives: within a machine, and between hosts until the run has measured it."""
_MESSAGE_OVERHEAD_BYTES = 100e3
"""The fixed cost of a message, as a number of extra bytes."""
_UPDATE_BYTES_PER_SECOND = 350e6
"""Accumulator bytes per second for a step's zeroing, gradient norm, optimizer update and hashes together."""
_BULK_UPDATE_BYTES_PER_SECOND, _BULK_LOCAL_BYTES_PER_SECOND = 1600e6, 4800e6
"""The update and local rates for `ChunkCost.bulk`, which needs fewer calls by the byte. The remote rate is the same."""
_LOCAL_BUBBLE_FACTOR, _REMOTE_BUBBLE_FACTOR = 1.4, 1.6
"""Real over ideal pipeline bubble, which jitter lengthens."""
_STARVED_SHARE, _FAN_OUT_SHARE = 0.55, 0.25
"""How much of two waits really lengthens a step between hosts: for the first gradient, and for a smaller group."""
_SOFT_MAXIMUM = 20
"""The power with which the stages' finishing times are averaged. With jitter, any late stage may be the last."""
_HIDDEN_ROUNDING = 0.07
"""Between hosts, quotas that rounding leaves this uneven cost nothing, since speeds change by more within a step."""
_CHUNK_DELAY = 0.015
"""The share that each further chunk of a stage adds to a step between hosts, as a micro-batch meets more stragglers."""
_UNDELAYED_CHUNKS, _FEW_WORKERS = 8, 32
"""Up to this many chunks showed no such delay in a bidirectional pipeline, or with few workers. Otherwise, half."""
_ALL_REDUCE_DELAY, _SMALL_GROUP = 0.2, 20
"""A larger group's all-reduce waits for its slowest member at each hop. Each doubling adds this share."""
_ONE_WAY_DELAY, _MANY_WORKERS = 0.45, 128
"""With one chunk, a worker has no other work while a gradient is late, and the step waits for the worst of all routes.
Each doubling beyond so many workers adds this share of a micro-batch's round trip. See journal/rerouting.md."""
_HOST_JITTER = 0.13
"""The relative deviation of a separate host's time for one micro-batch. It adds up over a step as a random walk."""
_HOST_DRIFT = 0.22
"""The relative deviation of a separate host's speed over a whole step. It averages out in a large group."""
_DRAIN_COVER = 1.5
"""Enough weight gradients are deferred to fill this many times the pipeline's drain."""
_LOCAL_SPLIT_GAIN = 0.4
"""The largest share of the drain that deferred weight gradients really fill, given jitter."""
_MIN_DEFERRABLE_SHARE = 0.05
"""With --schedule auto, backward passes are split only if more than this share of all compute can be deferred."""
_MIN_BIDIRECTIONAL_REPLICAS = 3
"""The smallest that a data-parallel group may become, in a bidirectional pipeline that the user did not ask for."""
_MOST_LOCAL_BIDIRECTIONAL_SPLITS = 3
"""Its chunks are twice as large as a V's, and so is the memory of each deferred weight gradient."""
_IN_FLIGHT_OPTIONS = ((2.0, 1.0), (1.4, 1.02), (1.0, 1.07), (0.85, 1.2), (0.7, 1.4), (0.5, 1.8), (0.0, math.inf))
"""In-flight limits, as multiples of the least that keeps all later workers busy, each with its factor on step time."""
_RUN_AHEAD_OPTIONS = ((4.0, 0.99), (3.0, 0.99))
"""Higher limits for separate hosts with one chunk per stage. If a neighbour is late, only running ahead gives work."""


class CostModel:
    """The step time of one job's candidate layouts, on one kind of network."""

    def __init__(
        self, profile: JobProfile, costs: Costs, config: LayoutConfig, local: bool, link: float, sites: SiteLinks
    ) -> None:
        """`local` says that all workers share one machine. Otherwise they send and receive at `link` bytes a second."""
        self._sites = sites
        self._profile, self._costs, self._config, self._local = profile, costs, config, local
        self._traits, self._micro_batches = TRAITS[config.schedule], profile.order.micro_batches
        self._rate = _LOCAL_BYTES_PER_SECOND if local else link
        whole = costs.chunk(0, len(profile.layers))
        deferrable = whole.worth_deferring_locally if local else whole.deferrable
        splitting_pays = deferrable / max(whole.seconds, 1e-12) > _MIN_DEFERRABLE_SHARE
        self._may_split = self._traits.splits_backward or (config.schedule == "auto" and splitting_pays)

    def step_seconds(self, candidate: CandidateLayout) -> float:
        """The predicted step time. Infinite if the candidate does not fit its workers' memory or has too few stages."""
        fit = self._in_flight_limits(candidate)
        return self.seconds_ignoring_memory(candidate, min(fit[1], len(candidate.dp_groups))) if fit else math.inf

    def fits(self, candidate: CandidateLayout) -> bool:
        """Whether the step time is finite. That is far quicker to tell than the time itself."""
        lowest_limits = self._limits([0] * len(candidate.chunk_stages), 0)
        return self._has_enough_stages(candidate) and self._fits(candidate, lowest_limits)

    def _has_enough_stages(self, candidate: CandidateLayout) -> bool:
        return len(candidate.dp_groups) >= self._config.stages or self.is_bidirectional(candidate)

    def lacks_memory(self, candidate: CandidateLayout) -> bool:
        """Whether workers would wait because their neighbours have no room for enough micro-batches in flight."""
        fit = self._in_flight_limits(candidate)
        return fit is None or fit[1] > dict(_IN_FLIGHT_OPTIONS)[1.0]

    def seconds_ignoring_memory(self, candidate: CandidateLayout, slowdown: float = 1.0) -> float:
        loads, chunk_seconds = self.loads(candidate)
        predict = self._seconds_on_one_machine if self._local else self._seconds_between_hosts
        seconds = slowdown * max(predict(candidate, loads, chunk_seconds), sum(chunk_seconds))
        if any(dp_group.has_thin_links for dp_group in candidate.dp_groups):
            seconds = thin_links.step_seconds(seconds, candidate, self._costs)
        if candidate.spans_sites:
            return self._sites.step_seconds(seconds, candidate, self._costs, self.is_bidirectional(candidate))
        return seconds

    def _seconds_on_one_machine(
        self, candidate: CandidateLayout, loads: Sequence[float], chunk_seconds: Sequence[float]
    ) -> float:
        """The busiest stage's load, plus the bubble as the pipeline fills and drains."""
        dp_groups = candidate.dp_groups
        # By stage: the seconds of its longest chunk, of that chunk's forward pass, and of all that it can defer.
        longest, forward, deferrable = ([0.0] * len(dp_groups) for _ in range(3))
        for seconds, (stage, (start, stop)) in zip(chunk_seconds, candidate.chunks(), strict=True):
            cost, slowness = self._costs.chunk(start, stop), dp_groups[stage].size / dp_groups[stage].total_speed
            deferrable[stage] += self._deferrable(cost) * dp_groups[stage].makespan
            if seconds * slowness > longest[stage]:
                longest[stage] = seconds * slowness
                forward[stage] = slowness * (cost.forward + (seconds - cost.seconds) / 2)
        # A small group needs several passes to give each worker of a large group its first micro-batch.
        largest = max(dp_group.size for dp_group in dp_groups)
        ramp = max(longest[stage] * (largest / dp_group.size - 1) for stage, dp_group in enumerate(dp_groups))
        finish, all_longest, all_forward = 0.0, sum(longest), sum(forward)
        for stage, load in enumerate(loads):
            # Each stage waits for the others' passes, so a stage that is nearly the busiest may finish last.
            fill = all_forward - forward[stage]
            drain = all_longest - longest[stage] - fill
            bubble = fill + drain - _LOCAL_SPLIT_GAIN * min(drain, deferrable[stage] / _DRAIN_COVER) + ramp / 2
            finish = max(finish, load + _LOCAL_BUBBLE_FACTOR * bubble)
        # A little of the other stages' loads counts too: they delay the busiest whenever they jitter.
        busiest = max(loads)
        delay: float = (math.fsum((load / busiest) ** 24 for load in loads) ** (1 / 96) - 1) * busiest
        return finish + delay

    def _seconds_between_hosts(
        self, candidate: CandidateLayout, loads: Sequence[float], chunk_seconds: Sequence[float]
    ) -> float:
        """The longest chain of work through any stage, plus the wait for stragglers.

        An early stage starts first and ends last, so all others wait for its passes, and for its all-reduce. A later
        stage all-reduces, and computes its deferred weight gradients, while the pipeline drains.
        """
        dp_groups, forwards, backwards = self._dp_groups(candidate), [], []
        passes, deferred = [0.0] * len(dp_groups), [0.0] * len(dp_groups)
        closing = list(loads)  # Without the passes, that leaves the all-reduce and the update.
        for chunk, (stage, ends) in enumerate(candidate.chunks()):
            cost, seconds, dp_group = self._costs.chunk(*ends), chunk_seconds[chunk], dp_groups[stage]
            forward, deferrable = cost.forward + (seconds - cost.seconds) / 2, self._deferrable(cost) * (chunk > 0)
            forwards.append(_REMOTE_BUBBLE_FACTOR * forward / dp_group.mean_speed)
            backwards.append(_REMOTE_BUBBLE_FACTOR * (seconds - forward - deferrable) / dp_group.mean_speed)
            makespan = max(self._micro_batches / dp_group.total_speed, (1 - _HIDDEN_ROUNDING) * dp_group.makespan)
            passes[stage] += seconds * makespan
            deferred[stage] += deferrable * makespan
            closing[stage] -= seconds * dp_group.makespan
        finishes, fill, drain, round_trip = [], 0.0, 0.0, sum(forwards) + sum(backwards)
        is_bidirectional = self.is_bidirectional(candidate)
        largest_from = [*accumulate((dp_group.size for dp_group in reversed(dp_groups)), max)][::-1]
        for stage, dp_group in enumerate(dp_groups):  # A stage's first chunk has the stage's number.
            closing[stage] *= 1 + _ALL_REDUCE_DELAY * max(math.log2(dp_group.size / _SMALL_GROUP), 0)
            round_trip -= forwards[stage] + backwards[stage]
            # With one chunk, a worker may run out of forward passes before its first gradient comes back.
            ahead = forwards[stage] / _REMOTE_BUBBLE_FACTOR * max(self._micro_batches / dp_group.size - 1, 0)
            starved = _STARVED_SHARE * max(round_trip - ahead, 0.0) if candidate.chunks_per_stage == 1 else 0.0
            if is_bidirectional:
                # While micro-batches travel from its first chunk to its second, and back, it has only the first's work.
                away = sum(forwards[stage + 1 : -1 - stage]) + sum(backwards[stage + 1 : -1 - stage])
                ahead = chunk_seconds[stage] * (self._micro_batches - dp_group.size) / dp_group.total_speed
                starved = _STARVED_SHARE * max(away - max(ahead, 0.0) - deferred[stage], 0.0)
            finishes.append(fill + starved + passes[stage] + max(closing[stage], drain - deferred[stage]))
            # A small group needs several passes to give each worker of a large group its first micro-batch.
            rounds = 1 + _FAN_OUT_SHARE * (largest_from[stage] / dp_group.size - 1)
            fill, drain = fill + rounds * forwards[stage], max(drain, closing[stage]) + rounds * backwards[stage]
        last = max(finishes)
        soft: float = fmean((finish / last) ** _SOFT_MAXIMUM for finish in finishes) ** (1 / _SOFT_MAXIMUM)
        seconds = soft * last + self._straggler_seconds(candidate.world_size, loads)
        if candidate.chunks_per_stage == 1:
            doublings = max(math.log2(candidate.world_size / _MANY_WORKERS), 0)
            seconds += _ONE_WAY_DELAY * doublings * sum(chunk_seconds) * (1 - 1 / len(dp_groups))
        is_wide_v = candidate.world_size > _FEW_WORKERS and not is_bidirectional
        undelayed = max(len(dp_groups), _UNDELAYED_CHUNKS // 2 if is_wide_v else _UNDELAYED_CHUNKS)
        return seconds * (1 + _CHUNK_DELAY * max(len(chunk_seconds) - undelayed, 0))

    def loads(self, candidate: CandidateLayout) -> tuple[list[float], list[float]]:
        """The seconds that each stage is busy in a step, and the seconds that each chunk takes for one micro-batch."""
        dp_groups, bidirectional = self._dp_groups(candidate), self.is_bidirectional(candidate)
        per_micro_batch, per_step, chunk_seconds = [0.0] * len(dp_groups), [0.0] * len(dp_groups), []
        for chunk, (stage, (start, stop)) in enumerate(candidate.chunks()):
            cost = self._costs.chunk(start, stop)
            chunk_seconds.append(cost.seconds + 2 * _PASS_OVERHEAD_SECONDS)
            per_step[stage] += self._reduce_and_update_seconds(cost.sums, cost.bulk, dp_groups[stage].size)
            if chunk and (bidirectional or candidate.chunk_stages[chunk - 1] != stage):
                transfer = 2 * (self._profile.layers[start - 1].output + _MESSAGE_OVERHEAD_BYTES) / self._rate
                chunk_seconds[chunk] += transfer
                chunk_seconds[chunk - 1] += transfer
        for tie in self._profile.ties:
            # Each of its chunks has been charged for a tied weight above. But a stage has one copy, which it
            # all-reduces with the workers of all the stages that have one.
            chunks = {bisect(candidate.cuts, layer) - 1 for layer in tie.layers}
            uses, (_, sums, bulk) = Counter(candidate.chunk_stages[chunk] for chunk in chunks), held_bytes(tie.cost)
            shared = self._reduce_and_update_seconds(sums, bulk, sum(dp_groups[stage].size for stage in uses))
            for stage, count in uses.items():
                per_step[stage] += shared - count * self._reduce_and_update_seconds(sums, bulk, dp_groups[stage].size)
        for stage, seconds in zip(candidate.chunk_stages, chunk_seconds, strict=True):
            per_micro_batch[stage] += seconds
        loads = [per_micro_batch[s] * g.makespan + per_step[s] / g.slowest_speed for s, g in enumerate(dp_groups)]
        return loads, chunk_seconds

    def is_bidirectional(self, candidate: CandidateLayout) -> bool:
        """Whether a V runs as two opposite pipelines: on request, or because only then does it have --stages stages."""
        if candidate.chunks_per_stage != 2:
            return False
        replicas = min(dp_group.size for dp_group in candidate.dp_groups)
        needed = len(candidate.dp_groups) < self._config.stages and replicas >= _MIN_BIDIRECTIONAL_REPLICAS
        return (self._traits.bidirectional or needed) and can_run_both_ways(self._micro_batches, replicas)

    def to_layout(self, candidate: CandidateLayout) -> Layout:
        """Completes a candidate whose step time is finite."""
        fit = self._in_flight_limits(candidate)
        assert fit is not None
        limits, splits = fit[0], self._splits(candidate)
        if not self._fits(candidate, [limit + max(limit, split) for limit, split in zip(limits, splits, strict=True)]):
            splits = list(map(min, limits, splits))  # More would take the memory that a repair needs.
        schedule = schedule_of(
            self._config.schedule,
            interleaved=candidate.chunks_per_stage > 1,
            split=any(splits),
            bidirectional=self.is_bidirectional(candidate),
        )
        chunks = tuple(Chunk(*ends, stage, limits[i], splits[i]) for i, (stage, ends) in enumerate(candidate.chunks()))
        dp_groups = tuple(tuple(worker.id for worker in dp_group.workers) for dp_group in candidate.dp_groups)
        return Layout(chunks, dp_groups, tuple(dp_group.quotas for dp_group in self._dp_groups(candidate)), schedule)

    def _deferrable(self, cost: ChunkCost[float]) -> float:
        """The seconds of weight gradients that one backward pass through a chunk would defer."""
        return self._may_split * (cost.worth_deferring_locally if self._local else cost.deferrable)

    def _reduce_and_update_seconds(self, sums: float, bulk: float, replicas: int) -> float:
        small, bulk_weight = sums - bulk, _LOCAL_BYTES_PER_SECOND / _BULK_LOCAL_BYTES_PER_SECOND if self._local else 1
        sent = _all_reduce_bytes(small + bulk * bulk_weight, replicas, packed=not self._local)
        return small / _UPDATE_BYTES_PER_SECOND + bulk / _BULK_UPDATE_BYTES_PER_SECOND + 2 * sent / self._rate

    def _dp_groups(self, candidate: CandidateLayout) -> Sequence[CandidateGroup]:
        """The candidate's groups, with the quotas that its schedule allows."""
        return [g.both_ways for g in candidate.dp_groups] if self.is_bidirectional(candidate) else candidate.dp_groups

    def _straggler_seconds(self, workers: int, loads: Sequence[float]) -> float:
        """The wait for the slowest worker and the slowest group. The worst of n is about √(2 ln n) deviations out."""
        stages = len(loads)
        micro_batches_each = max(self._micro_batches * stages / workers, 1)
        worker = _HOST_JITTER * math.sqrt(2 * math.log(workers) / micro_batches_each)
        dp_group = _HOST_DRIFT * math.sqrt(2 * math.log(stages) * stages / workers)
        return (worker + dp_group) * math.fsum(loads) / stages

    def _splits(self, candidate: CandidateLayout) -> list[int]:
        """For each chunk, how many of a worker's last backward passes defer their weight gradients."""
        cover = _DRAIN_COVER if self._local else 2 * _DRAIN_COVER  # Separate hosts also leave gaps in mid-step.
        splits, dp_groups = [], self._dp_groups(candidate)
        stages, most = len(dp_groups), self._micro_batches
        if self._local and self.is_bidirectional(candidate):
            stages, most = 2 * stages, _MOST_LOCAL_BIDIRECTIONAL_SPLITS
        for chunk, (stage, (start, stop)) in enumerate(candidate.chunks()):
            cost = self._costs.chunk(start, stop)
            deferrable, depth = self._deferrable(cost), min(chunk, stages - 1)
            if deferrable:
                drain = depth * (cost.seconds - cost.forward - deferrable)
                wanted = cover * drain / deferrable / candidate.chunks_per_stage
            else:  # The profile is noisy, so the user's choice of schedule overrides it.
                wanted = depth * self._traits.splits_backward
            splits.append(min(math.ceil(wanted), dp_groups[stage].largest_quota, most))
        return splits

    def _in_flight_limits(self, candidate: CandidateLayout) -> tuple[list[int], float] | None:
        """The highest limit for each chunk that fits every worker's memory, and the resulting factor on step time."""
        if not self._has_enough_stages(candidate):
            return None
        stages = len(candidate.dp_groups)
        sizes = [candidate.dp_groups[stage].size for stage in candidate.chunk_stages]
        total, so_far = sum(sizes), accumulate(sizes)
        later = [(total - fed) / size for fed, size in zip(so_far, sizes, strict=True)]  # Workers that each must feed.
        may_run_ahead = 1 < stages == len(sizes) and not (self._local or self._traits.forwards_first)
        run_ahead = _RUN_AHEAD_OPTIONS if may_run_ahead else ()
        for multiple, slowdown in (*run_ahead, *_IN_FLIGHT_OPTIONS):
            # Running ahead must leave as much memory again, for repairs, offloading and checkpoints.
            copies = 2 if (multiple, slowdown) in run_ahead else 1
            if self._fits(candidate, limits := self._limits(later, multiple), copies):
                return limits, slowdown
            if multiple == 1 and self._fits(candidate, limits := self._limits(self._busy_later(candidate), 1)):
                return limits, slowdown
        return None

    def _limits(self, later: Sequence[float], multiple: float) -> list[int]:
        limit, micro_batches = self._traits.in_flight_limit, self._micro_batches
        return [limit(micro_batches, 1 + math.ceil(multiple * workers)) for workers in later]

    def _busy_later(self, candidate: CandidateLayout) -> list[float]:
        """For each chunk, the later workers that each of its own must feed, counting them only as far as they are busy.

        The slowest group sets the pace. So one more worker in another group needs no further micro-batch in flight.
        """
        groups = [candidate.dp_groups[stage] for stage in candidate.chunk_stages]
        seconds = [self._costs.chunk(*ends).seconds for ends in pairwise(candidate.cuts)]
        paces = [own / group.total_speed for own, group in zip(seconds, groups, strict=True)]
        slowest = max(*paces, 1e-12)
        busy = [group.size * pace / slowest for pace, group in zip(paces, groups, strict=True)]
        later = (sum(busy) - fed for fed in accumulate(busy))
        return [round(workers / group.size, 1) for workers, group in zip(later, groups, strict=True)]

    def _fits(self, candidate: CandidateLayout, limits: Sequence[int], copies: int = 1) -> bool:
        groups, cuts = candidate.dp_groups, candidate.cuts
        lockstep = copies == 1 and is_lockstep(limits, [group.size for group in groups])
        for group, own in zip(groups, _chunk_numbers(len(limits), len(groups)), strict=True):
            chunks = [(cuts[i], cuts[i + 1], copies * min(limits[i], group.largest_quota)) for i in own]
            if self._costs.cached_memory(tuple(chunks), lockstep) > group.memory:
                return False
        return True


@lru_cache(maxsize=256)
def _chunk_numbers(chunks: int, stages: int) -> list[list[int]]:
    """The model chunks of each stage."""
    numbers: list[list[int]] = [[] for _ in range(stages)]
    for chunk in range(chunks):
        numbers[stage_of_chunk(chunk, stages)].append(chunk)
    return numbers


def traffic(profile: JobProfile, layout: Layout, stage: int) -> tuple[float, float]:
    """The bytes that a worker of this stage sends, and also receives, in a step: point to point, and in all-reduce."""
    workers, per_micro_batch = len(layout.dp_groups[stage]), 0.0
    for before, after in pairwise(layout.chunks):
        if before.stage != after.stage or layout.bidirectional:
            message = profile.layers[before.stop - 1].output + _MESSAGE_OVERHEAD_BYTES
            per_micro_batch += message * (before.stage, after.stage).count(stage)
    sizes = (sum(profile.layers[index].cost.sum for index in chunk.layers) for chunk in layout.chunks_of(stage))
    all_reduce = sum(_all_reduce_bytes(size, workers, packed=True) for size in sizes)
    return per_micro_batch * profile.order.micro_batches / workers, all_reduce


@lru_cache(maxsize=4096)
def _all_reduce_bytes(accumulator_bytes: float, workers: int, packed: bool) -> float:
    sent = butterfly.traffic(workers, int(accumulator_bytes / 8), packed)  # An accumulator element has 8 bytes.
    return sent.bytes + sent.messages * _MESSAGE_OVERHEAD_BYTES * bool(accumulator_bytes)
