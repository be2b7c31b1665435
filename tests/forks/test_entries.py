"""Each entry of a `state_dict` is matched both ways, in an import and in a fork. The judge is a plain loop."""

import os
import shutil
from collections.abc import Callable
from itertools import permutations
from pathlib import Path
from typing import Any

import pytest
import torch
import torch.distributed.checkpoint as dcp
from safetensors.torch import load_file
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

from tests.cutting.test_styles import cut
from tests.forks.forking import Forks
from tests.jobs import entries
from tests.support.harness import JOBS, sets
from tests.support.warm import Ended
from unbroken.agent.init_from.dcp.matching import Matching
from unbroken.agent.init_from.dcp.reader import DcpReader
from unbroken.comm.settings import InitFrom
from unbroken.errors import Refused
from unbroken.exports import load_export
from unbroken.numerics.model import empty_model
from unbroken.numerics.own_names import exported_names
from unbroken.numerics.plain_state import Optimized, first_state

JOB, SAVED_AT = JOBS / "entries.py", 2
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Loop:
    def __init__(self, **arguments: Any) -> None:
        self.job = entries.job(**arguments)
        self.model = self.job.model()
        self.optimizer = self.job.optimizer(list(self.model.named_parameters()))

    def train(self, steps: range) -> list[float]:
        losses = []
        for step in steps:
            inputs, target = self.job.dataset[step * entries.BATCH : (step + 1) * entries.BATCH]
            total, count = self.job.loss(self.model(inputs), target)
            (total / count).backward()
            self.optimizer.step()
            self.optimizer.zero_grad()
            self.model.blocks[0].trained.after_step()
            losses.append(total.item() / count)
        return losses

    def state(self) -> dict[str, Any]:
        return dict(zip(("model", "optimizer"), get_state_dict(self.model, self.optimizer), strict=True))

    def take(self, state: dict[str, Any]) -> "Loop":
        set_state_dict(self.model, self.optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"])
        return self


def trained(**arguments: Any) -> Loop:
    loop = Loop(**arguments)
    loop.train(range(SAVED_AT))
    return loop


def plain_losses(built: str = "no entry", **arguments: Any) -> list[float]:
    """Of a loop that takes over the saved state, but for the entries whose names begin with `built`."""
    loop, saved = Loop(**arguments), trained().state()
    kept = {name: value for name, value in loop.model.state_dict().items() if name.startswith(built)}
    saved["model"] = {name: value for name, value in saved["model"].items() if not name.startswith(built)} | kept
    return loop.take(saved).train(range(SAVED_AT, 4))


@pytest.fixture(scope="module")
def sources(forks: Forks, tmp_path_factory: pytest.TempPathFactory) -> dict[str, str]:
    folder = tmp_path_factory.mktemp("entries")
    forks.command("reference", JOB, "--dir", folder / "run", *sets(steps=SAVED_AT))
    dcp.save(trained().state(), checkpoint_id=folder / "dcp")
    return {"fork": f"{folder / 'run'}@{SAVED_AT}", "import": f"{folder / 'dcp'}@{SAVED_AT}"}


def begin(forks: Forks, source: str, directory: Path, *flags: object, status: int = 0, **arguments: Any) -> Ended:
    line = "--dir", directory, "--json", "--init-from", source, *flags, *sets(**arguments)
    return forks.command("reference", JOB, *line, status=status)


def losses(run: Ended) -> Any:
    return pytest.approx([bits[0] for bits in run.bits().values()], rel=1e-5)


CHANGES = ("drop", "add", "rename", "reshape", "narrow")
PATHS = {"weight": "weight.", "buffer": "buffer.", "trained": "blocks.0.trained.", "extra": "blocks.0.extra."}


def path_of(kind: str, change: str) -> str:
    return "blocks.0.spare." if (kind, change) == ("extra", "add") else PATHS[kind]


def matched(folder: object, **arguments: Any) -> object:
    flag = InitFrom(str(folder), SAVED_AT)
    return Matching(flag, DcpReader(flag), empty_model(cut(entries.job(**arguments)))).taken(SAVED_AT)


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("kind", PATHS)
def test_an_import_names_each_entry_that_differs(sources: dict[str, str], kind: str, change: str) -> None:
    with pytest.raises(Refused, match=path_of(kind, change)):
        matched(sources["import"].rpartition("@")[0], change=f"{kind}:{change}")


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("kind", PATHS)
def test_a_fork_names_each_entry_that_differs(
    forks: Forks, sources: dict[str, str], tmp_path: Path, kind: str, change: str
) -> None:
    refused = begin(forks, sources["fork"], tmp_path / "run", "--changed-layers", status=2, change=f"{kind}:{change}")
    assert path_of(kind, change).removeprefix("blocks.0.") in refused.errors.replace("_value", ".value")
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    ("route", "change"),
    [
        *(("import", change) for change in ("buffer:reshape", "extra:add", "trained:reshape")),
        *(("fork", change) for change in ("buffer:reshape", "extra:add", "extra:drop", "trained:narrow")),
    ],
)
def test_what_cannot_be_taken_is_built_on_request(
    forks: Forks, sources: dict[str, str], tmp_path: Path, route: str, change: str
) -> None:
    run = begin(forks, sources[route], tmp_path, "--changed-layers", "--buffers", "built", change=change)
    assert losses(run) == plain_losses(path_of(*change.split(":")), change=change)


@pytest.mark.parametrize(("change", "flags"), [("weight:widen", ()), ("weight:narrow", ("--changed-layers",))])
def test_an_import_rounds_only_on_request(
    forks: Forks, sources: dict[str, str], tmp_path: Path, change: str, flags: tuple[str, ...]
) -> None:
    assert losses(begin(forks, sources["import"], tmp_path, *flags, change=change)) == plain_losses(change=change)


@pytest.mark.parametrize("route", ["import", "fork"])
def test_a_pattern_has_the_module_s_own_names(
    forks: Forks, sources: dict[str, str], tmp_path: Path, route: str
) -> None:
    refused = begin(forks, sources[route], tmp_path / "run", "--changed-layers", status=2, value=0.5)
    assert " value" in refused.errors and "buffer.value" in refused.errors and not (tmp_path / "run").exists()
    run = begin(
        forks, sources[route], tmp_path / "run", "--changed-layers", "--buffers", "*.value=built,saved", value=0.5
    )
    assert losses(run) == plain_losses(("value", "buffer."), value=0.5)


def test_saved_cannot_stand_in_for_a_missing_buffer(forks: Forks, sources: dict[str, str], tmp_path: Path) -> None:
    refused = begin(forks, sources["import"], tmp_path / "run", "--buffers", "saved", status=2, change="buffer:add")
    assert "it lacks buffer.more" in refused.errors and not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    ("edit", "message"),
    [
        (lambda state: state["head.bias"].pop("exp_avg"), "for head.bias"),
        (lambda state: state["head.bias"].update(more=torch.ones(1)), "for head.bias"),
        (lambda state: state["head.bias"].update(exp_avg=torch.ones(2)), "for head.bias"),
        (lambda state: state["head.bias"].update(exp_avg=torch.tensor([0.1], dtype=torch.float64)), "of head.bias"),
        (lambda state: state.update(other=state.pop("head.bias")), "state for other"),
        (lambda state: state["head.bias"]["step"].add_(2), "has updated head.bias 4 times"),
        (dict.clear, "has no optimizer state"),
    ],
)
def test_an_import_names_optimizer_state_that_differs(tmp_path: Path, edit: Callable[..., Any], message: str) -> None:
    edit((state := trained().state())["optimizer"]["state"])
    dcp.save(state, checkpoint_id=tmp_path)
    with pytest.raises(Refused, match=message):
        matched(tmp_path)


def test_plain_sgd_is_imported_and_resumes_after_another_save(forks: Forks, tmp_path: Path) -> None:
    loop, source = trained(optimizer="SGD"), f"{tmp_path / 'latest'}@{SAVED_AT}"
    dcp.save(loop.state(), checkpoint_id=tmp_path / "latest")
    begin(forks, source, tmp_path / "run", optimizer="SGD", steps=3)
    expected = loop.train(range(SAVED_AT, 4))
    dcp.save(loop.state(), checkpoint_id=tmp_path / "latest")
    assert losses(begin(forks, source, tmp_path / "run", optimizer="SGD")) == expected


@pytest.mark.parametrize("is_complete", [True, False])
def test_reads_count_only_if_the_folder_has_stayed_the_same(tmp_path: Path, is_complete: bool) -> None:
    dcp.save((loop := trained()).state(), checkpoint_id=tmp_path)
    reader, metadata = DcpReader(InitFrom(str(tmp_path))), (tmp_path / ".metadata").read_bytes()
    with reader.one_save():
        reader.read_one("model.head.bias")
    loop.train(range(1))
    dcp.save(loop.state(), checkpoint_id=tmp_path)
    if not is_complete:  # The metadata comes last.
        (tmp_path / ".metadata").write_bytes(metadata)
    with pytest.raises(Refused, match="saved to again"), reader.one_save():
        reader.read_one("model.head.bias")


def save_in_two_files(loop: Loop, folder: Path) -> list[Path]:
    dcp.save(loop.state(), storage_writer=dcp.FileSystemWriter(folder, thread_count=2))
    return [folder / "__0_0.distcp", folder / ".metadata", folder / "__0_1.distcp"]


@pytest.mark.parametrize("is_copied", [False, True])
def test_a_save_that_has_crashed_over_an_earlier_one_is_refused(tmp_path: Path, is_copied: bool) -> None:
    """The copy has kept the times. Its saves were an hour apart."""
    *_, written = save_in_two_files(loop := trained(), folder := tmp_path / "latest")
    loop.train(range(1))
    *_, of_the_next = save_in_two_files(loop, tmp_path / "next")
    born = written.stat().st_mtime_ns
    written.write_bytes(of_the_next.read_bytes())
    for name, age in (".metadata", 2), ("__0_0.distcp", 1), (written.name, 3600 * 10**9 if is_copied else 3):
        os.utime(folder / name, ns=(0, born + age))
    folder = shutil.copytree(folder, tmp_path / "copy") if is_copied else folder
    with pytest.raises(Refused, match=r"__0_1\.distcp was written after \.metadata .* `touch "):
        DcpReader(InitFrom(str(folder)))
    os.utime(folder / ".metadata", ns=(0, (folder / written.name).stat().st_mtime_ns))
    DcpReader(InitFrom(str(folder)))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/copy-of-a-crashed-save.md")
def test_a_crashed_save_is_refused_although_its_copy_has_new_times(tmp_path: Path) -> None:
    *earlier, _ = save_in_two_files(loop := trained(), tmp_path / "latest")
    loop.train(range(1))
    *_, of_the_next = save_in_two_files(loop, tmp_path / "next")
    (folder := tmp_path / "copy").mkdir()
    for file in (of_the_next, *earlier):
        shutil.copy(file, folder)
    with pytest.raises(Refused):
        DcpReader(InitFrom(str(folder)))


def test_a_whole_save_may_be_copied_in_any_order(tmp_path: Path) -> None:
    files = save_in_two_files(trained(), tmp_path / "saved")
    for number, order in enumerate(permutations(files)):
        (folder := tmp_path / str(number)).mkdir()
        for file in order:
            shutil.copy(file, folder)
        DcpReader(InitFrom(str(folder)))


def test_a_hook_of_the_model_that_converts_a_weight_is_never_passed_over(forks: Forks, tmp_path: Path) -> None:
    loop = trained(change="hook")
    dcp.save(loop.state(), checkpoint_id=tmp_path / "in")
    with pytest.raises(Refused, match=r"converts blocks\.1\.weight"):
        matched(tmp_path / "in", change="hook")
    forks.command("reference", JOB, "--dir", run := tmp_path / "run", *sets(steps=SAVED_AT, change="hook"))
    assert "converts blocks.1.weight" in forks.command("export", run, tmp_path / "dcp", "--dcp", status=2).errors
    out = tmp_path / "out"
    assert "load_export" in forks.command("export", run, out).errors
    assert "blocks.1.weight" not in load_file(out / "model.safetensors")
    load_export(model := Loop(change="hook").model, out)
    torch.testing.assert_close(model.state_dict(), loop.model.state_dict())


def test_a_cache_that_only_loading_fills_is_refused(forks: Forks, sources: dict[str, str], tmp_path: Path) -> None:
    refused = begin(forks, sources["import"], tmp_path, status=2, change="cache")
    assert "sets something in layer 0" in refused.errors and not (tmp_path / "run.json").exists()


def test_only_a_hook_that_leaves_the_entries_alone_is_fine(sources: dict[str, str]) -> None:
    folder = sources["import"].rpartition("@")[0]
    assert matched(folder, change="idle hook") == matched(folder)
    with pytest.raises(Refused, match=r"converts blocks\.0\.linear\.weight"):
        matched(folder, change="tying hook")


def test_the_export_of_a_model_with_an_unused_weight_loads(forks: Forks, tmp_path: Path) -> None:
    forks.command("reference", JOB, "--dir", tmp_path / "run", *sets(steps=SAVED_AT, change="unused"))
    forks.command("export", tmp_path / "run", tmp_path / "out", "--dcp")
    dcp.load(state := (loop := Loop(change="unused")).state(), checkpoint_id=tmp_path / "out")
    assert loop.take(state).train(range(SAVED_AT, 4)) == pytest.approx(plain_losses(), rel=1e-5)


@pytest.mark.parametrize(
    "name",
    ["Adadelta", "Adafactor", "Adagrad", "Adam", "Adamax", "ASGD", "Muon", "NAdam", "RAdam", "RMSprop", "Rprop", "SGD"],
)
def test_a_first_state_acts_like_none(name: str) -> None:
    weights = [nn.Parameter(torch.ones(2, 2)) for _ in range(2)]
    settings = {"momentum": 0.9, "weight_decay": 0.1} if name == "SGD" else {}
    optimizer = getattr(torch.optim, name)(weights, lr=0.1, **settings)
    optimizer.state[weights[0]] = first_state(Optimized("", "", "", weights[0], optimizer, optimizer.param_groups[0]))
    assert optimizer.state[weights[0]]
    for gradient in torch.randn(3, 2, 2):
        weights[0].grad = weights[1].grad = gradient
        optimizer.step()
    assert torch.equal(*weights)


def test_an_export_has_the_keys_of_the_state_dict() -> None:
    model = nn.Sequential(checkpoint_wrapper(nn.Linear(1, 1)))
    model.register_buffer("cache", table := torch.ones(1), persistent=False)
    model.register_buffer("table", table)
    assert {key for keys in exported_names(model).values() for key in keys} == model.state_dict().keys()


def test_a_buffer_is_saved_and_loaded_whichever_of_its_names_a_layer_uses(forks: Forks, tmp_path: Path) -> None:
    loop = trained(change="shared", value=0.5)
    dcp.save(loop.state(), checkpoint_id=tmp_path / "in")
    run = begin(forks, f"{tmp_path / 'in'}@{SAVED_AT}", tmp_path / "run", "--buffers", "saved", change="shared")
    assert losses(run) == loop.train(range(SAVED_AT, 4))
    forks.command("export", tmp_path / "run", tmp_path / "out")
    torch.testing.assert_close(load_file(tmp_path / "out/model.safetensors"), dict(loop.model.state_dict()))
