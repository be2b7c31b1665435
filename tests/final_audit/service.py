"""The one program that a machine is there for, kept running as a scheduler would, with all that it prints on tape."""

import json
import shutil
import subprocess
import threading
import time
from contextlib import suppress
from signal import SIGKILL, SIGSTOP

import psutil

from .setting import UNBROKEN, Setting

POLITE = ("nice", "-n", "10")  # The recorder runs ten levels ahead. What it starts must not.


def command(setting: Setting) -> list[str]:
    own, name = setting.disk / "own", setting.name
    if setting.role == "etcd":
        members = ",".join(f"{member}=http://{member}:2380" for member in setting.etcd)
        return (
            f"etcd --name {name} --data-dir {own}/etcd --initial-cluster {members} --log-level fatal "
            f"--listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{name}:2380 "
            f"--listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://{name}:2379"
        ).split()
    if setting.role == "store":
        (setting.out / "index").mkdir(exist_ok=True)
        (own / "filerldb2").symlink_to(setting.out / "index")  # SeaweedFS's own index would not survive a full disk.
        return (
            f"weed -logtostderr=false mini -dir={own} -master.dir={setting.out}/index -ip=127.0.0.1 -ip.bind=0.0.0.0 "
            "-master.telemetry=false -webdav=false -admin.ui=false -s3.port.iceberg=0 -s3.port.lance=0 -bucket=runs "
            "-volume.max=100 -s3.port=8333"
        ).split()
    return [*UNBROKEN, *setting.train()]


class Service:
    def __init__(self, setting: Setting) -> None:
        self.setting = setting
        self.process: subprocess.Popen | None = None
        self.layout: dict | None = None
        self.step, self.down_until, self.next_disk, self.frozen_until = 0, 0.0, "", 0.0

    def keep_running(self) -> None:
        """Returns once the program has ended with 0."""
        while self.run_once() != 0:
            self.setting.wait(max(self.down_until, self.setting.now() + 1))

    def run_once(self) -> int:
        setting, own = self.setting, self.setting.disk / "own"
        if self.next_disk:
            shutil.rmtree(own)
            if self.next_disk == "old":
                subprocess.run(["cp", "-a", setting.disk / "old", own], check=True)
            setting.write("disk", how=self.next_disk)
            self.next_disk = ""
        own.mkdir(exist_ok=True)
        line = [*POLITE, "env", f"HOME={own}", f"TMPDIR={own}", *command(setting)]
        with open(setting.out / "stderr", "a") as stderr, open(setting.out / "notes", "a") as notes:
            notes.write("0 start\n")
            process = self.process = subprocess.Popen(line, cwd=own, stdout=subprocess.PIPE, stderr=stderr, text=True)
        setting.write("start")
        reader = threading.Thread(target=self.read, args=[process], daemon=True)
        reader.start()
        status = process.wait()
        ended = setting.now()
        reader.join(2)
        self.layout = None
        setting.write("exit", status=status, t=round(ended, 2))
        return status

    def read(self, process: subprocess.Popen) -> None:
        for line in process.stdout:
            if self.setting.role in ("host", "alone") and line.endswith("\n"):
                event = json.loads(line)
                self.setting.write("event", event=event)
                self.layout = event if event["event"] == "layout" else self.layout
                self.step = event["step"] if event["event"] == "step" else self.step

    def family(self) -> list[psutil.Process]:
        with suppress(psutil.Error):
            head = psutil.Process(self.process.pid)
            return [head, *head.children(recursive=True)]
        return []

    def kill(self) -> None:
        """Stops all first, so that none sees another die or forks a successor."""
        send(self.family(), SIGSTOP)
        time.sleep(0.01)
        send(self.family()[::-1], SIGKILL)


def send(processes: list[psutil.Process], signal: int) -> None:
    for process in processes:
        with suppress(psutil.Error):
            process.send_signal(signal)
