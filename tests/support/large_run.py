"""Writes the history and status of a run that is too large to perform in a test: 1,000 workers for three weeks."""

import random
import time

from unbroken import events
from unbroken.checkpoint.records.logs import history_log
from unbroken.checkpoint.records.run import Status, write_status
from unbroken.checkpoint.store import Store

WEEKS = 21 * 86400.0


def record(store: Store, steps: int, odd_name: str = "rack7", stages: int = 8) -> Status:
    """The run is still training. 16 workers are evicted (one is called `odd_name`), 9 are slow and 12 are joining."""
    rng, each = random.Random(0), WEEKS / steps
    names = [f"node{n // 8:03}-{n // 8 * 7919:06x}-{n % 8}-0" for n in range(1000)]
    missing = dict.fromkeys([odd_name, *names[400:415]], "silent for 4.1 s") | {odd_name: odd_name}
    names[415], now, generation, log = odd_name, time.time() - 1.05 * WEEKS, 1, history_log(store, 1)

    def lay_out(gone: set[str]) -> events.LaidOut:
        places = [(name, n * stages // 1000) for n, name in enumerate(names) if name not in gone]
        workers = tuple(events.PlacedWorker(name, name, 1, tuple(range(10 * s, 10 * s + 10)), s) for name, s in places)
        return events.LaidOut(now, generation, events.Process(f"node{generation:03}", generation), workers, "zb-v")

    log.append(events.Started(now, "etcd:2379", 0, None, 2 * steps))
    log.append(layout := lay_out(set()))
    for step in range(1, steps + 1):
        if step % (steps // 5) == 0 and step < steps:
            log.flush()
            generation, log = generation + 1, history_log(store, generation + 1)
        if step == steps // 2:
            log.append(events.Paused(now, 6, 8))
            log.append(events.Restored(now := now + 0.02 * WEEKS, step - 1))
        if step % (steps // 200) == 0 or rng.random() < 40 / steps:
            gone = missing if step == steps else dict.fromkeys(rng.sample(names, rng.choice([1, 1, 8, 60])), "silent")
            for name, reason in gone.items():
                log.append(events.Evicted(now, name, reason))
            now += 0.0001 * WEEKS
            log.append(layout := lay_out(set(gone)))
        loss = 1.9 + 9 / (1 + 200 * step / steps) ** 0.6 + rng.gauss(0, 0.03) + (step == 2 * steps // 3)
        log.append(events.Stepped(now := now + each, step, loss, 0.4, 4 << 20, "0" * 32, each))
        if step % (steps // 40) == 0:
            log.append(events.Evaluated(now, step, loss + 0.15, 1))
        if step % 6 == 0:
            log.append(events.Saved(now, step, ""))
            if step % 6000 == 0:
                log.flush()
    log.flush()
    slow, joining = dict.fromkeys(names[700:709], 0.52), tuple(f"spare{n}-0-0-0" for n in range(12))
    status = Status(
        now, "training", "", steps, 2 * steps, loss, steps, layout, slow, missing, odd_name, "", "", joining
    )
    write_status(store, status)
    return status
