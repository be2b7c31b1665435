"""What `forward` first does after step 1 has had no comparison in the preflight. It is right, or stops the run."""

import dataclasses
import queue
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from types import SimpleNamespace
from typing import Any

import pytest
import torch
from torch import Tensor
from torch.utils.checkpoint import checkpoint

from tests.cutting.test_ordinary import assert_follows_its_plain_loop
from tests.cutting.test_refusals import job_with
from tests.cutting.test_styles import cut, initial_state, plain_loop, whole_model
from tests.jobs import late_modules, ordinary
from tests.jobs.modules import WIDTH, Base, Block, Output
from tests.support import inprocess
from unbroken import at_step, current_step
from unbroken.errors import Refused, UnbrokenError
from unbroken.numerics.outputs import checked_outputs


@pytest.mark.parametrize("name", late_modules.MODELS)
def test_a_module_with_a_late_branch_follows_its_own_plain_loop(name: str) -> None:
    assert_follows_its_plain_loop(late_modules.job(name))


@pytest.mark.parametrize("name", ["loss by queue", "mask by attribute", "prepares by hooks"])
def test_it_does_so_too_if_each_pass_runs_again_for_the_backward_pass(name: str) -> None:
    assert_follows_its_plain_loop(dataclasses.replace(late_modules.job(name), activation_checkpointing=True))


class CheckpointsWithAMask(Base):
    def __init__(self) -> None:
        super().__init__(late_modules.LateMask.Inner)

    def forward(self, tokens: Tensor) -> Tensor:
        x = self.embed(tokens)
        for block in self.blocks:
            block.mask = (tokens != 0)[:, None, None] if late_modules.is_padded(tokens) else None
            x = checkpoint(block, x, use_reentrant=False)
        return self.head(x)


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_a_checkpoint_gets_its_own_batch_s_mask_although_another_has_come_since(order: tuple[int, int]) -> None:
    builders, plain = cut(job_with(CheckpointsWithAMask)).layers, torch.randint(1, 9, (2, 12))
    first, second = ((plain, plain * (plain > 4))[number] for number in order)
    gradients = []
    for batches in ([first], [first, second]):
        start, layer = builders[0](), builders[1]()
        with at_step(2):
            outputs = [layer(*checked_outputs(start(tokens), "")) for tokens in batches]
        [one for one in checked_outputs(outputs[0], "") if one is not None and one.requires_grad][-1].sum().backward()
        gradients.append([one.grad for one in layer.parameters()])
    torch.testing.assert_close(*gradients, rtol=0, atol=0)


def test_modernbert_takes_a_later_batch_with_padding() -> None:
    sizes = {"hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 4, "num_attention_heads": 4}
    settings = sizes | {"local_attention": 4, "cls_token_id": 2, "sep_token_id": 2}
    assert_follows_its_plain_loop(ordinary.transformers_job("ModernBertForMaskedLM", settings))


class MasksByLength(Base):
    def forward(self, tokens: Tensor) -> Tensor:
        lengths = (tokens > 20).sum(1, keepdim=True)
        is_real = torch.arange(tokens.shape[1]) < lengths  # Python mirrors this if `lengths` is a stand-in.
        return self.head(self.body(self.embed(tokens) * is_real[..., None]))


def test_a_constant_may_be_compared_with_a_value_that_later_layers_lack() -> None:
    assert_follows_its_plain_loop(job_with(partial(ordinary.seeded, MasksByLength)))


class OwnGenerator(Base):
    def body(self, x: Tensor) -> Tensor:
        generator = torch.Generator().manual_seed(current_step())
        for block in self.blocks:
            if current_step() > 1:
                x = x + torch.randn(x.shape, generator=generator) * torch.bernoulli(x.sigmoid(), generator=generator)
            x = block(x)
        return x


def test_a_generator_of_the_forward_s_own_goes_on_from_layer_to_layer() -> None:
    layered = cut(job := job_with(OwnGenerator))
    expected = plain_loop(job, whole_model(job, initial_state(layered)))
    curve, _ = inprocess.train(layered)
    torch.testing.assert_close([point[:2] for point in curve], expected, rtol=1e-5, atol=1e-5)


class Mixes(Base):
    def body(self, x: Tensor) -> Tensor:
        share = torch.distributions.Beta(1.0, 1.0).sample() if current_step() > 1 else torch.ones(())
        before = x.detach().sum() * 0 + share
        x = super().body(x * share)
        assert before == share, "The last layer has drawn another number than the first."
        return x


def test_all_layers_see_one_sample_of_a_beta_distribution() -> None:
    job = cut(job_with(Mixes))
    curve, _ = inprocess.train(job)
    assert len(curve) == job.steps > 1


def doing(late: Callable[[Tensor], Tensor]) -> type[Base]:
    class Late(Base):
        def body(self, x: Tensor) -> Tensor:
            factor = late(x) if current_step() > 1 else 1
            return super().body(x) * factor

    return Late


@torch.jit.script
def scripted(x: Tensor) -> Tensor:
    return x > 0


@pytest.mark.parametrize("late", [scripted, torch.vmap(lambda row: row > 0)], ids=["script", "vmap"])
def test_an_unseen_use_of_a_tensor_that_is_no_longer_needed_stops_the_run(late: Callable[[Tensor], Tensor]) -> None:
    job = cut(job_with(doing(lambda x: late(x + 1))))
    with pytest.raises(UnbrokenError, match="through TorchScript"):
        inprocess.train(job)


@pytest.mark.parametrize(
    ("late", "reason"),
    [
        (lambda x: torch.nn.init.kaiming_uniform_(torch.empty(2, 2)).sum(), "in a way that cannot be seen"),
        (lambda x: torch.manual_seed(0) and torch.rand(()), "seeds a global generator"),
    ],
    ids=["draw", "seed"],
)
def test_what_later_layers_cannot_repeat_stops_the_run(late: Callable[[Tensor], Tensor], reason: str) -> None:
    job = cut(job_with(doing(late)))
    with pytest.raises(UnbrokenError, match=reason):
        inprocess.train(job)


class SharesAMask(Base):
    class Inner(Block):
        def forward(self, x: Tensor) -> Tensor:
            return super().forward(x * self.owner[0].mask if current_step() > 1 else x)

    def __init__(self) -> None:
        super().__init__(self.Inner)
        self.register_buffer("mask", torch.ones(WIDTH, dtype=torch.bool))
        for block in self.blocks:
            block.owner = [self]


def test_a_block_cannot_read_the_stand_in_of_another_layer_s_mask() -> None:
    job = cut(job_with(SharesAMask))
    with pytest.raises(UnbrokenError, match="uses mask in a block"):
        inprocess.train(job)


class SharesARouter(Base):
    class Inner(Block):
        def forward(self, x: Tensor) -> Tensor:
            return super().forward(x * self.owner[0].router(x).argmax(-1, keepdim=True) if current_step() > 1 else x)

    def __init__(self) -> None:
        super().__init__(self.Inner)
        self.router = torch.nn.Linear(WIDTH, 3)
        for block in self.blocks:
            block.owner = [self]


def test_a_block_cannot_choose_by_the_stand_in_of_another_layer_s_weight() -> None:
    job = cut(job_with(SharesARouter))
    with pytest.raises(UnbrokenError, match=r"uses router\.\w+ in a block"):
        inprocess.train(job)


class Restores(Base):
    """The second block is to get the first one's masks."""

    def body(self, x: Tensor) -> Tensor:
        x, state = x + 1, torch.get_rng_state()
        x = self.blocks[0](x)
        if current_step() > 1:
            torch.set_rng_state(state)
        return self.blocks[2](self.blocks[1](x))


class SetsAFactorLate(Base):
    def body(self, x: Tensor) -> Tensor:
        factor = 1.0
        x.register_hook(lambda gradient: gradient * factor)
        x = super().body(x)
        factor = 0.5 if current_step() > 1 else factor
        return x


class SwitchesForGood(late_modules.Prepares):
    def forward(self, tokens: Tensor) -> Tensor:
        if len(tokens) == 1 and current_step() == 2:  # The preflight tries every step, but not on every batch.
            self.blocks[0].is_on = False
        return Base.forward(self, tokens)


class ChangesANumberForGood(Base):
    scale = 1.0

    def body(self, x: Tensor) -> Tensor:
        if len(x) == 1 and current_step() == 2:
            self.scale = 0.5
        return super().body(x * self.scale)


class KeepsAScale(Base):
    class Inner(Block):
        scale = 1.0

        def forward(self, x: Tensor) -> Tensor:
            if len(x) == 1 and current_step() == 2:
                self.shared.scale = x.detach().std()
            return super().forward(x / self.shared.scale)

    def __init__(self) -> None:
        super().__init__(self.Inner)
        shared = SimpleNamespace(scale=1.0)
        for block in self.blocks:
            block.shared = shared


class KeepsAScaleInADictionary(Base):
    class Inner(Block):
        def forward(self, x: Tensor) -> Tensor:
            if len(x) == 1 and current_step() == 2:
                self.shared["scale"] = x.detach().std()
            return super().forward(x / self.shared.get("scale", 1.0))

    def __init__(self) -> None:
        super().__init__(self.Inner)
        shared: dict[str, Tensor] = {}
        for block in self.blocks:
            block.shared = shared


class Rescales(late_modules.Prepares):
    """For one batch it makes a new table, and changes either that table's values or a setting for good."""

    def __init__(self, way: str) -> None:
        super().__init__(way)
        self.table = torch.ones(2, WIDTH)

    def forward(self, tokens: Tensor) -> Tensor:
        if len(tokens) == 1 and current_step() == 2:
            self.table = torch.full((2 + (self.way != "tensor"), WIDTH), 1.0 if self.way == "setting" else 2.0)
            self.blocks[0].is_on = self.way != "setting"
        return self.head(self.body(self.embed(tokens) * self.table[0]))


class Swallows(Base):
    class Inner(Block):
        def forward(self, x: Tensor) -> Tensor:
            self.size = x.std().item()
            return super().forward(x)

    def __init__(self) -> None:
        super().__init__(self.Inner)

    def body(self, x: Tensor) -> Tensor:
        x = super().body(x)
        with suppress(Exception):
            return x / self.blocks[0].size if current_step() > 1 else x
        return x


@pytest.mark.parametrize(
    ("model", "reason"),
    [
        (Restores, "restores its state"),
        (SetsAFactorLate, "after a cut it changes `factor`"),
        (partial(SwitchesForGood, ""), "leaves blocks.0.is_on changed for later passes"),
        (ChangesANumberForGood, "not by what a module or an earlier pass has left behind"),
        (KeepsAScale, "reads blocks.0.shared.scale, which an earlier pass has left"),
        (KeepsAScaleInADictionary, "reads blocks.0.shared, which an earlier pass has left"),
        (partial(Rescales, "tensor"), "leaves table changed"),
        (partial(Rescales, "table"), "leaves table changed"),
        (partial(Rescales, "setting"), "leaves blocks.0.is_on changed"),
        (Swallows, "attribute blocks.0.size, which only another layer has set"),
    ],
    ids=["generator", "hook", "switch", "number", "scale", "dictionary", "tensor", "table", "beside a table", "except"],
)
def test_what_no_log_can_carry_stops_the_run(model: Callable[[], Base], reason: str) -> None:
    job = cut(job_with(model))
    with pytest.raises(UnbrokenError, match=reason):
        inprocess.train(job)


WAYS_TO_LEAVE_A_VALUE: dict[str, Callable[[Any, Tensor, Any], object]] = {
    "queue": lambda shared, x, _: shared.losses.put(x.square().mean()),
    "number in a queue": lambda shared, x, _: shared.losses.put(x.square().mean().item()),
    "simple queue": lambda shared, x, _: shared.others.put(x.square().mean()),
    "given queue": lambda shared, x, given: given.put(x.square().mean()),
    "long list": lambda shared, x, _: shared.history.append(x.square().mean()),
}


class LeavesAValueUnseen(Base):
    class Inner(Block):
        def forward(self, x: Tensor, given: Any) -> Tensor:
            if len(x) == 1 and current_step() == 2:
                WAYS_TO_LEAVE_A_VALUE[self.way](self.shared, x, given)
            return super().forward(x)

    def __init__(self, way: str) -> None:
        super().__init__(self.Inner)
        self.shared = SimpleNamespace(losses=queue.Queue(), others=queue.SimpleQueue(), history=[0.0] * 1000)
        for block in self.blocks:
            block.way, block.shared = way, self.shared

    def forward(self, tokens: Tensor) -> Output:
        x, given, shared = self.embed(tokens), queue.LifoQueue(), self.shared
        for block in self.blocks:
            x = block(x, given)
        terms = [one.get() for one in (shared.losses, shared.others, given) for _ in range(one.qsize())]
        terms, shared.history[1000:] = terms + shared.history[1000:], []
        return Output(self.head(x), sum(terms))


@pytest.mark.parametrize("way", WAYS_TO_LEAVE_A_VALUE)
def test_a_late_value_in_an_object_that_no_layer_can_pass_on_stops_the_run(way: str) -> None:
    job = cut(job_with(partial(LeavesAValueUnseen, way)))
    with pytest.raises(Refused, match=r"blocks\.0 leaves a value in .* that no layer can pass on"):
        inprocess.train(job)


class SharesANumber(Base):
    """Each block notes a value. For a rare batch, it uses the one before."""

    class Inner(Block):
        def forward(self, x: Tensor) -> Tensor:
            shared, size = self.shared, x.std().item() + 1
            if len(x) == 1 and current_step() == 2:
                x = self.use(x)
            shared.size, shared.sizes["last"], shared.spread = size, size, x.detach().std()
            shared.so_far.append(size)
            if self.way == "sum":
                shared.total.add_(size)
            self.own_size = size
            return super().forward(x)

        def use(self, x: Tensor) -> Tensor:
            match self.way:
                case "number":
                    return x / self.shared.size
                case "branch":
                    return x * 2 if self.shared.size > 1.5 else x
                case "dictionary":
                    return x / self.shared.sizes["last"]
                case "list":
                    return x / self.shared.so_far[-1]
                case "tensor":
                    return x / self.shared.spread
                case "sum":
                    return x / self.shared.total
                case "neighbour":
                    return x / self.before[0].own_size if self.before else x
            return x

    def __init__(self, way: str) -> None:
        super().__init__(self.Inner)
        self.shared = SimpleNamespace(size=1.0, sizes={"last": 1.0}, so_far=[], spread=1.0, total=torch.ones(()))
        for number, block in enumerate(self.blocks):
            block.way, block.shared, block.own_size = way, self.shared, 1.0
            block.before = list(self.blocks[:number][-1:]) if way == "neighbour" else []

    def forward(self, tokens: Tensor) -> Tensor:
        shared = self.shared
        shared.size, shared.sizes["last"], shared.so_far[:], shared.spread = 1.0, 1.0, [1.0], 1.0
        shared.total.fill_(1)
        return super().forward(tokens)


@pytest.mark.parametrize("way", ["number", "branch", "dictionary", "list", "tensor", "sum", "neighbour"])
def test_a_late_use_of_what_an_earlier_block_has_noted_stops_the_run(way: str) -> None:
    with pytest.raises(Refused, match="which only another layer has set"):
        inprocess.train(cut(job_with(partial(SharesANumber, way))))


class SharesRawMemory(Base):
    class Inner(Block):
        def forward(self, x: Tensor) -> Tensor:
            if len(x) == 1 and current_step() == 2:
                self.raw[0] += 1
            return super().forward(x * self.raw[0])

    def __init__(self) -> None:
        super().__init__(self.Inner)
        self.raw = bytearray([1])
        for block in self.blocks:
            block.raw = self.raw

    def forward(self, tokens: Tensor) -> Tensor:
        self.raw[0] = 1
        return super().forward(tokens)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/late-change-escapes-the-cut.md")
def test_a_late_number_in_raw_memory_is_carried_or_refused() -> None:
    with suppress(Refused):
        assert_follows_its_plain_loop(job_with(partial(ordinary.seeded, SharesRawMemory)))


def test_blocks_that_never_use_such_a_note_train() -> None:
    assert_follows_its_plain_loop(job_with(partial(ordinary.seeded, partial(SharesANumber, ""))))
