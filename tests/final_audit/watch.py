"""What a client sees of the store: listings, each save read back, and the commands that read a run."""

import json
import os
import shutil
import subprocess
import time
import zlib
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

from obstore.store import LocalStore, S3Store
from safetensors.numpy import load

from .service import POLITE
from .setting import JOB, UNBROKEN, Setting

PLAIN = {"allow_http": True}


def digests(tensors: dict) -> dict[str, int]:
    """The same digests as the job's own, for each layer and for each name of the tied weight."""
    parts = defaultdict(list)
    for name in sorted(name for name in tensors if not name.startswith("@")):
        parts[name if "table" in name else name.split(".")[0]].append(name)
    return {names[0]: zlib.crc32(b"".join(tensors[name].tobytes() for name in names)) for names in parts.values()}


def list_saves(setting: Setting) -> None:
    """Lists the saves twice a second, for ever. Files that are in two listings in a row were there together."""
    before: set[str] = set()
    read: set[str] = set()
    while True:
        time.sleep(0.4)
        began = round(setting.now(), 2)
        try:
            alone = setting.role == "alone"
            store = LocalStore(setting.directory) if alone else S3Store("runs", prefix="audit", client_options=PLAIN)
            paths = {entry["path"] for entry in store.list("saves").collect()}
        except Exception:  # The store is away, or a folder went as we walked it.
            before = set()
            continue
        manifests = sorted(path for path in paths if path.endswith("/manifest.json"))
        files = Counter(step_of(path) for path in paths & before if path.endswith(".safetensors"))
        setting.write("listing", t=began, whole=list(map(step_of, manifests)), files=sorted(files.items()))
        for manifest in sorted(set(manifests) - read):
            read_save(setting, store, manifest)
        before, read = paths, read | set(manifests)


def step_of(path: str) -> int:
    return int(path.split("/")[1].removeprefix("step-"))


def read_save(setting: Setting, store: LocalStore | S3Store, manifest: str) -> None:
    try:
        shards, tensors = json.loads(bytes(store.get(manifest).bytes()))["shards"], {}
        for shard in shards:
            tensors |= load(bytes(store.get(shard["path"]).bytes()))
        setting.write("save", step=step_of(manifest), weights=digests(tensors))
    except Exception as error:
        with suppress(FileNotFoundError):  # With its manifest gone, it was cleaned up as we read it.
            store.head(manifest)
            setting.write("save", step=step_of(manifest), weights=repr(error))


def ask(setting: Setting, label: str, *line: str, **environment: str) -> None:
    began, out = round(setting.now(), 2), setting.out / "export"
    line = (*POLITE, "timeout", "300", *UNBROKEN, *line)
    done = subprocess.run(line, capture_output=True, text=True, env=os.environ | environment)
    said = (done.stdout + done.stderr)[-600:] if done.returncode else ""
    if not said and label in ("status", "history", "reference", "last history"):
        said = [json.loads(row) for row in done.stdout.splitlines()]
    if label == "export" and not said:
        said = digests(load((out / "model.safetensors").read_bytes()))
        shutil.rmtree(out)
    setting.write("answer", label=label, t=began, end=round(setting.now(), 2), status=done.returncode, said=said)


def read_run(setting: Setting) -> None:
    ask(setting, "status", "status", setting.directory, "--json")
    ask(setting, "verify", "verify", setting.directory)
    ask(setting, "history", "history", setting.directory)
    ask(setting, "export", "export", setting.directory, str(setting.out / "export"))


def reference(setting: Setting) -> None:
    out = setting.out / "reference"
    if not (out / "done").exists():
        shutil.rmtree(out, ignore_errors=True)
        out.mkdir()
        line = f"reference {JOB} --dir {out}/run --set steps={setting.steps} --json"
        ask(setting, "reference", *line.split(), AUDIT_OUT=str(out))
        (out / "done").touch()


def strangers(setting: Setting) -> None:
    ask(setting, "wrong token", *setting.train("--workers", "0"), UNBROKEN_TOKEN="f" * 64)
    ask(setting, "other job", *setting.train("--set", "width=32"))


def at_the_end(setting: Setting) -> None:
    directory = setting.directory
    read_run(setting)
    ask(setting, "last history", "history", directory, "--examples")
    ask(setting, "against", "verify", directory, "--against", str(setting.out / "reference/run"))
    ask(setting, "again", *setting.train())
    if setting.role == "alone":
        ask(setting, "other job", *setting.train("--set", "width=32"))
        ask(setting, "replay", "replay", directory, "--step", str(setting.steps))
        shard = max(Path(directory).glob("saves/*/*.safetensors"))
        shard.write_bytes(shard.read_bytes()[:-9])
        ask(setting, "damaged", "verify", directory)
        ask(setting, "damaged", *setting.train("--set", f"steps={setting.steps + 5}"))
