"""A model's layers begin with the weights that its builder would give them."""

import copy
import dataclasses
from collections.abc import Callable
from pathlib import Path

import numpy
import pytest
import torch
from torch import Tensor, nn

from tests.cutting.test_styles import cut, initial_state
from tests.jobs import modules


def state_of(builder: Callable[[], nn.Module], name: str = "looped") -> dict[str, Tensor]:
    return initial_state(cut(dataclasses.replace(modules.job(name), model=builder)))


@pytest.mark.parametrize("name", ["nanogpt", "llama", "vit", "encoder", "recurrent"])
def test_they_have_the_distributions_of_the_plain_model(name: str) -> None:
    plain, state = modules.MODELS[name](), initial_state(cut(modules.job(name)))
    for key, expected in plain.state_dict().items():
        if expected.std() == 0 or key == "pe":
            assert torch.equal(state[key], expected), key
        else:
            error = 6 * expected.numel() ** -0.5
            assert state[key].std().item() == pytest.approx(expected.std().item(), rel=error), key
            assert abs(state[key].mean() - expected.mean()) < 1.5 * error * expected.std(), key
    if name == "encoder":  # PyTorch clones one layer.
        assert torch.equal(state["encoder.layers.0.linear1.weight"], state["encoder.layers.2.linear1.weight"])
    elif name == "recurrent":
        torch.testing.assert_close(state["cells.1.weight_hh_l0"].T @ state["cells.1.weight_hh_l0"], torch.eye(48))
    else:
        first, second = [tensor for key, tensor in state.items() if key.endswith("qkv.weight")][:2]
        assert abs(torch.corrcoef(torch.stack([first.flatten(), second.flatten()]))[0, 1]) < 0.1


def test_another_seed_gives_other_weights() -> None:
    one, other = (initial_state(cut(modules.job("looped", seed=seed))) for seed in (0, 1))
    assert not any(torch.equal(one[key], other[key]) for key in ("embed.weight", "head.bias"))


def seeded() -> nn.Module:
    torch.manual_seed(5)
    model = modules.TitanLlama()
    model.init_weights()
    return model


def with_own_generator() -> nn.Module:
    model, generator = modules.Base(), torch.Generator().manual_seed(1)
    for parameter in model.parameters():
        parameter.data = torch.randn(parameter.shape, generator=generator) / 9
    nn.init.trunc_normal_(model.head.weight, generator=generator)
    return model


def from_its_own_values() -> nn.Module:
    torch.manual_seed(5)
    model = modules.Base().double()
    model.blocks[1] = copy.deepcopy(model.blocks[0])
    with torch.no_grad():
        model.head.weight.copy_(model.embed.weight / model.embed.weight.norm().item())
        model.head.bias.copy_(model.embed.weight.sum(1))
        model.blocks[2].attn.qkv.weight[:48].zero_()
        model.blocks[2].attn.qkv.weight.numpy()[50] = 3
        model.embed.weight[model.embed.weight > 1] = 1
    return model


@pytest.mark.parametrize("builder", [seeded, with_own_generator, from_its_own_values])
def test_a_builder_that_seeds_itself_gets_exactly_its_weights(builder: Callable[[], nn.Module]) -> None:
    state, expected = state_of(builder), builder().state_dict()
    torch.testing.assert_close({key: state[key] for key in expected}, expected, rtol=0, atol=0)


@pytest.mark.parametrize("assign", [False, True])
def test_init_weights_leaves_loaded_weights_alone(tmp_path: Path, assign: bool) -> None:
    def load() -> nn.Module:
        model = modules.TitanLlama()
        model.load_state_dict(torch.load(tmp_path / "weights.pt", mmap=True), assign=assign)
        return model

    torch.save(expected := modules.TitanLlama().state_dict(), tmp_path / "weights.pt")
    state = state_of(load)
    torch.testing.assert_close({key: state[key] for key in expected}, expected, rtol=0, atol=0)


def test_a_model_that_is_built_on_the_meta_device_gets_its_init_weights() -> None:
    class Complete(modules.Base):
        def init_weights(self) -> None:
            for parameter in self.parameters():
                nn.init.constant_(parameter, 0.25)

    def on_meta() -> nn.Module:
        with torch.device("meta"):
            return Complete()

    for builder in (on_meta, lambda: on_meta().to_empty(device="cpu")):
        assert all((tensor == 0.25).all() for tensor in state_of(builder).values())


def test_frozen_weights_and_their_attributes_stay() -> None:
    def build() -> nn.Module:
        model = modules.Base()
        model.embed.requires_grad_(False)
        model.head.weight.no_decay = True
        return model

    job = cut(dataclasses.replace(modules.job("looped"), model=build))
    assert not job.layers[0]().embed.weight.requires_grad and job.layers[-1]().head.weight.no_decay


def test_init_weights_leaves_alone_what_the_constructor_loads() -> None:
    class Pretrained(modules.TitanLlama):
        def __init__(self) -> None:
            super().__init__()
            self.tok_embeddings.weight.data.copy_(table)

    table = torch.full((modules.VOCABULARY, modules.WIDTH), 0.5)
    assert torch.equal(state_of(Pretrained)["tok_embeddings.weight"], table)


def test_a_constructor_may_leave_its_init_weights_out() -> None:
    class Optional(modules.Base):
        def __init__(self, skip: bool = True) -> None:
            super().__init__()
            if not skip:
                self.init_weights()

        def init_weights(self) -> None:
            nn.init.zeros_(self.head.weight)

    assert state_of(Optional)["head.weight"].all()


def test_word_vectors_may_come_from_a_legacy_constructor() -> None:
    vectors = numpy.random.default_rng(0).normal(size=(modules.VOCABULARY, modules.WIDTH))

    def build() -> nn.Module:
        model = modules.Base()
        model.embed = nn.Embedding.from_pretrained(torch.FloatTensor(vectors), freeze=False)
        return model

    assert torch.equal(state_of(build)["embed.weight"], torch.from_numpy(vectors).float())
