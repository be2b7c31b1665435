"""What all hosts of a live run must have in common, although it may change when they all stop."""

from typing import NamedTuple

from unbroken.comm.settings import Settings

PROTOCOL = 4
"""Raise this when hosts of the previous version could no longer train with these. Version 1 had no number."""


class SharedFlags(NamedTuple):
    job: str
    """The flags and the protocol, as text that any version can compare. Empty if an older version left it out."""
    steps: int

    def refusal_of(self, host: "SharedFlags") -> str:
        """Why a live run with these flags refuses `host`, or ""."""
        if host.job != self.job:
            theirs, ours = (_describe(flags.job) for flags in (self, host))
            return (
                f"The live run has {theirs}, and this host has {ours}. Give all hosts the same --deadline, --exchange "
                "and version of Unbroken. To change one, stop them all first."
            )
        if host.steps != self.steps:
            return f"steps is {self.steps} in the live run and {host.steps} here. Stop it first."
        return ""


def shared_flags(settings: Settings, steps: int) -> SharedFlags:
    return SharedFlags(f"--deadline {settings.deadline} --exchange {settings.exchange} (protocol {PROTOCOL})", steps)


def _describe(job: str) -> str:
    return job if job.startswith("--") else "another version of Unbroken"
