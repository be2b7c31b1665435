"""`unbroken export --dcp`: the weights and the optimizer's state, as torch.distributed.checkpoint saves them.

The job is needed for the uncut model's names and for its optimizer's groups. One layer is held at a time.
"""

import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import torch
import torch.distributed.checkpoint as dcp
from torch import nn

from unbroken.agent.init_from.dcp.folder import METADATA
from unbroken.agent.reference import load_checkpoint
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records.run import RunRecord
from unbroken.checkpoint.store import Store
from unbroken.errors import Refused
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.model import Model
from unbroken.numerics.own_names import in_model_order, without_wrappers
from unbroken.numerics.plain_state import Optimized, entries_of, first_state, optimized
from unbroken.numerics.planned_optimizer import plan_of, stand_in
from unbroken.numerics.update.building import build
from unbroken.observe.evaluate import difference_from_run
from unbroken.observe.export import export_with
from unbroken.observe.export_folder import staging_folder, sync
from unbroken.observe.history import open_run
from unbroken.observe.replay import model_of_run, preflight_of_run

_WITHOUT_DCP = "Export only the weights, without --dcp."
_Settings = dict[str, Any]


def export_dcp(
    directory: str, out: str, file: JobFile, step: int | None, accept_doubt: bool, warn: Callable[[str], None]
) -> int:
    """Returns the exported step."""
    if any(path.is_file() for path in Path(out).glob("*")):
        raise Refused(f"{out} already has files. Give --dcp a new or empty folder.")
    preflight = preflight_of_run(directory, open_run(directory)[0], file)

    def write(store: Store, run: RunRecord, manifest: Manifest) -> None:
        if difference := difference_from_run(store, run, preflight, manifest.step, warn):
            raise Refused(f"{file.path} is not the run's job: {difference}. Give --job and --set.")
        _write(_pieces(model_of_run(directory, store, run, file, preflight), store, manifest.step), Path(out))

    return export_with(write, directory, out, warn, step, accept_doubt)


def _pieces(model: Model, store: Store, step: int) -> Iterator[dict[str, Any]]:
    """Nested dictionaries with no entry in common, which add up to the checkpoint."""
    written, settings, stand_ins = set[str](), dict[str, _Settings](), dict[str, nn.Parameter]()
    for layer in range(len(model.job.layers)):
        model.keep(())
        model.device.release_memory(freed=sys.maxsize)  # The heap's holes would grow to the size of the whole state.
        model.build(layer, at_start=False)
        load_checkpoint(model, store, step)
        for layer_state in model.layer_states.values():
            layer_state.schedule_for(step + 1)
        entries = entries_of(model, layer, _WITHOUT_DCP)
        weights = {name: entry.value for entry in entries for name in entry.names if name not in written}
        written.update(weights)
        trained = [one for one in optimized(model, _WITHOUT_DCP) if one.name not in settings]
        settings |= {one.name: _settings_of(one.group) for one in trained}
        for update in filter(None, (layer_state.update for layer_state in model.layer_states.values())):
            for name, parameter in update.own.items():
                stand_ins[name] = like = nn.Parameter(torch.empty_like(parameter, device="meta"))
                vars(like).update(update.marks_of(parameter))
        state = {one.name: _state_of(one) for one in trained}
        yield {"model": weights, "optimizer": {"state": state}}
    named = {model.own_name(name): stand_ins[name] for name in in_model_order(stand_ins, model.position)}
    named = {spec.own_name: stand_in(spec) for spec in plan_of(model.job).whole_model} or named
    yield {"optimizer": {"param_groups": list(_groups(model, named, settings))}, "train_state": {"step": step}}


def _state_of(one: Optimized) -> dict[str, Any]:
    """`dcp.load` asks for every weight's state, so one that has had no gradient gets what its first update would make.

    Only SGD with dampening has no such state: it begins with its first gradient, and damps all later ones.
    """
    state = one.optimizer.state.get(one.parameter)
    return state or ({} if one.group.get("dampening") else first_state(one))


def _groups(model: Model, stand_ins: dict[str, nn.Parameter], settings: dict[str, _Settings]) -> Iterator[_Settings]:
    """The groups of the whole model's optimizer, each with the `settings` that its parameters have now."""
    names = {parameter: without_wrappers(name) for name, parameter in stand_ins.items()}
    for group in build(model.job, model.calls, "", list(stand_ins.items()), "the whole model").groups():
        members = [names[parameter] for parameter in group["params"]]
        now = [settings[name] for name in members if name in settings]
        if len(set(map(repr, now))) > 1:
            raise Refused(f"No single optimizer has the settings of {members[0]} and of its group. {_WITHOUT_DCP}")
        yield group | (now[0] if now else {}) | {"params": members}


def _settings_of(group: _Settings) -> _Settings:
    return {key: group[key] for key in sorted(group) if key not in ("params", "param_names")}


def _write(pieces: Iterator[dict[str, Any]], out: Path) -> None:
    """Each piece is written as one rank would write it. The metadata comes last, and makes the folder a checkpoint."""
    out.mkdir(parents=True, exist_ok=True)
    with staging_folder(out) as (staging, _):
        writer, planner = dcp.FileSystemWriter(staging), dcp.DefaultSavePlanner()
        plans, results = [], []
        for rank, piece in enumerate(pieces):
            planner.set_up_planner(piece, is_coordinator=True)
            writer.set_up_storage_writer(False, rank=rank, use_collectives=False)
            plans.append(planner.create_local_plan())
            results.append(writer.write_data(writer.prepare_local_plan(plans[-1]), planner).wait())
        writer.set_up_storage_writer(True, rank=0, use_collectives=True)
        writer.finish(planner.create_global_plan(plans)[1], results)
        for draft in (*staging.glob("*.distcp"), staging / METADATA):
            draft.rename(out / draft.name)
    sync(out, out.absolute().parent)
