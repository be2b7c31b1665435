"""The ledger: one append-only chain of entries in the store, which says who may write and which checkpoints count.

An entry is written with `Store.create`, so of two writers that have read the same entry, only one can append the next.
That makes each append a compare-and-swap on the run's whole state. Other files hold data, and decide nothing.

changes   what an entry can say. Start here.
state     the run's state, as a pure function of the changes, with the rules that every change must obey
entries   the files: their hash chain, the snapshot that makes reading fast, and what counts as damage
writer    appends entries, and fences a writer that a later launch or timeline has replaced

older_formats reads a run from before the ledger, for the commands that only read and for the entry that converts it.
older_entries applies the changes of the first version that had a ledger, as that version meant them.
older_hosts keeps a host from before the ledger, which may wake after the conversion, from deleting checkpoints.
"""

from unbroken.checkpoint.ledger.entries import has_entry, read
from unbroken.checkpoint.ledger.state import Head, LedgerState
from unbroken.checkpoint.ledger.writer import FencedStore, Ledger

__all__ = ["FencedStore", "Head", "Ledger", "LedgerState", "has_entry", "read"]
