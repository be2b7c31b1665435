"""Throw-away: switches rules from step to step."""
import os, random
STEP = [0]
NAMES = os.environ.get("TRIAL", "").split(",")
def arm(name, count=2, default=1, step=None):
    step = STEP[0] if step is None else step
    if name not in NAMES:
        return default
    order = list(range(count)) * 2
    random.Random(f"{name}{step // len(order)}").shuffle(order)
    return order[step % len(order)]
