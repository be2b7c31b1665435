"""The recorder's own view of the store, which no fault on a host disturbs."""

import hashlib
import json
import re
import struct
from pathlib import Path

from obstore.store import S3Store

from ..recorder.observer import committed_manifests, read_tensors


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:12]


class Store:
    def __init__(self, folder: Path, s3: dict[str, str] | None) -> None:
        self.folder, self.s3 = folder, None
        if s3:
            options = {"allow_http": True, "timeout": "3s"}
            settings = {name.lower(): value for name, value in s3.items()}
            self.s3 = S3Store("runs", prefix="run", client_options=options, retry_config={"max_retries": 0}, **settings)

    def read(self, path: str) -> bytes:
        return bytes(self.s3.get(path).bytes()) if self.s3 else (self.folder / path).read_bytes()

    def manifests(self) -> dict[int, str]:
        return committed_manifests(self.read)

    def inspect(self, manifest: str) -> dict:
        """Reads a whole checkpoint and hashes each tensor, without any code of the system."""
        path = manifest
        try:
            text = self.read(manifest).decode()
            found = {}
            for path in re.findall(r'"([^"]+\.safetensors)"', text):
                found |= read_tensors(self.read(path))
            uses = next((data for name, data in found.items() if name.endswith("0.uses") and "@" not in name), b"")
            counts = [int(count) for count in struct.unpack(f"<{len(uses) // 4}f", uses)]
            return {
                "names_step": json.loads(text).get("step"),
                "digests": sorted(set(map(digest, found.values()))),
                "uses": counts,
            }
        except (FileNotFoundError, ValueError, struct.error) as error:
            return {"broken": f"{path}: {type(error).__name__}"}
