"""Checks that the run never goes back further than it must, whether or not it says so."""

import math
import re
from collections import defaultdict
from itertools import product

from .record import LAYERS, Record

_UNCONFIRMED = re.compile(r"Step (?P<step>\d+) is computed again .* left to confirm its update on (?P<workers>.*)")


class Recovery(Record):
    def check_recovery(self) -> None:
        for line in self.distinct("restored") + self.distinct("started"):
            event = line["event"]
            step = event.get("step", event.get("from_step"))
            # A starting host tells what it found at some time after its launch.
            floor = self.floor(
                self.launches[line["pid"]]["t"] if event["event"] == "started" else event["time"], line["t"]
            )
            self.totals["restores"] += event["event"] == "restored"
            if step < floor:
                empty = self.launches[line["pid"]].get("unmounted")
                self.broken(
                    "P43" if empty else "P5",
                    line["t"],
                    f"{line['host']}{' had an empty DIR (also P17), and' if empty else ''} reported "
                    f"`{event['event']}` from step {step}, after step {floor} was reported as saved",
                )
        for rewind in self.of["rewind"]:
            first = next((line for line in self.of["restored"] if line["event"]["time"] > rewind["t"]), None)
            if (
                first and rewind["step"] and first["event"]["step"] != rewind["step"]
            ):  # A new run from step 0 says no `restored`.
                self.broken("P39", first["t"], f"--from-save {rewind['step']} restored step {first['event']['step']}")
            if saved := next((line for line in self.of["saved"] if first and line["event"]["time"] > first["t"]), None):
                again = {
                    int(line[3])
                    for w in self.workers.values()
                    for line in self.logs.get(w["pid"], [])
                    if line[1] == "update" and float(line[0]) > rewind["t"]
                }
                if kept := sorted(set(range(rewind["step"] + 1, saved["event"]["step"] + 1)) - again):
                    self.broken(
                        "P39",
                        saved["t"],
                        f"after --from-save {rewind['step']}, step {saved['event']['step']} was saved, but steps "
                        f"{kept[0]} to {kept[-1]} were not computed again (also P17)",
                    )
        for line in self.distinct("restored"):
            t, episode = line["event"]["time"], self.last("episode", line["event"]["time"])
            if (
                not episode
                or max(self.last("leg", t)["t"], self.last("resumed", t).get("t", 0)) > episode["t"]
                or any(episode["t"] < start < t for start, _ in self.failing)
            ):
                continue
            faults = [
                f
                for f in self.during(episode["t"], t)
                if f["how"] != "store" and not (f["how"] == "freeze" and len(f["nodes"]) >= self.config["hosts"])
            ]
            layouts = [self.last("layout", episode["t"])] + [
                other for other in self.of["layout"] if episode["t"] < other["t"] < t
            ]
            if self.lost_a_witness(episode["t"], t, faults, [other for other in layouts if other]):
                continue
            untouched = (
                {n for w in other["event"]["workers"] if not any(self.hits(f, w) for f in faults) for n in w["layers"]}
                for other in layouts
                if other
            )
            if all(len(layers) == LAYERS for layers in untouched) and not any(
                f["how"] == "split" or (f["pairs"] and line["host"] in f["nodes"]) for f in faults
            ):
                self.broken(
                    "P23",
                    t,
                    f"the run went back to step {line['event']['step']}, although every layer had a holder that was "
                    "not lost",
                )

    def lost_a_witness(self, start: float, restored: float, faults: list[dict], layouts: list[dict]) -> bool:
        """Whether the run gave up an update because the faults left a layer on one of three or more hosts, and said so.

        With two hosts the run must undo that update, since the audit's disks have room for the copies.
        The warning must name that host's worker, and the job itself must have logged that update there. Its step must
        not have been reported, unless that report may have been lost with its coordinator.
        """
        restores = (line["event"]["time"] for line in self.distinct("restored"))
        since = max([start, *(time for time in restores if time < restored)])
        warnings = [line["event"] for line in self.distinct("warning") if since < line["event"]["time"] <= restored]
        has_failed_over = any(self.hits(f, layout["event"]["coordinator"]) for f, layout in product(faults, layouts))
        steps = [line["event"] for line in self.of["step"] if line["event"]["time"] < restored]
        reported = max(steps, key=lambda step: step["time"])["step"] if steps else 0
        for found in filter(None, (_UNCONFIRMED.match(warning["message"]) for warning in warnings)):
            if int(found["step"]) <= reported and not has_failed_over:
                continue
            for layout, layer in product(layouts, range(LAYERS)):
                holders = [w for w in layout["event"]["workers"] if layer in w["layers"]]
                spared = [w for w in holders if not any(self.hits(f, w) for f in faults)]
                is_last_of_many = len({w["host"] for w in spared}) == 1 and len({w["host"] for w in holders}) > 2
                if is_last_of_many and any(
                    line[1:4] == ["update", str(layer), found["step"]] and start - self.d < float(line[0]) < restored
                    for w in spared
                    if w["id"] in found["workers"]
                    for line in self.logs.get(w["pid"], [])
                ):
                    return True
        return False

    def holdings(self) -> dict[tuple[int, int], list[tuple[float, float, bool]]]:
        """For each layer and step: from when until when a worker held that state, and whether it had computed it
        itself.
        """
        held = defaultdict(list)
        layouts = self.distinct("layout")
        for name, w in self.workers.items():
            listed = [
                (line["event"]["time"], other["layers"])
                for line in layouts
                for other in line["event"]["workers"]
                if other["id"] == name
            ]
            last = {}
            for t, layer, step in (
                (float(line[0]), int(line[2]), int(line[3]))
                for line in self.logs.get(w["pid"], [])
                if line[1] == "update"
            ):
                since, before = last.get(layer, (0, None))
                held[layer, before].append((since, t, True))
                if (
                    before != step - 1
                ):  # It was given a state, from a peer or a checkpoint, for one of the layouts in between.
                    held[layer, step - 1].append(
                        (min((at for at, layers in listed if since < at < t and layer in layers), default=t), t, False)
                    )
                last[layer] = t, step
            for layer, (since, step) in last.items():
                held[layer, step].append((since, self.gone.get(name, math.inf), True))
        return held

    def check_old_steps(self) -> None:
        """A step that a reported checkpoint has overtaken is sound only on a side of a cut that goes on from its own
        live state.

        This goes by the job's own logs, since hosts also print the steps of the other side.
        """
        held, stale = self.holdings(), defaultdict(list)
        for line in self.distinct("step"):
            step, t = line["event"]["step"], line["event"]["time"]
            if step <= self.floor(t, line["t"]):
                overtaken = self.floors[
                    max(n for n, (at, floor) in enumerate(self.floors) if at < t and floor < step) + 1
                ][0]
                made_again = [
                    layer
                    for layer in range(LAYERS)
                    if any(computed and overtaken < since < t + 1 for since, _, computed in held[layer, step])
                ]
                live = all(
                    any(
                        until > overtaken and (computed or since < overtaken)
                        for since, until, computed in held[layer, step - 1]
                    )
                    for layer in made_again
                )
                said = (
                    other["event"]
                    for other in self.of["restored"] + self.of["started"]
                    if overtaken - 1 < other["event"]["time"] < t
                )
                if not live and not any(event.get("step", event.get("from_step")) == step - 1 for event in said):
                    self.broken(
                        "P5",
                        line["t"],
                        f"the run went on from step {step - 1}, which no worker still held, with no `restored`, "
                        f"after step {self.floor(t, line['t'])} was reported as saved",
                    )
            if step <= self.floor(t - 1, t) and not any(
                f["pairs"] and f["how"] != "store" for f in self.during(t - self.d, t)
            ):
                stale[self.last("episode", t).get("t")].append(line)
        for lines in (lines for lines in stale.values() if len(lines) > 3):  # A few may have been on their way.
            first, floor = lines[0], self.floor(lines[0]["event"]["time"] - 1)
            self.broken(
                "P17",
                first["t"],
                f"with no cut in the network, {first['host']} reported {len(lines)} steps from "
                f"{first['event']['step']} on, after step {floor} was reported as saved (also P5)",
            )
