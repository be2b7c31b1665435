"""Records names.tar.xz with commit bbf2f81a, in the way that record.py describes. Never record it again.

That commit gave a `CausalLM`'s optimizer the names in checkpoints. The archive is laid out like older.tar.xz.
"""

from pathlib import Path

from tests.golden.names_job import CHANGED, UNCHANGED
from tests.golden.record_older import record

ARCHIVE, JOB = Path(__file__).with_name("names.tar.xz"), Path(__file__).with_name("names_job.py")

if __name__ == "__main__":
    record(ARCHIVE, JOB, UNCHANGED | CHANGED)
