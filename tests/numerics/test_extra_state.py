"""A module's extra state is checked, saved and exported like a buffer, as far as safetensors can hold it."""

from pathlib import Path
from typing import Any

import pytest
import torch
from safetensors.torch import load_file
from torch import nn

from tests.support.harness import sets, unbroken
from tests.support.inprocess import load, path, probe, train
from unbroken.errors import Refused
from unbroken.exports import load_export
from unbroken.numerics.update.frozen import outline


def exported(forms: str, folder: Path) -> tuple[nn.Sequential, list[str], str]:
    """The model with the export loaded, the keys that it lacked, and what `export` said."""
    unbroken("reference", path("extras"), *sets(forms=forms), "--dir", folder / "run")
    said = unbroken("export", folder / "run", folder / "out").errors
    model = nn.Sequential(*(build() for build in load("extras", forms=forms).layers))
    missing, unexpected = model.load_state_dict(load_file(folder / "out" / "model.safetensors"), strict=False)
    assert not unexpected
    return model, missing, said


def test_a_tensor_is_exported(tmp_path: Path) -> None:
    model, missing, said = exported("tensor tensor", tmp_path)
    assert (missing, said) == ([], "") and model[1].weight.gain == pytest.approx(0.9**4)


def test_an_export_names_what_only_its_loader_loads(tmp_path: Path) -> None:
    model, missing, said = exported("tensor dict object", tmp_path)
    assert missing == ["1._extra_state", "2._extra_state"] and ", ".join(missing) in said and "load_export" in said
    assert model[1].weight.gain == 1
    load_export(model, tmp_path / "out")
    assert model[1].weight.gain == pytest.approx(0.9**4)


def load_plainly(model: nn.Module, folder: Path) -> None:
    model.load_state_dict(load_file(folder / "model.safetensors"))


def load_strictly(name: str, folder: Path, loader: Any = load_plainly, **arguments: str) -> nn.Sequential:
    unbroken("reference", path(name), *sets(**arguments), "--dir", folder / "run")
    unbroken("export", folder / "run", folder / "out")
    model = nn.Sequential(*(build() for build in load(name, **arguments).layers))
    loader(model, folder / "out")
    return model


def test_an_export_has_the_names_of_the_state_dict(tmp_path: Path) -> None:
    loaded = load_strictly("subtle", tmp_path, case="wrapped layers").parameters()
    trained = nn.Sequential(*train(load("subtle", case="wrapped layers"))[1].layers.values())
    expected = [p for _, p in trained.named_parameters(remove_duplicate=False)]
    torch.testing.assert_close(list(loaded), expected)


def test_every_export_loads_strictly(tmp_path: Path) -> None:
    loaded = load_strictly("subtle", tmp_path, load_export, case="a sparse buffer")
    trained = nn.Sequential(*train(load("subtle", case="a sparse buffer"))[1].layers.values())
    torch.testing.assert_close(loaded.state_dict(), trained.state_dict())
    with pytest.raises(Refused, match=r"lacks \d+\.weight\. Pass an nn\.Sequential"):
        load_export(loaded.append(nn.Linear(1, 1)), tmp_path / "out")


def test_it_survives_a_checkpoint_and_another_layout(tmp_path: Path) -> None:
    job = (path("extras"), *sets(forms="tensor dict"), "--json")
    before = unbroken("run", *job, "--dir", tmp_path / "run", "--workers", 1).bits()
    after = unbroken("run", *job, *sets(steps=8), "--dir", tmp_path / "run", "--workers", 2, "--stages", 2).bits()
    assert before | after == unbroken("reference", *job, *sets(steps=8), "--dir", tmp_path / "reference").bits()


def test_a_forward_pass_may_not_change_it() -> None:
    with pytest.raises(Refused, match=r"layer 1 .* its forward pass changes 1\._extra_state"):
        probe(load("extras", forms="tensor count"))


@pytest.mark.parametrize(
    ("form", "step"),
    [
        ("boxed", 1),
        ("locked", 1),
        ("opaque", 1),
        ("derived", 1),
        ("late", 7),
        ("stepwise", "2[01]"),
        ("much-later", "100[01]"),
    ],
)
def test_an_update_may_not_change_what_a_checkpoint_cannot_hold(form: str, step: object) -> None:
    with pytest.raises(Refused, match=rf"Layer 1 .* at step {step}, an update changes the extra state 1\._extra_state"):
        train(load("extras", forms=f"tensor {form}", steps=1020))


def test_it_may_hold_a_constant_that_a_checkpoint_cannot() -> None:
    train(load("extras", forms="tensor object"))


def test_an_attribute_that_is_added_later_counts_as_a_change() -> None:
    before = outline(box := Box(), all_attributes=True)
    box.gain = 0.5
    assert outline(box, all_attributes=True) != before


class Box:
    gain: float
