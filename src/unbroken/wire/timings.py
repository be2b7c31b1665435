"""How often processes speak, and how long they wait for each other, by the deadline and the size of the run."""

FIRST_CALL = 24
"""Call timeouts that a layer's builder may take, and a first call, which may compile."""


def slack(crowd: int) -> float:
    """By how much a run of this many workers or hosts stretches its habits, so that they swamp no single process.

    It never stretches the deadline.
    """
    return min(max(crowd / 250, 1.0), 4.0)


def heartbeat(deadline: float, crowd: int) -> float:
    """Seconds between a worker's reports. Frequent ones show a freeze early, but the coordinator reads them all."""
    return deadline / 40 if crowd <= 128 else deadline / 10


def hold(deadline: float, crowd: int) -> float:
    """Seconds for which a relay may keep a heartbeat. An eviction may come that much later."""
    return min(heartbeat(deadline, crowd) / 2, deadline / 20)


def doubt_seconds(deadline: float, hosts: int = 0) -> float:
    """Silence after which a host doubts the claim, and then again how long the coordinator has to clear the doubt.

    Hosts hear from it ten times a deadline. A false alarm costs a layout, and evicts nobody.
    A crowd is a little more patient, but its deadline too must hold both waits and the gathering of its workers.
    """
    usual = min(max(0.15 * deadline, 0.75), 0.35 * deadline)
    return max(usual, min(usual * slack(hosts), 0.2 * deadline))
