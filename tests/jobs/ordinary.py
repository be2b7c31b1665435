"""Ordinary jobs with a `model`, which no rule may refuse: modules.py, modules that log or cache, and transformers.

Each builder seeds the generator, so a plain loop gets the same weights without any code of Unbroken's.
"""

import dataclasses
import logging
import queue
import time
from collections import defaultdict, deque
from functools import lru_cache, partial
from types import SimpleNamespace

import torch
from torch import nn

from tests.jobs import modules
from tests.jobs.modules import WIDTH, Base, Block
from unbroken import Job, current_step

LOG = logging.getLogger(__name__)
LOG.propagate = False
TIMES = defaultdict(float)


class Counts(Block):
    calls = 0

    def forward(self, x):
        self.calls += 1
        return super().forward(x)


class Times(Block):
    def forward(self, x):
        began = time.perf_counter()
        x = super().forward(x)
        self.seconds = time.perf_counter() - began
        TIMES["blocks"] += self.seconds
        return x


class KeepsAHistory(Block):
    def __init__(self):
        super().__init__()
        self.sizes, self.latest = [], deque(maxlen=3)

    def forward(self, x):
        self.sizes.append(x.std().item())
        self.latest.append(x.detach().mean())
        return super().forward(x)


class LogsNowAndThen(Block):
    def forward(self, x):
        if current_step() % 2 == 0:
            self.logged_at, self.spread = time.time(), x.detach().std()
            LOG.info("spread %s", self.spread)
        return super().forward(x)


class Meter:
    def __init__(self):
        self.total, self.readings = 0.0, 0

    def add(self, value):
        self.total += value
        self.readings += 1


class SharesAMeter(Base):
    class Inner(Block):
        def forward(self, x):
            began = time.perf_counter()
            x = super().forward(x)
            if current_step() >= self.first_step:
                self.meter.add(time.perf_counter() - began)
            return x

    def __init__(self, first_step):
        super().__init__(self.Inner)
        meter = Meter()
        for block in self.blocks:
            block.meter, block.first_step = meter, first_step


class KeepsAPeak(Base):
    """Its blocks share a meter that they compare, and a queue that only another thread would empty."""

    class Inner(Block):
        def forward(self, x):
            notes, spread = self.notes, x.std().item()
            notes.peak, notes.calls = max(notes.peak, spread), notes.calls + 1
            if notes.calls % 10 == 0:
                if notes.lines.qsize() > self.settings.get("most_lines", 3):
                    notes.lines.get_nowait()
                notes.lines.put(f"The largest spread so far is {round(notes.peak, 2)}.")
            return super().forward(x)

    def __init__(self):
        super().__init__(self.Inner)
        self.notes = SimpleNamespace(peak=0.0, calls=0, lines=queue.Queue())
        for block in self.blocks:
            block.notes, block.settings = self.notes, {}

    def forward(self, tokens):
        self.notes.lines.put("A pass begins.")
        return super().forward(tokens)


class LogsInForward(Base):
    passes = 0

    def forward(self, tokens):
        began = time.perf_counter()
        self.passes += 1
        logits = super().forward(tokens)
        assert logits.isfinite().all()
        if current_step() % 2 == 0:
            LOG.info("pass %d: %.3f after %.3f s", self.passes, logits.std().item(), time.perf_counter() - began)
        return logits


class LogsToAGlobal(Base):
    class Inner(Block):
        def forward(self, x):
            TIMES["spread"] = x.detach().std()
            return super().forward(x)

    def __init__(self):
        super().__init__(self.Inner)

    def forward(self, tokens):
        TIMES["tokens"] = tokens.numel()
        return super().forward(tokens)


class WatchesActivations(Base):
    def __init__(self):
        super().__init__()
        self.activations = {}
        for name, block in self.blocks.named_children():
            block.mlp.register_forward_hook(partial(self.watch, name))

    def watch(self, name, module, inputs, output):
        self.activations[name] = output.detach()


class Table(nn.Module):
    """It grows with the longest input, or is made again for each other length."""

    def __init__(self, length, is_exact=False):
        super().__init__()
        self.is_exact = is_exact
        self.grow(length)

    def grow(self, length):
        self.length = length
        self.register_buffer("waves", torch.arange(length * WIDTH).view(length, WIDTH).sin(), persistent=False)

    def forward(self, x):
        if x.shape[1] > self.length or (self.is_exact and x.shape[1] < self.length):
            self.grow(x.shape[1])
        return x + self.waves[: x.shape[1]]


class GrowsATable(Base):
    class Inner(Block):
        def forward(self, x):
            return super().forward(self.table(x))

    def __init__(self, where):
        super().__init__(Block if where == "model" else self.Inner)
        shared = Table(5, is_exact=where == "blocks, by length")
        for owner in [self] if where == "model" else self.blocks:
            owner.table = Table(6) if where == "block" else shared

    def body(self, x):
        return super().body(self.table(x) if hasattr(self, "table") else x)


@lru_cache
def causal_mask(length):
    return torch.ones(length, length, dtype=torch.bool).tril()


class CachesItsMask(Base):
    mask = None

    def __init__(self, way):
        super().__init__()
        self.way, self.masks = way, {}

    def body(self, x):
        length = x.shape[1]
        if self.way == "attribute" and (self.mask is None or len(self.mask) != length):
            self.mask = x.new_ones(length, length).tril().bool()
        if self.way == "dictionary" and length not in self.masks:
            self.masks[length] = causal_mask.__wrapped__(length)
        mask = causal_mask(length) if self.way == "function" else self.masks.get(length, self.mask)
        for block in self.blocks:
            x = block(x, mask)
        return x


class PreparesItsBlocks(Base):
    """It gives them a table whenever the length changes."""

    class Inner(Block):
        def forward(self, x):
            return super().forward(x + self.waves)

    length = None

    def __init__(self, length=None):
        super().__init__(self.Inner)
        if length:
            self.prepare(length)

    def prepare(self, length):
        self.length = length
        for block in self.blocks:
            block.waves = torch.arange(length)[:, None].cos()

    def body(self, x):
        if x.shape[1] != self.length:
            self.prepare(x.shape[1])
        return super().body(x)


LOGGING = {
    "counts": partial(Base, Counts),
    "times": partial(Base, Times),
    "history": partial(Base, KeepsAHistory),
    "logs now and then": partial(Base, LogsNowAndThen),
    "shared meter": partial(SharesAMeter, 1),
    "late shared meter": partial(SharesAMeter, 2),
    "keeps a peak": KeepsAPeak,
    "logs in forward": LogsInForward,
    "logs to a global": LogsToAGlobal,
    "watches activations": WatchesActivations,
}
CACHING = {
    **{
        f"table of the {where}": partial(GrowsATable, where)
        for where in ("model", "block", "blocks", "blocks, by length")
    },
    **{f"mask in a {way}": partial(CachesItsMask, way) for way in ("attribute", "dictionary", "function")},
    "prepares its blocks": PreparesItsBlocks,
    "prepares its blocks later": partial(PreparesItsBlocks, 5),
}

_DECODER = {"hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 3, "num_attention_heads": 4}
_GROUPED = _DECODER | {"num_key_value_heads": 2, "head_dim": 8}
_ENCODER = _DECODER | {"hidden_dropout_prob": 0.0, "attention_probs_dropout_prob": 0.0}
_BART = {"d_model": 32, "encoder_layers": 2, "decoder_layers": 3, "encoder_ffn_dim": 32, "decoder_ffn_dim": 32}
_T5 = {"d_model": 32, "d_kv": 8, "d_ff": 32, "num_layers": 2, "num_heads": 4, "decoder_start_token_id": 0}
TRANSFORMERS = {
    "LlamaForCausalLM": _GROUPED,
    "Qwen3ForCausalLM": _GROUPED | {"output_hidden_states": True},
    "MixtralForCausalLM": _GROUPED | {"num_local_experts": 3, "output_router_logits": True},
    "GPT2LMHeadModel": {"n_embd": 32, "n_layer": 3, "n_head": 4, "resid_pdrop": 0.0, "embd_pdrop": 0, "attn_pdrop": 0},
    "MambaForCausalLM": {"hidden_size": 16, "num_hidden_layers": 3, "state_size": 4},
    "BertForMaskedLM": _ENCODER,
    "RobertaForMaskedLM": _ENCODER,
    "T5ForConditionalGeneration": _T5 | {"dropout_rate": 0.0},
    "BartForConditionalGeneration": _BART | {"dropout": 0.0},
}
_WITH_CHANCE = ("nanogpt with dropout", "noisy")
NAMES = [*(name for name in modules.MODELS if name not in _WITH_CHANCE), *LOGGING, *CACHING, *TRANSFORMERS]


def seeded(build):
    torch.manual_seed(1)
    return build()


def with_init_weights(build):
    (model := build()).init_weights()
    return model


def growing(examples):
    """The first step's batches are the shortest."""
    length = (5, 9, 7, 12)[(current_step() - 1) % 4]
    return [torch.stack([row[:length] for row in rows]) for rows in zip(*examples, strict=True)]


def of_transformers(name, settings):
    import transformers

    kind = getattr(transformers, name)
    return kind(kind.config_class(vocab_size=80, pad_token_id=1, bos_token_id=2, eos_token_id=2, **settings))


def transformers_job(name, settings):
    """Only step 1 has no padding."""
    rows = torch.randint(3, 80, (28, 8), generator=torch.Generator().manual_seed(0))
    rows[7::2, -2:] = 1
    return dataclasses.replace(
        modules.job("looped", steps=3),
        model=partial(seeded, partial(of_transformers, name, settings)),
        dataset=[({"input_ids": row, "attention_mask": (row != 1).long(), "labels": row}, row) for row in rows],
        loss=lambda output, target: (output.loss * target.numel(), target.numel()),
    )


def job(name: str) -> Job:
    if name in TRANSFORMERS:
        return transformers_job(name, TRANSFORMERS[name])
    build = (modules.MODELS | LOGGING | CACHING)[name]
    build = partial(with_init_weights, build) if name.startswith("llama") else build
    usual = modules.job(name if name in modules.MODELS else "looped")
    return dataclasses.replace(
        usual, model=partial(seeded, build), collate=growing if name in CACHING else usual.collate
    )
