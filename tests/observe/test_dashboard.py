"""The dashboard and its metrics, from a real run and from a recorded one, over HTTP and in a real browser."""

import json
import math
import os
import shutil
import signal
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.error import HTTPError

import psutil
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from tests.support import large_run
from tests.support.browser import browser, fetch
from tests.support.harness import GPT, Command, sets, unbroken
from tests.support.servers import eventually
from unbroken import events
from unbroken.checkpoint.records.logs import history_log, read_new_events, read_steps
from unbroken.checkpoint.records.run import write_status
from unbroken.checkpoint.store import open_store
from unbroken.observe.totals import Totals

SMALL = {"blocks": 2, "width": 16, "heads": 2, "sequence": 8, "batch": 8, "micro_batch": 2}
HOSTILE = '<img src=x onerror="window.broken=1"></title><script>window.broken=1</script>'


@pytest.fixture(scope="module")
def reference(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("reference")
    unbroken("reference", GPT, "--dir", folder, *sets(steps=5, **SMALL))
    return folder


@contextmanager
def dashboard(folder: Path) -> Iterator[tuple[str, Command]]:
    with Command("dashboard", folder) as command:
        yield eventually(lambda: command.output.strip(), "the URL"), command


def scrape(url: str) -> dict[str, float]:
    """The metrics by name. The value of a label follows the name, after a colon."""
    families = text_string_to_metric_families(fetch(url + "metrics").decode())
    samples = (sample for family in families for sample in family.samples)
    return {":".join([s.name.removeprefix("unbroken_"), *s.labels.values()]): s.value for s in samples}


def scrape_until(url: str, wanted: dict[str, float]) -> dict[str, float]:
    return eventually(lambda: (found := scrape(url)).items() >= wanted.items() and found, f"metrics with {wanted}")


def servers(run: Command) -> list[psutil.Process]:
    found = []
    for process in run.survivors():
        with suppress(psutil.NoSuchProcess):  # It has just been killed.
            found += [process] * ("unbroken.observe.dashboard.server" in process.cmdline())
    return found


def test_a_live_run_is_shown_training_paused_and_dead(tmp_path: Path) -> None:
    words = ("run", GPT, "--dir", tmp_path, "--json", *sets(steps=10**6, **SMALL), "--save-every", 5)
    with Command(*words, "--workers", 2, "--stages", 2, "--max-restarts", 0, env={"UNBROKEN_TOKEN": "hush"}) as run:
        url = run.wait_for("started")["dashboard"]
        run.wait_for("saved")
        assert url.startswith("http://127.0.0.1:") and not servers(run), "nothing runs until someone looks"
        found = scrape_until(url, {"state:training": 1, "workers:working": 2, "stages": 2, "evictions_total": 0})
        run.wait_for("step", lambda event: event["loss"] == found["loss"])
        (server,) = servers(run)
        assert server.nice() > psutil.Process(run.process.pid).nice() and "UNBROKEN_TOKEN" not in server.environ()
        server.kill()  # The next request starts a new server.
        os.kill(run.all("layout")[-1]["coordinator"]["pid"], signal.SIGKILL)
        eventually(lambda: server not in servers(run), "the server to end")
        scrape_until(url, {"state:training": 1, "failovers_total": 1})
        victim = run.all("layout")[-1]["workers"][1]
        os.kill(victim["pid"], signal.SIGKILL)
        scrape_until(url, {"state:paused": 1, "workers:evicted": 1, "evictions_total": 1, "pauses_total": 1})
        workers = json.loads(fetch(url + "view.json"))["workers"]
        assert [(c["id"], c["stage"]) for c in workers if c["state"] == "evicted"] == [(victim["id"], 1)]
        run.kill()
        eventually(lambda: not run.survivors(), "the server to die with its host")
    with dashboard(tmp_path) as (url, _):
        assert scrape_until(url, {"state:stale": 1, "state:paused": 0})["step"] == max(run.bits())


def test_a_live_run_that_has_never_saved_has_an_age_for_the_alert(tmp_path: Path) -> None:
    with Command("run", GPT, "--dir", tmp_path, "--json", *sets(steps=10**6, **SMALL), "--save-every", "1h") as run:
        scrape_until(url := run.wait_for("started")["dashboard"], {"state:training": 1})
        eventually(lambda: scrape(url).get("save_age_seconds"), "the age of the newest checkpoint")
        assert not run.all("saved")


def test_a_run_that_waits_for_its_first_layout_shows_the_joining_workers(tmp_path: Path) -> None:
    with Command("run", GPT, "--dir", tmp_path, "--json", *sets(**SMALL), "--stages", 2) as run:
        scrape_until(run.wait_for("started")["dashboard"], {"state:paused": 1, "workers:joining": 1, "step": 0})
        run.process.terminate()
        assert run.wait(128 + signal.SIGTERM).errors == ""


def test_a_finished_run_is_served_read_only_to_this_machine(reference: Path) -> None:
    with dashboard(reference) as (url, command):
        assert scrape_until(url, {"state:finished": 1, "step": 5})["tokens_total"] == 5 * 8 * 8
        for status, path, more in [
            (404, "run.json", {}),
            (404, "../server.py", {}),
            (501, "view.json", {"body": {}}),
            (403, "view.json", {"Host": "127.0.0.1.example.com"}),
        ]:
            with pytest.raises(HTTPError, match=str(status)):
                fetch(url + path, **more)
        assert command.errors == ""


def test_it_waits_for_a_run_that_has_not_begun(reference: Path, tmp_path: Path) -> None:
    with dashboard(tmp_path / "later") as (url, command):
        assert scrape(url)["step"] == 0 and "waits" in command.errors
        shutil.copytree(reference, tmp_path / "later")
        scrape_until(url, {"state:finished": 1, "step": 5})


def test_the_loss_is_that_of_the_step_though_the_history_is_ahead(reference: Path, tmp_path: Path) -> None:
    store = open_store(str(tmp_path))
    store.put("run.json", (reference / "run.json").read_bytes())
    status = large_run.record(store, steps=200)
    (earlier,) = read_steps(store, range(status.step - 3, status.step - 2))
    write_status(store, replace(status, time=time.time(), step=earlier.step, loss=None))
    with dashboard(tmp_path) as (url, _):
        scrape_until(url, {"step": earlier.step, "loss": earlier.loss})


def test_a_port_in_use_gets_one_sentence(reference: Path, tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        for words in (("dashboard", reference), ("run", GPT, "--dir", tmp_path)):
            (complaint,) = unbroken(*words, "--dashboard", port, status=2).errors.splitlines()
            assert f"Port {port} is in use" in complaint and "--dashboard" in complaint


def test_three_weeks_of_a_thousand_workers_in_a_browser(reference: Path, tmp_path: Path) -> None:
    with browser() as page:
        store = open_store(str(folder := tmp_path / "<b>run"), make=True)
        store.put("run.json", (reference / "run.json").read_bytes())
        status = large_run.record(store, steps=20_000, odd_name=HOSTILE)

        def shows(word: str, **changes: object) -> None:
            def look() -> bool:
                write_status(store, replace(status, time=status.time + time.time() % 1, **changes))
                return page.texts("#health, #notice") == [word, ""]

            eventually(look, word)

        with dashboard(folder) as (url, _):
            page.call("url", url=url)
            shows("Training")
            counts = [len(page.texts(f"#map .{name}")) for name in ("working", "slow", "joining", "evicted")]
            assert counts == [975, 9, 12, 16]
            assert len(page.texts("#map .row:nth-child(4) .evicted")) == 16
            assert page.value("document.getElementById('map').offsetHeight") < 400
            assert 300 <= page.value("document.getElementById('loss').points.length") <= 600
            assert page.texts("#chart .failover text") == ["◆"] * 4 and page.texts("#chart .saved line")
            assert len(page.texts("#chart .evaluated")) == 40
            assert "paused for workers" in page.texts("#uses")[0] and page.texts("#name") == ["<b>run"]
            assert len(fetch(url + "view.json")) < 300_000
            page.value("document.getElementById('recent').click()")
            assert page.value("document.getElementById('loss').points.length") == 300
            shows("Failed", state="failed", detail=HOSTILE)
            assert all(HOSTILE in text for text in page.texts("#detail, #states"))
            assert page.texts("body img, body script") == [] and page.value("window.broken") is None
            shows("Paused", state="paused")
            status = replace(status, time=status.time + 3600)
            shows("Stalled")
            assert page.call("se/log", type="browser") == []
        eventually(lambda: page.texts("#health") == ["No answer"], "the page to notice")


def test_every_second_is_charged_to_exactly_one_use() -> None:
    def step(time: float, number: int) -> events.Stepped:
        return events.Stepped(time, number, 1.0, 1.0, 10, "", 1.0)

    def layout(time: float, workers: int, pid: int = 1) -> events.LaidOut:
        places = tuple(events.PlacedWorker(str(n), "", 0, (0,), 0) for n in range(workers))
        return events.LaidOut(time, pid, events.Process("", pid), places, "")

    totals = Totals()
    for event in [
        *(events.Started(100, "", 0, None, 9), layout(103, 2), step(104, 1), step(105, 2), events.Saved(105, 1, "")),
        *(events.Evicted(107, "1", ""), layout(107, 1), step(108, 3)),
        *(layout(108.5, 2), step(109.5, 4)),
        *(layout(114.5, 2, pid=2), step(115.5, 5), step(110.5, 5)),  # The last is from a deposed coordinator.
        *(events.Paused(115.5, 0, 1), events.Restored(135.5, 3), layout(135.5, 1, pid=2)),
        *(step(136.5, 4), step(137.5, 5), step(138.5, 6)),
        *(events.Started(200, "", 6, None, 9), events.Restored(201, 6), layout(201, 1, pid=3), step(202, 7)),
    ]:
        totals.add(event)
    lost = {"starting": 4, "faults": 7, "rearranging": 0.5, "paused": 20, "redoing": 2, "down": 61.5}
    assert totals.seconds == {"training": 7} | lost
    assert (totals.tokens, totals.evictions, totals.failovers, totals.restores, totals.pauses) == (70, 1, 1, 1, 1)


def test_an_incremental_reader_of_the_history_gets_each_event_once(tmp_path: Path) -> None:
    store, bookmarks = open_store(str(tmp_path)), {}
    logs = {generation: history_log(store, generation) for generation in range(1, 7)}

    def news(*writes: tuple[int, str]) -> list[str]:
        for generation, text in writes:
            logs[generation].append(events.Warned(0, text))
            logs[generation].flush()
        return [event.message[:1] for found, _ in read_new_events(store, bookmarks) for event in found]

    assert news((1, "a"), (2, "b"), (3, "c"), (4, "d"), (5, "e")) == list("abcde")
    assert news() == []
    assert news((5, "f" * 200_000), (5, "g"), (4, "h")) == list("hfg")
    assert news((1, "i"), (6, "j")) == list("ij")


@pytest.mark.parametrize("replacement", ["another run", "a backup"])
def test_it_forgets_a_history_that_was_replaced(reference: Path, tmp_path: Path, replacement: str) -> None:
    def train(folder: Path, *losses: float) -> None:
        log = history_log(open_store(str(folder), make=True), 1)
        for step, loss in enumerate(losses, 1):
            log.append(events.Stepped(step, step, loss, loss, 10, "hash", 1.0))
        log.flush()
        shutil.copy(reference / "run.json", folder)

    train(run := tmp_path / "run", 5.0, 4.0, 3.0)
    with dashboard(run) as (url, _):
        scrape_until(url, {"grad_norm": 3.0, "tokens_total": 30})
        shutil.rmtree(run)
        train(run, *(losses := (9.0, 8.0, 7.0) if replacement == "another run" else (5.0, 4.0)))
        scrape_until(url, {"grad_norm": losses[-1], "tokens_total": 10 * len(losses)})


def test_the_job_s_metrics_reach_prometheus_and_the_page(reference: Path, tmp_path: Path) -> None:
    log = history_log(open_store(str(tmp_path)), 1)
    for step in range(1, 1301):  # So many that the chart of the entire run merges its points.
        metrics = {"lr": 1 / step, "accuracy": step / 2600, HOSTILE + "\\": 3.0, "overflow": None}
        log.append(events.Stepped(step, step, 1.0, 2.0, 10, "hash", 1.0, metrics=metrics))
    log.append(events.Evaluated(1300, 1300, 1.0, 10, {"accuracy": 0.25}))
    log.flush()
    shutil.copy(reference / "run.json", tmp_path)
    with dashboard(tmp_path) as (url, _):
        found = scrape_until(url, {"learning_rate": 1 / 1300, "metric:accuracy": 0.5, "eval_metric:accuracy": 0.25})
        assert found[f"metric:{HOSTILE}\\"] == 3.0 and math.isnan(found["metric:overflow"])
        first = json.loads(fetch(url + "view.json"))["overall"][0]
        assert first["metrics"]["accuracy"] == [pytest.approx(10 / 2600), 4]
        with browser() as page:
            page.call("url", url=url)
            charts = eventually(lambda: page.texts("#sparks div"), "the charts of the metrics")
            assert len(charts) == 4 and charts[2].startswith("accuracy 0.5") and charts[2].endswith("eval 0.25")
            assert charts[3].startswith(HOSTILE) and not page.value("window.broken")
