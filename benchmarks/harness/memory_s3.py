"""An S3 server in memory that answers each request after a fixed delay, and takes thousands of them at once.

A real server on the same machine would be the bottleneck of a benchmark with many small objects. This one has one
bucket, checks no signature, and knows only the requests that a run makes.
"""

import asyncio
import hashlib
import multiprocessing
import socket
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.sharedctypes import Synchronized
from urllib.parse import parse_qsl, unquote, urlsplit

_PAGE = 1000
_ROW = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
_Reply = tuple[int, dict[str, str], bytes]


class _Bucket:
    def __init__(self, delay: "Synchronized[float]") -> None:
        self._delay = delay
        self._objects: dict[str, tuple[bytes, str]] = {}
        """The data and the ETag."""
        self._keys: list[str] = []

    async def serve(self, listener: socket.socket) -> None:
        await (await asyncio.start_server(self._talk, sock=listener, backlog=4096)).serve_forever()

    async def _talk(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(EOFError, ConnectionError):
            while True:
                request, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                method, target, _ = request.split()
                headers = {name.lower(): value for name, _, value in (line.partition(": ") for line in lines)}
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                await asyncio.sleep(self._delay.value)
                status, fields, content = self._answer(method, target, headers, body)
                fields["Content-Length"] = str(len(content))
                head = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
                writer.write(f"HTTP/1.1 {status} -\r\n{head}\r\n".encode() + (b"" if method == "HEAD" else content))
        writer.close()

    def _answer(self, method: str, target: str, headers: dict[str, str], body: bytes) -> _Reply:
        url = urlsplit(target)
        key = unquote(url.path)[1:].partition("/")[2]
        data, tag = self._objects.get(key, (b"", ""))
        if not key:
            return self._list(dict(parse_qsl(url.query)))
        if method == "DELETE":
            if self._objects.pop(key, None):
                del self._keys[bisect_left(self._keys, key)]
            return 204, {}, b""
        if method == "PUT":
            if (tag and "if-none-match" in headers) or headers.get("if-match", tag) != tag:
                return 412, {}, b"<Error><Code>PreconditionFailed</Code></Error>"
            if not tag:
                self._keys.insert(bisect_left(self._keys, key), key)
            self._objects[key] = body, f'"{hashlib.sha1(body).hexdigest()}"'
            return 200, {"ETag": self._objects[key][1]}, b""
        if not tag:
            return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"
        if headers.get("if-none-match") == tag:
            return 304, {}, b""
        if "range" not in headers:
            return 200, {"ETag": tag}, data
        first, last = map(int, headers["range"].removeprefix("bytes=").split("-"))
        part = data[first : last + 1]
        return 206, {"ETag": tag, "Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(data)}"}, part

    def _list(self, query: dict[str, str]) -> _Reply:
        prefix = query.get("prefix", "")
        after = query.get("continuation-token") or query.get("start-after", "")
        first = max(bisect_left(self._keys, prefix), bisect_right(self._keys, after))
        keys = [key for key in self._keys[first : first + _PAGE] if key.startswith(prefix)]
        rows = "".join(_ROW.format(key, len(self._objects[key][0])) for key in keys)
        more = f"<NextContinuationToken>{keys[-1]}</NextContinuationToken>" if len(keys) == _PAGE else ""
        return 200, {}, f"<ListBucketResult>{rows}{more}</ListBucketResult>".encode()


@contextmanager
def memory_s3(address: str = "127.0.0.1") -> Iterator[tuple[dict[str, str], "Synchronized[float]"]]:
    """Yields the AWS_* variables that reach the server, and its delay in seconds, which may be changed."""
    context = multiprocessing.get_context("fork")
    delay = context.Value("d", 0.0)
    with socket.create_server((address, 0), backlog=4096) as listener:
        server = context.Process(target=lambda: asyncio.run(_Bucket(delay).serve(listener)), daemon=True)
        server.start()
        variables = {"AWS_ENDPOINT_URL": f"http://{address}:{listener.getsockname()[1]}", "AWS_REGION": "us-east-1"}
        try:
            yield variables | {"AWS_ACCESS_KEY_ID": "benchmark", "AWS_SECRET_ACCESS_KEY": "benchmark"}, delay
        finally:
            server.kill()
