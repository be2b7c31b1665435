"""Turns text files into flat files of token ids, for examples/smollm.py and examples/llama.py."""

import argparse
import sys
from pathlib import Path

import numpy
from transformers import AutoTokenizer

SHARD_TOKENS = 1 << 19


def read_text(path: Path) -> str:
    try:
        text = path.read_text("utf-8-sig")
    except OSError as error:
        sys.exit(f"Cannot read {path}: {error.strerror}.")
    except UnicodeDecodeError as error:
        sys.exit(f"{path} is not in UTF-8, first at byte {error.start}. Save it with that encoding.")
    if "\0" in text:
        sys.exit(f"{path} has zero bytes, as UTF-16 does. Save it as text in UTF-8.")
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tokenizer", help="a model's folder, or its name on the hub")
    parser.add_argument("out", type=Path, help="a new folder for the shards")
    parser.add_argument("texts", type=Path, nargs="+", help="one document each, in UTF-8")
    args = parser.parse_args()
    if any(args.out.glob("*.bin")):
        parser.error(f"{args.out} has shards already, which a run may be reading. Choose another folder.")
    for path in args.texts:  # So that a bad text does not leave a part of the shards behind.
        read_text(path)
    tokenizer = AutoTokenizer.from_pretrained(args.tokenizer)
    if (end := tokenizer.eos_token_id) is None:
        parser.error(f"{args.tokenizer} has no eos_token with which to end a document. Save the tokenizer with one.")
    args.out.mkdir(parents=True, exist_ok=True)
    kind = "uint16" if len(tokenizer) <= 1 << 16 else "uint32"
    tokens: list[int] = []
    shards = 0
    for number, path in enumerate(args.texts, start=1):
        document = tokenizer.encode(read_text(path), verbose=False)
        tokens += document if document[-1:] == [end] else [*document, end]  # Some tokenizers append it themselves.
        if len(tokens) >= SHARD_TOKENS or number == len(args.texts):
            numpy.array(tokens, kind).tofile(args.out / f"{shards:05}.bin")
            tokens, shards = [], shards + 1
    print(f"wrote {shards} shards of {kind} to {args.out}")


if __name__ == "__main__":
    main()
