"""Tells by a file's name, size and first bytes that it is something else than flat tokens of a given type."""

import codecs
import re
import struct
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Any

import numpy

from unbroken.errors import Refused

Read = Callable[[int, int], bytes]
"""Gives a file's bytes from one offset up to another."""

_HEAD_BYTES = 1024
_SUFFIXES = (".npz", ".pt", ".safetensors", ".arrow", ".parquet", ".gz", ".zst")
"""Flat tokens are often named .npy, and the first bytes always tell those from a file of `numpy.save`."""
_LLM_C_HEADERS = (struct.pack("<2i", *header) for header in ((20240520, 1), (20240522, 1), (20240801, 7)))
_SIGNATURES = {
    "a shard of llm.c, whose tokens follow the first 1024 bytes": b"|".join(map(re.escape, _LLM_C_HEADERS)),
    "a file of `numpy.save`": rb"\x93NUMPY",
    "a zip archive, as `torch.save` and `numpy.savez` write": rb"PK\x03\x04.\x00",
    "a pickle": rb"\x80[\x04\x05]\x95.{4}\x00{4}|\x80\x02\x8a\nl\xfc",
    "a safetensors file": rb'.{4}\x00{4}\{"[^\x00-\x1f]{12}',
    "an Arrow file": rb"ARROW1|\xff{4}.{3}\x00\x10\x00{3}",
    "a Parquet file": rb"PAR1\x15",
    "an HDF5 file": rb"\x89HDF\r\n",
    "an index of Megatron or fairseq": rb"MMIDIDX\x00|TNTIDX\x00",
    "a packed data set of LitGPT": rb"LITPKDS\x01",
    "a compressed file": rb"\x1f\x8b\x08[\x00\x04\x08]|\(\xb5/\xfd|\xfd7zXZ\x00|BZh.1AY&SY|\x04\"M\x18",
    "a tar archive": rb".{257}ustar[\x00 ][0 ][0\x00]",
    "a file of macOS's attributes": rb"\x00\x05\x16\x07\x00\x02",
    "a pointer of Git LFS, whose data has not been fetched": rb"version https://git-lfs",
}
"""Tokens begin like one in fewer than one of a hundred million files. Zeros prove little, since wide ids have many."""
_FEWEST_TOKENS = 32
"""Fewer can look like text, or like halves of wider tokens, by chance."""
_VARIED = 8
"""Distinct values."""
_LARGEST_VOCABULARY = 1 << 19
_FEWEST_DOCUMENTS, _SHORTEST_FIXED = 8, 16
"""Of a list of offsets, and of documents that all have one length."""
IF_IT_IS_RIGHT = "Or, if these are your tokens, give TokenShards `trust_dtype=True`"


def refuse_unless_flat(
    path: str, size: int, dtype: numpy.dtype[Any], read: Read | None = None, is_trusted: bool = False, others: int = 0
) -> None:
    """Without `read`, only the name and the size are checked. `others` is the size of all other shards.

    If the type `is_trusted`, only what no tokens look like is refused.
    """
    head = read(0, min(size, _HEAD_BYTES)) if read else b""
    guesses = () if is_trusted else (f"{guess}. {IF_IT_IS_RIGHT}" for guess in _guesses(head, dtype, others))
    for reason in chain(_reasons(path, size, dtype, head, read), guesses):
        raise Refused(
            f"{path} is no flat file of {dtype} tokens: {reason}. If a run has trained on it, fork the run with "
            "--init-from."
        )


def _reasons(path: str, size: int, dtype: numpy.dtype[Any], head: bytes, read: Read | None) -> Iterator[str]:
    remedy = "Write only the tokens, with `ndarray.tofile`, or give a pattern that leaves the file out"
    for kind, signature in _SIGNATURES.items() if head else ():
        if re.match(signature, head, re.DOTALL):
            yield f"it is {kind}. {remedy}"
    if read and _has_offsets(head, size, read):
        yield f"it begins with a table of offsets, as a chunk of LitData or a shard of MosaicML does. {remedy}"
    if _is_a_tfrecord(head):
        yield f"it is a TFRecord file. {remedy}"
    if path.endswith(_SUFFIXES):
        yield f"a file with that suffix has a header. {remedy}"
    if size % dtype.itemsize:
        yield f"its size is no multiple of {dtype.itemsize} bytes. {remedy}"
    if dtype.itemsize > 1 and _is_text(head):
        yield f"it is text. {remedy}"


def _guesses(head: bytes, dtype: numpy.dtype[Any], others: int) -> Iterator[str]:
    if any(_lists_documents(head, size, others) for size in (8, 4)):
        yield "its numbers only rise, as the offsets of documents do. Give a pattern that leaves the file out"
    for wider in map(numpy.dtype, ("int64", "uint32")):
        if 1 < dtype.itemsize < wider.itemsize and _has_tokens_of(wider.itemsize, head):
            yield f"its tokens have {wider.itemsize} bytes each. Give TokenShards the dtype '{wider}'"


def _has_offsets(head: bytes, size: int, read: Read) -> bool:
    """Such a table has no magic bytes. It has the number of items, where each begins, and then the file's size."""
    words = numpy.frombuffer(head, "<u4", len(head) // 4).astype(numpy.int64)
    if len(words) < 3 or not words[0]:
        return False
    table_bytes, offsets = 4 * (int(words[0]) + 2), words[1 : words[0] + 2]
    if offsets[0] < table_bytes or offsets[-1] > size or (numpy.diff(offsets) < 0).any():
        return False
    return int.from_bytes(read(table_bytes - 4, table_bytes), "little") == size


def _lists_documents(head: bytes, size: int, others: int) -> bool:
    """Whether its words of this size can be places within the other shards. Made-up tokens may count up too."""
    words = numpy.frombuffer(head, f"<u{size}", len(head) // size)
    if len(words) < _FEWEST_DOCUMENTS or words[-1] > others or (words[1:] < words[:-1]).any():
        return False
    lengths = numpy.diff(words)
    is_fixed = lengths.min() == lengths.max()
    return bool(_SHORTEST_FIXED <= lengths[0] < 1 << 16 if is_fixed else numpy.median(lengths) > 1)


def _is_a_tfrecord(head: bytes) -> bool:
    """It has no magic bytes, but begins with a length and the masked CRC-32C of that."""
    crc = 0xFFFFFFFF
    for byte in head[:8]:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    crc ^= 0xFFFFFFFF
    return head[8:12] == struct.pack("<I", ((crc >> 15 | crc << 17) + 0xA282EAD8) & 0xFFFFFFFF)


def _is_text(head: bytes) -> bool:
    try:
        text = codecs.getincrementaldecoder("utf-8-sig")().decode(head)  # The head may end within a character.
    except UnicodeDecodeError:
        return False
    is_varied = min(len(set(head[::2])), len(set(head[1::2]))) >= _VARIED  # Neighbouring ids may all be printable.
    return len(head) >= 2 * _FEWEST_TOKENS and is_varied and "".join(text.split()).isprintable()


def _has_tokens_of(size: int, head: bytes) -> bool:
    wide = numpy.frombuffer(head, f"<u{size}", len(head) // size)
    lower = wide & 0xFFFF
    has_large_ids = len(set(lower[lower >= _LARGEST_VOCABULARY >> 16])) >= _VARIED  # Unlike padding, or DNA.
    return len(wide) >= _FEWEST_TOKENS and has_large_ids and int(wide.max()) < _LARGEST_VOCABULARY
