"""`unbroken run` on one machine's own disk, which loses power again and again, fills up, and is tampered with."""

import contextlib
import json
import os
import signal
import time

import psutil
from obstore.store import LocalStore

from .machine import full
from .script import ALONE_UNTIL
from .tape import JOB, UNBROKEN, Tape


def main() -> None:
    tape = Tape(os.uname().nodename)
    tape.keep_time()
    directory, job = tape.disk / "run", [JOB, "--json", f"--set=seed={int(os.environ['AUDIT_SEED']) + 2}"]
    store = LocalStore(directory, mkdir=True)
    tape.look(store)
    tape.until(0)
    run = ["run", *job, f"--dir={directory}", "--save-every=1", "--set=steps=100000"]
    layout = [f"--workers={2 + int(tape.now()) % 3}", f"--stages={1 + int(tape.now()) % 2}"]
    process = tape.start("run", [*UNBROKEN, *run, *layout])
    while tape.now() < ALONE_UNTIL:
        time.sleep(5)
        with contextlib.suppress(psutil.Error, OSError):
            tape.survey(process)
    began = tape.now()
    with full(tape):
        tape.note("fault", what="fill store", seconds=20, began=began)
        time.sleep(20)
    time.sleep(15)
    asked = tape.now()
    process.send_signal(signal.SIGINT)
    process.wait()
    tape.note("fault", t=asked, what="interrupt", seconds=tape.now() - asked)
    tape.look(store)

    manifest = max(directory.glob("saves/*/manifest.json"))
    written = json.loads(sound := manifest.read_bytes())
    shard = directory / written["shards"][0]["path"]
    data, outside = shard.read_bytes(), tape.disk / "outside"
    outside.write_bytes(data)
    tape.note("damage", file=shard.name)
    shard.write_bytes(data[:-9] + bytes([data[-9] ^ 1]) + data[-8:])
    tape.ask("changed shard", *run, *layout)
    tape.ask("verify damage", "verify", str(directory))
    shard.unlink()
    shard.symlink_to(outside)
    tape.ask("linked shard", *run, *layout)
    shard.unlink()
    shard.write_bytes(data)
    manifest.write_bytes(sound.replace(written["shards"][0]["path"].encode(), b"../outside"))
    tape.ask("path outside", *run, *layout)
    manifest.unlink()
    tape.ask("lost manifest", *run, *layout)
    manifest.write_bytes(sound)
    tape.ask("wrong data", *run, *layout, "--set=seed=1")

    steps, reference = f"--set=steps={written['step'] + 5}", str(tape.out / "reference")
    tape.start("run", [*UNBROKEN, *run, steps, "--workers=1"]).wait()
    tape.ask("finished already", *run, steps, "--workers=1")
    tape.ask("replay", "replay", str(directory), f"--step={written['step'] + 5}")
    tape.start("reference", [*UNBROKEN, "reference", *job, steps, f"--dir={reference}"], AUDIT_BURN="0").wait()
    tape.conclude(str(directory), store, reference)


if __name__ == "__main__":
    main()
