"""Checks that silent workers are evicted in time, and no others."""

import math
from collections.abc import Iterator
from functools import partial

from .record import ELECTION, HARMLESS, MEMBERS, SLACK, STARVED, Record


class Evictions(Record):
    def able_until(self, start: float) -> float:
        """Until when there was a host, untouched by any fault, that could have evicted."""
        until = 0.0
        for pid, stream in self.streams.items():
            if stream[0]["t"] < start:
                faults = [
                    f
                    for f in self.during(start, self.close)
                    if stream[0]["host"] in f["nodes"] and f["how"] != "store" and f["pids"] is None
                ]
                until = max(until, min([f["began"] for f in faults] + [self.exits.get(pid, {"t": self.close})["t"]]))
        return min(until, self.ended(start))

    def vacancies(self) -> Iterator[tuple[float, float]]:
        """The times with no coordinator: from a fault on it until one that is not cut off makes a layout, or a step
        follows the fault's end.
        """
        layouts = self.distinct("layout")
        layouts = [
            line
            for line in layouts
            if not any(
                f["pairs"] and f["how"] not in HARMLESS and line["event"]["coordinator"]["host"] in f["nodes"]
                for f in self.during(line["t"], line["t"])
            )
        ]
        for f in (f for f in self.faults if f["leader"] and f["how"] not in HARMLESS):
            old = self.last("layout", f["began"])["event"]["coordinator"]
            signs = [
                line["t"]
                for line in layouts
                if line["event"]["time"] > f["began"] and line["event"]["coordinator"] != old
            ]
            signs += [line["t"] for line in self.of["step"] if line["event"]["time"] > f["end"] + 0.3]
            yield f["began"], min(signs, default=self.close)

    def outages(self) -> Iterator[tuple[float, float]]:
        """The times with no etcd quorum that the hosts could reach.

        A kill is logged as over only once etcd answers again.
        """
        for f in self.faults:
            if f["how"] == "cut from etcd":
                yield f["began"], f["end"]
            elif len(MEMBERS & set(f["nodes"])) > 1:
                yield f["began"], f["end"] + ELECTION * (f["how"] != "kill")

    def clock(self, start: float, end: float) -> float:
        """The seconds that count against a deadline.

        It stops with neither a coordinator nor etcd, and starts anew when a split heals.
        """
        counted, since = 0.0, start
        for began, over, anew in self.stops:
            if over > since and began < end:
                counted += max(began - since, 0)
                counted, since = 0.0 if anew and counted < self.d else counted, min(over, end)
        return counted + end - since

    def is_newcomer(self, fault: dict, name: str) -> bool:
        """Whether this is the worker that the fault stalled before any layout had named it."""
        return (
            name.startswith(fault["nodes"][0])
            and self.gone.get(name, math.inf) > fault["end"] - 0.5
            and self.workers.get(name, {"pid": fault["pids"][0]})["pid"] == fault["pids"][0]
        )

    def check_deadlines(self) -> None:
        outages, judged = list(self.outages()), set()
        stops = [
            (max(a, c), min(b, d), False) for a, b in self.vacancies() for c, d in outages if max(a, c) < min(b, d)
        ]
        self.stops = sorted(stops + [(f["began"], f["end"], True) for f in self.faults if f["how"] == "split"])
        for f in self.faults:
            start = f["began"] + 0.02 if "place" in f else f["t"]
            apart = min([f["began"]] + [g["began"] for g in self.during(start, start) if g["how"] == "split"])
            newcomer = f.get("place") == "build" and not f["silenced"]
            for worker in f["silenced"] or ([f"the newcomer on {f['nodes'][0]}"] if newcomer else []):
                is_it = partial(self.is_newcomer, f) if newcomer else worker.__eq__
                evictions = [
                    line for line in self.of["evicted"] if line["t"] > apart and is_it(line["event"]["worker"])
                ]
                seen = next(
                    (line["t"] for line in evictions if line["t"] > f["began"] or line["host"] not in f["nodes"]),
                    math.inf,
                )
                if (worker, seen) in judged or seen < f[
                    "began"
                ]:  # An earlier fault had silenced it, or the other side of a split had evicted it.
                    continue
                near = self.during(start - self.d, min(seen, start + self.d))
                before, after = (
                    self.last("layout", start),
                    next(
                        (line for line in self.of["layout"] if line["event"]["time"] > min(seen, start + self.d)), None
                    ),
                )
                struck = any(g["leader"] and g["how"] not in HARMLESS for g in near)
                changed = (
                    after
                    and before
                    and after["t"] < start + 3 * self.d
                    and after["event"]["coordinator"] != before["event"]["coordinator"]
                )
                until = min(self.able_until(start), math.inf if f["how"] == "kill" else f["end"])
                end = max(start, min(seen, until))
                counted = self.clock(start, end)
                lag = max(
                    (line["seconds"] for line in self.of["lag"] if start < line["t"] < end - counted + self.d + 1),
                    default=0,
                )
                promise = "P11" if newcomer else "P12" if f["how"] == "hang" else "P10" if struck or changed else "P9"
                if seen <= until:
                    self.delays.append((promise, counted))
                    judged.add((worker, seen))
                if counted > self.d + SLACK + min(lag, STARVED):
                    judged.add((worker, seen))
                    when = (
                        f"evicted after {seen - start:.2f} s"
                        if seen <= until
                        else f"not evicted in {until - start:.1f} s"
                    )
                    when += f", of which {counted:.2f} s count" * (end - start - counted > 0.01)
                    others = ", ".join(
                        f"{g['how']} of {'the coordinator on ' * g['leader']}{'+'.join(g['nodes'])} at "
                        f"{g['began'] - start:+.2f} s"
                        for g in near
                        if g is not f and g["end"] > start - 0.5
                    )
                    self.broken(
                        promise,
                        start,
                        f"{worker} ({f['how']}{', with the coordinator' * f['leader']}) was {when}; the deadline is "
                        f"{self.d} s" + f" [{others}]" * bool(others),
                    )

    def check_innocents(self) -> None:
        self.totals["evictions"] = len(self.distinct("evicted"))
        for line in self.distinct("evicted"):
            name, t = line["event"]["worker"], line["event"]["time"]
            worker = self.workers.get(name) or {"host": name.split("-")[0]}
            if self.gone.get(name, math.inf) < t + 0.5 or self.is_failing(t):
                continue
            if any(
                (f["how"] == "store" and worker["host"] in f["nodes"]) or "s3" in f["nodes"]
                for f in self.during(t - self.d, t)
            ):
                continue  # A worker that can neither save nor load may be put out, so that others take over.
            # After a cut, TCP may take a while to try again. A worker that is woken speaks at once.
            faults = [
                f
                for f in self.during(t - (self.d + 1 if "pid" in worker else 60), t + 0.05)
                if f["how"] != "store" and (f["how"] != "freeze" or f["end"] > t - 0.5)
            ]
            printers = {
                other["host"] for other in self.of["evicted"] if other["event"] == line["event"] and other["t"] < t + 1
            } | {line["host"]}
            # Each side of a split may evict the other. A coordinator that is cut off may evict anyone, but only on its
            # own host.
            split = any(
                {host, worker["host"]} == set(pair)
                for host in printers
                for f in faults
                if f["how"] == "split"
                for pair in f["pairs"]
            )
            cuts = [f for f in faults if f["pairs"]]
            witnesses = sorted(host for host in printers if not any(host in f["nodes"] for f in cuts))
            healed = any(f["end"] < t + 1 for f in cuts) and len(witnesses) < len(
                printers
            )  # What it made is then passed on.
            if not any(self.hits(f, worker) for f in faults) and not split and witnesses and not healed:
                self.broken(
                    "P21",
                    t,
                    f"{'+'.join(witnesses)} reported {name} evicted, which no fault kept silent: "
                    f"{line['event']['reason'][:150]}",
                )
        for name, t in self.gone.items():
            worker = self.workers[name]
            ending = any(line["host"] == worker["host"] and -3 < line["t"] - t < 15 for line in self.of["exit"])
            born = next(
                line["event"]["time"]
                for line in self.of["layout"]
                if worker in line["event"]["workers"] or name in str(line["event"]["workers"])
            )
            is_of_an_earlier_launch = any(
                born < rewound < t < start
                for pid, stream in self.streams.items()
                if stream and stream[0]["host"] == worker["host"]
                for rewound, start in self.second_starts(pid)
            )
            if (
                t < self.ended(born)
                and not ending
                and not is_of_an_earlier_launch
                and not any(
                    f["how"] in ("kill", "term", "hang") and self.hits(f, worker) for f in self.during(born - 60, t)
                )
            ):
                self.broken("P22", t, f"the process of {name} ended, although nobody killed it")
