"""Prints a part of a record for a person to read, each event once with the hosts that printed it."""

import json
from collections import defaultdict

ROUTINE = ("step", "saved", "evaluated")
Entry = tuple[float, dict, list[str]]
"""The seconds since the start, a line of the record, and the hosts that printed it."""


def summary(entries: list[Entry]) -> str:
    """One line for a stretch of routine events."""
    parts = []
    for kind in ("step", "saved"):
        steps, printers = defaultdict(list), defaultdict(list)
        for _, line, hosts in entries:
            for host in hosts if line["event"]["event"] == kind else ():
                steps[host].append(line["event"]["step"])
        for host in sorted(steps):
            printers[f"{steps[host][0]}-{steps[host][-1]}"].append(host)
        parts += [f"{kind} {span} on {'+'.join(hosts)}" for span, hosts in printers.items()]
    return f"{entries[0][0]:8.2f}   ... to {entries[-1][0]:.2f}: {'; '.join(parts)}"


def describe(line: dict, hosts: list[str]) -> str:
    if not (event := line.get("event")):
        hidden = ("t", "kind", "began", "since", "pairs")
        fields = {name: value for name, value in line.items() if name not in hidden and value not in (None, [], False)}
        if line.get("how") in ("split", "partial cut"):
            fields["pairs"] = " ".join(f"{a}>{b}" for a, b in line["pairs"] if a[0] == b[0] == "h")
        return f"{line['kind'].upper()} {str(fields)[:330]}"
    if event["event"] == "layout":
        workers = " ".join(f"{w['id']}:{''.join(map(str, w['layers']))}" for w in event["workers"])
        details = f"by {event['coordinator']['host']}/{event['coordinator']['pid']}: {workers}"
    else:
        hidden = ("event", "time", "etcd", "dashboard")
        details = str({name: value for name, value in event.items() if name not in hidden})[:330]
    return f"  {event['event']} {details}  [{'+'.join(sorted(hosts))}]"


def show(lines: list[dict], start: float, end: float) -> None:
    entries: dict[str | int, Entry] = {}
    for number, line in enumerate(lines):
        hidden = line["kind"] in ("save", "store", "call", "gone") or line.get("line", "").startswith(" ")
        if start <= (at := line["t"] - lines[0]["t"]) <= end and not hidden:
            key = json.dumps(line["event"]) if line["kind"] == "event" else number
            entries.setdefault(key, (at, line, []))[2].append(line.get("host"))
    stretch: list[Entry] = []
    for at, line, hosts in entries.values():
        routine = line.get("event", {}).get("event") in ROUTINE
        if stretch and not (routine and at - stretch[-1][0] < 1):
            print(summary(stretch))
            stretch = []
        if routine:
            stretch.append((at, line, hosts))
        else:
            print(f"{at:8.2f} {describe(line, hosts)}")
    if stretch:
        print(summary(stretch))
