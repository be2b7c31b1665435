"""Checks that what an episode expected came in time, and that hosts exit as documented."""

import math

from .record import Record, progress


class Liveness(Record):
    def check_expectations(self) -> None:
        for line in self.of["expect"]:
            start, end, what, promise = line["since"], line["since"] + line["limit"], line["what"], line["promise"]
            self.totals["expectations"] += 1
            if what == "exit":
                for pid in line["pids"]:
                    host, left = self.launches[pid]["host"], self.exits.get(pid, {"t": math.inf})
                    if left["t"] > end:
                        said = [e["event"]["event"] for e in self.streams.get(pid, [])][-3:]
                        self.broken(
                            promise,
                            start,
                            f"{host} had not exited after {line['limit']} s; its last events were {said}",
                        )
                    elif left["status"] not in line["statuses"] and not (
                        (left["status"] == -15 and pid not in self.streams) or self.is_turned_away(pid)
                    ):
                        self.broken(
                            promise, left["t"], f"{host} exited with {left['status']}, not {line['statuses'][0]}"
                        )
            elif what == "save":
                down = max(
                    (
                        self.exits[pid]["t"]
                        for pid, launch in self.launches.items()
                        if launch["t"] < start and pid in self.exits
                    ),
                    default=start,
                )
                look = next((other for other in self.of["store"] if other["began"] > down), None)
                if look and max(look["kept"], default=0) < line["step"]:
                    self.broken(
                        promise,
                        start,
                        f"all hosts were stopped after step {line['step']}, but the newest checkpoint is of "
                        f"{max(look['kept'], default=0)}",
                    )
            else:
                kind = "step" if what == "no step" else what
                later = [
                    e
                    for e in self.of[kind]
                    if e["event"]["time"] >= start + 0.3 * (what == "step")
                    and e["host"] in (line["hosts"] or [e["host"]])
                ]
                seen = [e["event"] for e in later if e["t"] <= end]
                met, where = bool(seen), f" on {'+'.join(line['hosts'])}" if line["hosts"] else ""
                if what == "step":  # Only new steps are progress.
                    rewound = self.last("rewind", start) or {"t": 0, "step": 0}
                    top = max(
                        [rewound["step"]]
                        + [
                            e["event"]["step"]
                            for e in self.of["step"]
                            if rewound["t"] < e["event"]["time"] and e["t"] < start
                        ]
                    )
                    while (longer := start + line["limit"] + progress(seen, top)[1]) > end:
                        end, seen = longer, [e["event"] for e in later if e["t"] <= longer]
                    met = progress(seen, top)[0]
                over = (self.ended(start) < end and what != "failed") or (
                    self.top(end) >= self.last("leg", start)["steps"] - 2 and what not in ("finished", "saved")
                )
                if what == "no step" and met:
                    self.broken(promise, start, f"step {seen[0]['step']} was made{where} during a pause")
                elif what != "no step" and not met and not over:
                    self.broken(
                        promise,
                        start,
                        f"no {f'training beyond step {top}' if what == 'step' else f'`{what}`'}{where} within "
                        f"{end - start:.0f} s",
                    )

    def check_exits(self) -> None:
        for line in self.of["exit"]:
            launch, status, t = self.launches[line["pid"]], line["status"], line["t"]
            done = {
                f["how"]
                for f in self.faults
                if line["host"] in f["nodes"] and f["pids"] is None and launch["t"] < f["t"] and f["began"] < t
            }
            gave_up = (
                line["pid"] not in self.streams and t - launch["t"] > 12 * self.d and self.during(launch["t"], t)
            ) or self.is_turned_away(line["pid"])
            if (
                t > self.close
                or (status == -9 and "kill" in done)
                or (status in (143, -15) and "term" in done)
                or (status == 1 and self.is_failing(t))
                or (status and gave_up)
            ):
                continue
            look = next((other for other in self.of["store"] if other["began"] > t), {"kept": [math.inf]})
            if (
                status == 2 and self.is_failing(t) and line["pid"] not in self.streams
            ):  # It was still starting, and was refused for the doubt.
                continue
            if status == 0 and max(look["kept"], default=0) < launch["steps"]:
                self.broken("P33", t, f"{line['host']} exited with 0, but step {launch['steps']} is not saved")
            elif status != 0 and not any(e["event"]["event"] == "failed" for e in self.streams.get(line["pid"], [])):
                words = [other["line"] for other in self.of["stderr"] if other["pid"] == line["pid"]][-1:]
                self.broken("P15", t, f"{line['host']} exited with {status}: {' '.join(words)[:300]}")
        for n, line in enumerate(self.of["stderr"]):
            if line["line"].startswith("Traceback") and not self.is_failing(line["t"]):
                rest = (
                    other["line"]
                    for other in self.of["stderr"][n + 1 :]
                    if other["pid"] == line["pid"] and not other["line"].startswith(" ")
                )
                self.broken("P15", line["t"], f"a traceback on {line['host']}: {next(rest, '')[:200]}")
