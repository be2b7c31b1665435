"""A proxy in front of S3 that spoils single requests: s3_proxy.py LISTEN_PORT UPSTREAM_HOST:PORT RULES.json

RULES.json is read anew for each request. A rule has `id`, `from` (addresses), `match` (a regex on "METHOD target"),
`chance`, `count`, `seconds` and `how`, which is one of:

- not applied: hang (no answer), refuse (503), full (507)
- applied, with a bad answer: lost (none), lie (500), reset (the connection is closed), cut (a part of it)
- applied after up to `seconds`: late, slow

Each spoilt request is a line on standard output.
"""

import asyncio
import json
import random
import re
import sys
import time
from collections import Counter

PORT, UPSTREAM, RULES = int(sys.argv[1]), sys.argv[2].split(":"), sys.argv[3]
used: Counter = Counter()


def error(status: int, code: str) -> bytes:
    body = f"<?xml version='1.0'?><Error><Code>{code}</Code></Error>".encode()
    return b"HTTP/1.1 %d No\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body)


async def message(reader: asyncio.StreamReader, bodiless: bool = False) -> bytes:
    head = await reader.readuntil(b"\r\n\r\n")
    if bodiless or head[9:12] in (b"204", b"304"):
        return head
    if length := re.search(rb"(?im)^content-length: *(\d+)", head):
        return head + await reader.readexactly(int(length[1]))
    if re.search(rb"(?im)^transfer-encoding: *chunked", head):
        while True:
            line = await reader.readline()
            head += line + await reader.readexactly(int(line, 16) + 2)
            if not int(line, 16):
                break
    return head


def rule_for(peer: str, line: str) -> dict:
    try:
        with open(RULES) as file:
            rules = json.load(file)
    except (OSError, ValueError):
        return {}
    for rule in rules:
        if (
            peer in rule.get("from", [peer])
            and re.search(rule["match"], line)
            and used[rule["id"]] < rule.get("count", 1e9)
            and random.random() < rule.get("chance", 1)
        ):
            used[rule["id"]] += 1
            print(f"{time.time():.3f} {peer} {rule['how']} {line}", flush=True)
            return rule
    return {}


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    up = None
    try:
        while True:
            request = await message(reader)
            rule = rule_for(writer.get_extra_info("peername")[0], request.split(b" HTTP/", 1)[0].decode())
            how = rule.get("how")
            if how in ("refuse", "full"):
                writer.write(error(503, "SlowDown") if how == "refuse" else error(507, "XMinioStorageFull"))
                continue
            if how in ("late", "slow"):
                await asyncio.sleep(rule["seconds"] * random.uniform(0.3, 1))
            if how != "hang":
                up = up or await asyncio.open_connection(UPSTREAM[0], int(UPSTREAM[1]))
                up[1].write(request)
                answer = await message(up[0], request.startswith(b"HEAD"))
            if how in ("hang", "lost"):
                await reader.read()
            if how == "cut":
                writer.write(answer[:-5])
            if how in ("hang", "lost", "reset", "cut"):
                return
            writer.write(error(500, "InternalError") if how == "lie" else answer)
            await writer.drain()
    except (OSError, EOFError, ValueError):
        pass
    finally:
        writer.close()
        if up:
            up[1].close()


async def main() -> None:
    await (await asyncio.start_server(serve, "0.0.0.0", PORT, backlog=1000)).serve_forever()


asyncio.run(main())
