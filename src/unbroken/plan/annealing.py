"""A wider search for cuts and pools. Where layers are few and uneven, the best is often many moves from any guess."""

import math
import random
from collections.abc import Callable

from unbroken.plan.drafts import Draft, Pool

_HEAT = 0.05
"""At first, a draft that is so much slower is still taken one time in three."""


def annealed(draft: Draft, seconds: Callable[[Draft], float], smallest_pool: int, tries: int) -> Draft:
    """The best that it meets. Its dice are seeded, so the same draft gives the same answer."""
    dice, best, least = random.Random(0), draft, seconds(draft)
    current = least
    for turn in range(tries):
        other = _changed(draft, dice, smallest_pool)
        allowed = current * (1 - _HEAT * (1 - turn / tries) * math.log(1 - dice.random()))
        if (taken := seconds(other)) < allowed:
            draft, current = other, taken
            best, least = (draft, current) if current < least else (best, least)
    return best


def _changed(draft: Draft, dice: random.Random, smallest_pool: int) -> Draft:
    """With one cut somewhere else, or one worker, or both."""
    cuts, pools, what = list(draft.cuts), list(draft.pools), dice.random()
    if what < 0.8:
        cuts.remove(dice.choice(cuts[1:-1]))
        cuts.append(dice.choice([cut for cut in range(1, draft.cuts[-1]) if cut not in cuts]))
    giver, taker = dice.sample(range(len(pools)), 2)
    if what > 0.6 and len(pools[giver].workers) > smallest_pool:
        *kept, moved = pools[giver].workers
        pools[giver] = Pool(tuple(kept), pools[giver].micro_batches)
        pools[taker] = Pool((*pools[taker].workers, moved), pools[taker].micro_batches)
    return Draft(tuple(sorted(cuts)), tuple(pools))
