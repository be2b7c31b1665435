"""A newcomer with another --deadline that wins an election makes every host of the live run exit, with nothing saved.

Promise: a coordinator's crash costs only time: "Any host starts another", and "no surviving worker is restarted"
(docs/failures.md). A host whose --deadline, --exchange or steps "is not that of the live run" is the one to be refused.
Trigger: hosts a and b train. Their coordinator dies while a host with a different --deadline starts, as it does again
and again under a scheduler that restarts it. It wins the election. To force that order, the main processes of a and b
are held for about a second.
What happens: the new coordinator takes its own flags for those of the run, and refuses a and b with "--deadline or
--exchange is not that of the live run". Both exit 2 at once and kill their workers. All steps since the last save are
lost, and the newcomer is left alone.
What should happen: the newcomer is refused, and a and b go on from where they were.
"""

import signal
import time

from common import boss, main, send, until


def scenario(lab):
    lab.flags = ["--stages", 2]
    lab.start_etcd()
    a, b = lab.join("a", 1), lab.join("b", 1)
    layout = a.settled(2, steps=20)
    gate = lab.arm("load", "freeze", host="odd")
    odd = lab.join("odd", 1, "--deadline", 10)
    send(lab.fired(gate)[0], signal.SIGCONT)  # Its imports are done, and its preflight is short.
    for host in (a, b):
        host.process.send_signal(signal.SIGSTOP)
    send(boss(layout), signal.SIGKILL)
    died = time.time()
    until(lambda: odd.all("started") or odd.status is not None, 30)
    time.sleep(0.5)
    for host in (a, b):
        host.process.send_signal(signal.SIGCONT)
    held = time.time() - died
    if a.first("step", after=time.time(), seconds=20):
        return False, f"the run went on, and the newcomer has exit status {odd.status}"
    reached, saves = a.all("step")[-1]["step"], len(a.all("saved"))
    said = (a.errors.strip().splitlines() or [""])[-1]
    return (
        True,
        f"after a hold of {held:.1f} s, a and b exited {a.status} and {b.status} at step {reached}, with {saves} saves: {said}",
    )


main(scenario)
