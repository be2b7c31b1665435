"""The audit's commands: python -m tests.audit {record,inject,log,plan,check}. README.md shows how they are used."""

import argparse
import socket
import sys
from dataclasses import MISSING, fields, replace
from pathlib import Path
from typing import Any, get_args

from . import checker, history
from .recorder import faults, plan, roles
from .recorder.config import Config
from .recorder.machine import Machine


def add_fields(parser: argparse.ArgumentParser, cls: type, *omitted: str) -> None:
    """Makes a flag of each field of a dataclass. A flag that is not given leaves the field's default."""
    for field in (field for field in fields(cls) if field.name not in omitted):
        options = {"type": field.type}
        if field.type is bool:
            options = {"action": "store_true"}
        elif get_args(field.type):
            options = {"type": get_args(field.type)[0], "nargs": "+", "action": "extend"}
        required = field.default is field.default_factory is MISSING
        parser.add_argument(
            "--" + field.name.replace("_", "-"), default=argparse.SUPPRESS, required=required, **options
        )


def build(cls: type, values: dict) -> Any:
    return cls(**{field.name: values[field.name] for field in fields(cls) if field.name in values})


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="play this machine's part; recorder/config.py explains the flags")
    record.add_argument("out", type=Path, help="this machine's folder of the history")
    record.add_argument("--disk", type=Path, required=True, help="a folder on the disk that suffers the faults")
    record.add_argument("--come-back-with", choices=["empty", "old"], help="the disk after a loss of power")
    add_fields(record, Config)
    add_fields(commands.add_parser("plan", help="print the faults that these flags of `record` lead to"), Config)
    inject = commands.add_parser("inject", help="inject one fault into this machine now; see Injection in plan.py")
    inject.add_argument("out", type=Path)
    add_fields(inject, plan.Injection, "at")
    log = commands.add_parser("log", help="add a fault that was applied from outside to the history")
    log.add_argument("out", type=Path, help="the folder of any machine that is being recorded")
    log.add_argument("--kind", type=history.Kind, required=True)
    log.add_argument("--machines", nargs="+", required=True)
    log.add_argument("--peers", nargs="+", default=[], help="for a cut, the machines on the other side")
    log.add_argument("--between", nargs=2, type=float, required=True, metavar="UNIX_SECONDS")
    commands.add_parser("check", help="check a history").add_argument("folder", type=Path)
    return parser.parse_args()


def main() -> int:
    flags = parse_arguments()
    if flags.command == "check":
        return int(not checker.report(history.History.of(history.load(flags.folder))))
    if flags.command in ("record", "plan"):
        config = build(Config, vars(flags))
        config = replace(config, observer=config.observer or config.store or config.hosts[0])
        if flags.command == "record":
            machine = Machine(config, socket.gethostname(), flags.out.resolve(), flags.disk.resolve())
            roles.record(machine, flags.come_back_with)
        else:
            injections, end = plan.draw(config)
            print(
                *(f"{f.at:7.1f}  {f.id:32}{f.kind} for {f.seconds} s" for f in injections), f"{end:7.1f}  end", sep="\n"
            )
        return 0
    saved = history.read_rows(flags.out / "machine.audit.jsonl")[0]
    machine = Machine(build(Config, saved), saved["machine"], flags.out, Path(saved["disk"]))
    if flags.command == "inject":
        defaults = {
            "machines": machine.config.hosts,
            "at": machine.now() + 0.5,
            "id": f"{machine.name}/{machine.now()}",
        }
        faults.inject(machine, build(plan.Injection, defaults | vars(flags)))
    else:
        t, end = (time - machine.config.start for time in flags.between)
        details = {"fault": flags.kind, "id": f"{flags.kind}/{t}", "peers": flags.peers, "external": True}
        for name in flags.machines:
            machine.write("fault", machine=name, t=t, end=end, **details)
    return 0


if __name__ == "__main__":
    sys.exit(main())
