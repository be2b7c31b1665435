"""What all hosts of a launch must have in common. The next launch may change it."""

from typing import NamedTuple

from unbroken.comm.settings import Settings

PROTOCOL = 12
"""Raise this when hosts of the previous version could no longer train with these."""


class SharedFlags(NamedTuple):
    job: str
    """The flags and the protocol, as text that any version can compare."""
    steps: int

    @property
    def has_this_protocol(self) -> bool:
        return self.job.endswith(f"(protocol {PROTOCOL})")

    def refusal_of(self, host: "SharedFlags") -> str:
        """Why a live run with these flags refuses `host`, or ""."""
        if host.job != self.job:
            return (
                f"The live run has {self.job}, and this host has {host.job}. Give all hosts the same --deadline, "
                "--exchange and version of Unbroken. To change one, stop them all first."
            )
        if host.steps != self.steps:
            return f"steps is {self.steps} in the live run and {host.steps} here. Stop it first."
        return ""


def shared_flags(settings: Settings, steps: int) -> SharedFlags:
    return SharedFlags(f"--deadline {settings.deadline} --exchange {settings.exchange} (protocol {PROTOCOL})", steps)
