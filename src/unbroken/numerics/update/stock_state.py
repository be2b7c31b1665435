"""The state of PyTorch's own optimizers and schedulers, as JSON and named tensors. It is quicker than graph.py."""

import copy
from collections.abc import Mapping, Sequence
from typing import Any

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from unbroken.errors import Refused
from unbroken.numerics.names import describe_state
from unbroken.numerics.state import EXTRA, State, flatten, savable, unflatten


class StockState:
    """Stored checkpoints and fingerprints have hashes of this record, so it must not change."""

    def __init__(
        self, name: str, own: Mapping[str, Tensor], optimizers: Sequence[Optimizer], schedulers: Sequence[LRScheduler]
    ) -> None:
        """`name` is the layer state's, and `own` has its trainable parameters."""
        self._name, self._own, self._optimizers, self._schedulers = name, own, optimizers, schedulers
        self.as_built = [copy.deepcopy(plain_attributes(scheduler)) for scheduler in schedulers]
        """The schedulers' attributes. Only those that change are saved, since the job makes the others again."""
        self._texts = [{key: _as_text(value) for key, value in built.items()} for built in self.as_built]

    def record(self, tensors: State) -> dict[str, Any]:
        """The state as JSON, with its tensors moved into `tensors`."""
        records = []
        for place, optimizer in enumerate(self._optimizers):
            suffix = "#" * place
            states = {f"{EXTRA}{name}{suffix}": optimizer.state.get(p) or None for name, p in self._own.items()}
            flat = [flatten(state, name, tensors) for name, state in states.items()]
            groups = [settings_of(group) for group in optimizer.param_groups]
            records.append({"state": flat, "groups": flatten(groups, f"{EXTRA}{self._name}{suffix}.groups", tensors)})
        return {"optimizers": records} | self.record_schedulers(tensors)

    def record_schedulers(self, tensors: State) -> dict[str, Any]:
        changed = [
            {key: value for key, value in plain_attributes(one).items() if (texts.get(key) or "") != _as_text(value)}
            for one, texts in zip(self._schedulers, self._texts, strict=True)
        ]
        return {"scheduler": flatten(changed, f"{EXTRA}{self._name}.scheduler", tensors)} if changed else {}

    def restore(self, record: Mapping[str, Any], tensors: State, with_schedulers: bool) -> None:
        """`Optimizer.load_state_dict` would cast the state to the parameter's type, which loses bits."""
        device = next(iter(self._own.values())).device
        saved = record.get("optimizers", [])
        groups = [unflatten(flat["groups"], tensors, device) for flat in saved]
        if list(map(len, groups)) != [len(optimizer.param_groups) for optimizer in self._optimizers]:
            raise other_optimizer(self._name)
        for optimizer, flat, settings in zip(self._optimizers, saved, groups, strict=True):
            optimizer.state.clear()
            states = zip(self._own.values(), unflatten(flat["state"], tensors, device), strict=True)
            optimizer.state.update((parameter, state) for parameter, state in states if state is not None)
            for group, values in zip(optimizer.param_groups, settings, strict=True):
                for key in settings_of(group).keys() - values.keys():
                    del group[key]
                group.update(values)
        if with_schedulers and self._schedulers:
            self.set_schedulers(unflatten(record["scheduler"], tensors, device))

    def set_schedulers(self, changes: Sequence[dict[str, Any]]) -> None:
        """Each scheduler becomes as it was built, but for its `changes`."""
        for scheduler, built, changed in zip(self._schedulers, self.as_built, changes, strict=True):
            for key in plain_attributes(scheduler):
                delattr(scheduler, key)
            vars(scheduler).update(copy.deepcopy(built) | changed)


def settings_of(group: Mapping[str, Any]) -> dict[str, Any]:
    return savable({key: value for key, value in group.items() if key != "params"})


def other_optimizer(name: str) -> Refused:
    return Refused(
        f"The checkpoint does not fit the optimizer of {describe_state(name)}, which holds other groups or objects "
        "than the one that it was saved from. Undo the change, or export the weights and load them in the builders."
    )


def plain_attributes(scheduler: LRScheduler) -> dict[str, Any]:
    """Those that can be flattened, and hold neither a parameter nor a stand-in."""
    return {key: value for key, value in savable(vars(scheduler)).items() if is_plain_data(value)}


def is_plain_data(value: object) -> bool:
    if isinstance(value, dict | list | tuple):
        return all(map(is_plain_data, value.values() if isinstance(value, dict) else value))
    return not isinstance(value, Tensor) or (type(value) is Tensor and not value.is_meta and not value.requires_grad)


def _as_text(value: object) -> str | None:
    """Text by which to tell whether a value has changed. None if it holds a tensor."""
    tensors: State = {}
    flat = flatten(value, "", tensors)
    return None if tensors else repr(flat)
