"""Lets a job add its own evidence to the history, so that Unbroken's hashes are not the only witness.

It also carries out what must happen inside a worker: the load, a hang, and a wrong update. None of it changes a bit
unless that fault is injected, and all of it is off unless the recorder has set AUDIT_OUT.
"""

import json
import os
import posix
import time
import zlib
from pathlib import Path

import torch
from inside_updates import around_updates
from torch import Tensor, nn

OUT = Path(os.environ["AUDIT_OUT"]) if "AUDIT_OUT" in os.environ else None
WIRE_MARKER = torch.tensor(list(b"seen on the wire"), dtype=torch.uint8)
"""A job passes a copy from layer to layer, and the `sniff` fault looks for its bytes in packets."""


def note(kind: str, **fields: object) -> None:
    if OUT:
        t = round(time.monotonic() - float(posix.environ[b"AUDIT_ORIGIN"]), 3)
        row = {"kind": kind, "t": t, "machine": os.environ["AUDIT_MACHINE"], "pid": os.getpid(), **fields}
        with open(OUT / "job.audit.jsonl", "a") as file:
            file.write(json.dumps(row) + "\n")


def checksum(*tensors: Tensor) -> int:
    return zlib.crc32(b"".join(tensor.detach().numpy().tobytes() for tensor in tensors))


def describe(
    *, layers: int, batch: int, counts: list[int], eval_every: int, tied: dict[str, str], marker: str, initial: Tensor
) -> None:
    """Tells the checker about the job.

    `counts` has each example's contribution to a step's `count`. `tied` maps each further name of a tied weight to its
    first. `marker` names the parameter that is passed to note_examples, and `initial` is its value before step 1.
    """
    if os.environ.get("AUDIT_MACHINE") == "reference":
        facts = {"layers": layers, "batch": batch, "counts": counts, "eval_every": eval_every, "tied": tied}
        note("job", **facts, marker=marker, initial_checksum=checksum(initial))


def note_examples(indices: Tensor, marker: nn.Parameter) -> None:
    """For the first layer to call on each training micro-batch. `marker` must change in every step."""
    note("examples", indices=indices.tolist(), checksum=checksum(marker))


def requested(name: str) -> bool:
    """Whether the recorder has asked for this fault. Each request is granted once."""
    try:
        (OUT / name).unlink()
    except FileNotFoundError:
        return False
    return True


def layer_call() -> None:
    """For every layer to call in its forward pass. Burns processor time, keeps the recorder's pace, or hangs."""
    if OUT:
        until = time.thread_time() + float(posix.environ[b"AUDIT_BURN"])
        while time.thread_time() < until:
            zlib.crc32(bytes(50_000))
        if (OUT / "pace").exists():
            time.sleep(float((OUT / "pace").read_text()))
        if requested("hang") or (OUT / "hang-always").exists():
            time.sleep(3600)


def watch(optimizer: torch.optim.Optimizer, named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
    """Notes checksums after each update. The optimizer must count steps and keep `exp_avg`, as Adam's family does."""
    layer, largest = int(named[0][0].split(".")[0]), max((parameter for _, parameter in named), key=Tensor.numel)

    def after_update() -> None:
        if OUT and requested(f"wrong-update-{layer}"):
            largest.detach()[0] += 1e-3
        states = {name: dict(sorted(optimizer.state.get(parameter, {}).items())) for name, parameter in named}
        moment = optimizer.state.get(largest, {}).get("exp_avg", largest)
        note(
            "update",
            step=int(max(state.get("step", 0) for state in states.values())),
            layer=layer,
            checksums={name: [checksum(parameter), checksum(*states[name].values())] for name, parameter in named},
            elements=largest.numel(),
            addresses={"weight": largest.data_ptr(), "moment": moment.data_ptr()},  # Where `bit_flip` may strike.
        )

    return around_updates(optimizer, before=int, after=after_update)
