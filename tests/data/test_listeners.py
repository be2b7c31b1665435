"""Those who listen for the job's reads do not hear their own."""

import os
from pathlib import Path

from unbroken.data.audit import listening


def test_a_listener_may_look_at_files(tmp_path: Path) -> None:
    heard: list[bool] = []
    with listening(lambda *_: heard.append(tmp_path.is_dir())):
        os.listdir(tmp_path)
    assert heard and all(heard)
