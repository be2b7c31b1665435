"""A host whose TMPDIR turns read-only finishes the run, and then exits 1 with a traceback.

Promise: exit status 0 means finished, and 1 that the job failed or a save is damaged.
Trigger: the local disk is remounted read-only during the run, as ext4 does after an error. The store is elsewhere.
What happens: `saved` and `finished` are reported. Removing the host's folder of sockets then raises OSError.
What should happen: exit 0.
"""

import subprocess

from common import BEHAVED, SHOWED, enter_own_mounts, main, need, start_etcd, train


def scenario(folder):
    (scratch := folder / "scratch").mkdir()
    need(subprocess.run(["mount", "-t", "tmpfs", "scratch", scratch]).returncode == 0, "cannot mount a tmpfs")
    try:
        (folder / "hold").write_text("10")
        flags = ["--etcd", start_etcd(folder), "--workers", 2, "--stages", 2, "--call-timeout", 60]
        host = train("join", folder / "run", *flags, env={"TMPDIR": str(scratch), "HOOKS": str(folder)})
        host.wait_for("step", lambda event: event["step"] >= 8)
        need(subprocess.run(["mount", "-o", "remount,ro", scratch]).returncode == 0, "cannot remount it")
        (folder / "hold").unlink()
        host.wait_for("finished")
        if host.wait(30) == 0:
            return BEHAVED, "it finished and exited 0"
        return SHOWED, f"it reported `finished`, and exited {host.status}: {host.errors.splitlines()[-1:]}"
    finally:
        subprocess.run(["umount", "--lazy", scratch])


enter_own_mounts()
main(scenario)
