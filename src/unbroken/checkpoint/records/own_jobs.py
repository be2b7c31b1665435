"""Notes each job that this user has trained, so that no stranger's run can choose which code a command runs."""

import msgspec

from unbroken.checkpoint.notes import HostNotes
from unbroken.numerics.digests import digest
from unbroken.numerics.job_file import JobFile

_TOPIC = "jobs"


def note_own_job(file: JobFile) -> None:
    """Call it only with what the user has typed."""
    if not is_own_job(file):
        HostNotes(_TOPIC).write(*_note(file))


def is_own_job(file: JobFile) -> bool:
    name, line = _note(file)
    return HostNotes(_TOPIC).get(name) == line


def _note(file: JobFile) -> tuple[str, bytes]:
    line = msgspec.json.encode((file.path, file.arguments))
    return digest(line), line
