"""A real, headless Chromium, driven over WebDriver. Nothing is downloaded: without one, the test is skipped."""

import json
import re
import shutil
import signal
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from os import killpg
from typing import Any

import pytest

from tests.support.harness import PATIENCE

_OPTIONS = {
    "args": [
        "--headless",
        "--no-sandbox",
        "--disable-dev-shm-usage",
        "--window-size=1400,1000",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",  # The page must work without the internet.
    ]
}


def fetch(url: str, body: object = None, method: str | None = None, **headers: str) -> bytes:
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), headers, method=method)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE) as answer:
        return answer.read()


class Browser:
    def __init__(self, driver: str) -> None:
        self._url = driver
        self._url += (
            "/session/"
            + self.call("session", capabilities={"alwaysMatch": {"goog:chromeOptions": _OPTIONS}})["sessionId"]
        )

    def call(self, command: str, **body: object) -> Any:
        return json.loads(fetch(f"{self._url}/{command}", body))["value"]

    def value(self, expression: str) -> Any:
        return self.call("execute/sync", script=f"return {expression}", args=[])

    def texts(self, selector: str) -> list[str]:
        return self.value(f"[...document.querySelectorAll({json.dumps(selector)})].map(node => node.textContent)")

    def quit(self) -> None:
        fetch(self._url, method="DELETE")


@contextmanager
def browser() -> Iterator[Browser]:
    if not (program := shutil.which("chromedriver")):
        pytest.skip("there is no browser: install Debian's chromium and chromium-driver")
    with subprocess.Popen([program, "--port=0"], stdout=subprocess.PIPE, text=True, start_new_session=True) as driver:
        try:
            ports = (re.search(r"successfully on port (\d+)", line) for line in driver.stdout or ())
            opened = Browser(f"http://127.0.0.1:{next(filter(None, ports))[1]}")
            try:
                yield opened
            finally:
                opened.quit()
        finally:
            killpg(driver.pid, signal.SIGKILL)
