"""What it adds to a step if some hosts have far thinner links than the others. All of a host's workers share its link.

coordinator/balancer/thin_links.py finds those hosts.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from unbroken.plan import butterfly
from unbroken.plan.candidate import CandidateLayout, ThinLink, WorkerSpec
from unbroken.plan.costs import Costs

_ALIKE = 4
"""Links whose rates differ by less than this factor are left out together."""


def step_seconds(seconds: float, candidate: CandidateLayout, costs: Costs) -> float:
    """The time of a step that would otherwise take `seconds`. As between sites, only activations overlap the passes."""
    passes, sums = defaultdict[ThinLink, float](float), defaultdict[ThinLink, float](float)
    stages = candidate.chunk_stages
    for chunk, (stage, (start, stop)) in enumerate(candidate.chunks()):
        group, members = candidate.dp_groups[stage], Counter[ThinLink]()
        if not group.has_thin_links:
            continue
        ends = ((start, chunk - 1), (stop, chunk + 1))
        messages = sum(costs.bytes_at_cut[cut] for cut, to in ends if 0 <= to < len(stages) and stages[to] != stage)
        for worker, quota in zip(group.workers, group.quotas, strict=True):
            if worker.thin_link:
                passes[worker.thin_link] += quota * messages
                members[worker.thin_link] += 1
        for link, count in members.items():  # A host adds up its own workers' sums first.
            sums[link] += butterfly.traffic(group.size - count + 1, int(costs.chunk(start, stop).sums / 8)).bytes
    return max(max(seconds, passes[link] / link.rate) + sums[link] / link.rate for link in passes)


def teams_without_thin_links(workers: Sequence[WorkerSpec]) -> Iterator[list[WorkerSpec]]:
    """The workers that have no thin link, and then, in case the run needs the others, all but those on the thinnest."""
    if rates := [worker.thin_link.rate for worker in workers if worker.thin_link]:
        yield [worker for worker in workers if not worker.thin_link]
        if max(rates) >= (least := _ALIKE * min(rates)):
            yield [worker for worker in workers if not worker.thin_link or worker.thin_link.rate >= least]
