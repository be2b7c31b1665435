"""Ordinary modules in many styles, none of them written for Unbroken, as `Job(model=...)` should take them."""

import math
from collections import OrderedDict
from contextvars import ContextVar
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace
from typing import NamedTuple

import torch
from torch import nn
from torch.nn import functional as F
from torch.utils.checkpoint import checkpoint, checkpoint_sequential

from unbroken import Job, accumulate, current_step

VOCABULARY, LENGTH, WIDTH, HEADS, DEPTH = 200, 12, 48, 4, 3

SCALE = ContextVar("scale")


def mlp(width=WIDTH):
    return nn.Sequential(nn.Linear(width, 2 * width), nn.GELU(), nn.Linear(2 * width, width))


class Attention(nn.Module):
    def __init__(self, width=WIDTH, dropout=0.0):
        super().__init__()
        self.qkv, self.c_proj, self.dropout = nn.Linear(width, 3 * width), nn.Linear(width, width), dropout

    def forward(self, x, mask=None, rotate=None, causal=True):
        q, k, v = self.qkv(x).unflatten(-1, (3, HEADS, -1)).permute(2, 0, 3, 1, 4)
        if rotate is not None:
            q, k = rotate(q), rotate(k)
        y = F.scaled_dot_product_attention(q, k, v, mask, self.dropout * self.training, causal and mask is None)
        return self.c_proj(y.transpose(1, 2).flatten(2))


class Block(nn.Module):
    def __init__(self, width=WIDTH, dropout=0.0, causal=True):
        super().__init__()
        self.ln_1, self.attn = nn.LayerNorm(width), Attention(width, dropout)
        self.ln_2, self.mlp, self.causal = nn.LayerNorm(width), mlp(width), causal

    def forward(self, x, mask=None):
        x = x + self.attn(self.ln_1(x), mask, causal=self.causal)
        return x + self.mlp(self.ln_2(x))


class NanoGPT(nn.Module):
    """Returns the logits and a loss of its own."""

    def __init__(self, width=WIDTH, depth=DEPTH, dropout=0.0):
        super().__init__()
        self.transformer = nn.ModuleDict(
            {
                "wte": nn.Embedding(VOCABULARY, width),
                "wpe": nn.Embedding(LENGTH, width),
                "drop": nn.Dropout(dropout),
                "h": nn.ModuleList(Block(width, dropout) for _ in range(depth)),
                "ln_f": nn.LayerNorm(width),
            }
        )
        self.lm_head = nn.Linear(width, VOCABULARY, bias=False)
        self.transformer.wte.weight = self.lm_head.weight
        self.apply(self._init_weights)
        for name, parameter in self.named_parameters():
            if name.endswith("c_proj.weight"):
                nn.init.normal_(parameter, std=0.02 / math.sqrt(2 * depth))

    def _init_weights(self, module):
        if isinstance(module, nn.Linear | nn.Embedding):
            nn.init.normal_(module.weight, std=0.02)
        if isinstance(module, nn.Linear) and module.bias is not None:
            nn.init.zeros_(module.bias)

    def forward(self, idx, targets=None):
        _, t = idx.size()
        assert t <= LENGTH, f"A sequence of {t} is too long."
        positions = torch.arange(0, t, dtype=torch.long, device=idx.device)
        tokens = self.transformer.wte(idx)
        x = self.transformer.drop(tokens + self.transformer.wpe(positions))
        for block in self.transformer.h:
            x = block(x)
        x = self.transformer.ln_f(x)
        if targets is None:
            return self.lm_head(x[:, [-1], :]), None
        logits = self.lm_head(x)
        return logits, F.cross_entropy(logits.view(-1, logits.size(-1)), targets.view(-1), ignore_index=-1)


def complex_angles(size, length):
    angles = torch.outer(torch.arange(length), 1e4 ** -(torch.arange(0, size, 2) / size))
    return torch.polar(torch.ones_like(angles), angles)


class LlamaBlock(nn.Module):
    def __init__(self, number):
        super().__init__()
        self.attention_norm, self.attention, self.ffn_norm = nn.RMSNorm(WIDTH), Attention(), nn.RMSNorm(WIDTH)
        self.w1, self.w3 = nn.Linear(WIDTH, 128, bias=False), nn.Linear(WIDTH, 128, bias=False)
        self.w2, self.std = nn.Linear(128, WIDTH, bias=False), 0.02 / (2 * (number + 1)) ** 0.5

    def init_weights(self):
        for linear, std in ((self.w1, 0.02), (self.w2, self.std), (self.w3, self.std), (self.attention.qkv, 0.02)):
            nn.init.trunc_normal_(linear.weight, std=std)
        self.attention_norm.reset_parameters()

    def forward(self, x, freqs_cis, attention_masks=None):
        def rotate(t):
            pairs = torch.view_as_complex(t.float().unflatten(-1, (-1, 2)).contiguous())
            return torch.view_as_real(pairs * freqs_cis[: t.shape[2]]).flatten(3).type_as(t)

        h = x + self.attention(self.attention_norm(x), attention_masks, rotate)
        return h + self.w2(F.silu(self.w1(normed := self.ffn_norm(h))) * self.w3(normed))


class TitanLlama(nn.Module):
    """It leaves the call of `init_weights` to the trainer."""

    def __init__(self, persistent=False):
        super().__init__()
        self.tok_embeddings = nn.Embedding(VOCABULARY, WIDTH)
        self.register_buffer("freqs_cis", complex_angles(WIDTH // HEADS, 4096), persistent=persistent)
        self.layers = nn.ModuleDict({str(number): LlamaBlock(number) for number in range(DEPTH)})
        self.norm, self.output = nn.RMSNorm(WIDTH), nn.Linear(WIDTH, VOCABULARY, bias=False)

    def init_weights(self, buffer_device=None):
        with torch.device(buffer_device or self.freqs_cis.device):
            self.freqs_cis = complex_angles(WIDTH // HEADS, 4096)
        nn.init.normal_(self.tok_embeddings.weight)
        for layer in self.layers.values():
            layer.init_weights()
        nn.init.trunc_normal_(self.output.weight, std=WIDTH**-0.5, a=-3 * WIDTH**-0.5, b=3 * WIDTH**-0.5)

    def forward(self, tokens, attention_masks=None):
        h = self.tok_embeddings(tokens) if self.tok_embeddings else tokens
        for layer in self.layers.values():
            h = layer(h, self.freqs_cis, attention_masks=attention_masks)
        return self.output(self.norm(h) if self.norm else h)


class ViT(nn.Module):
    """As in timm."""

    def __init__(self):
        super().__init__()
        self.patch_embed = nn.Conv2d(3, WIDTH, 8, 8)
        self.cls_token = nn.Parameter(torch.zeros(1, 1, WIDTH))
        self.pos_embed = nn.Parameter(torch.randn(1, 5, WIDTH) * 0.02)
        self.pos_drop, self.norm_pre = nn.Dropout(0.0), nn.Identity()
        self.rates = [rate.item() for rate in torch.linspace(0, 0.1, DEPTH)]
        self.blocks = nn.Sequential(*(Block(causal=False) for _ in self.rates))
        self.norm, self.head = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 10)
        self.init_weights()
        self.head.weight.data.mul_(0.5)

    def init_weights(self, mode=""):
        nn.init.normal_(self.cls_token, std=1e-6)
        for linear in (module for module in self.modules() if isinstance(module, nn.Linear)):
            with torch.no_grad():
                linear.weight.uniform_(-0.95, 0.95).erfinv_().mul_(0.02 * math.sqrt(2)).clamp_(-2, 2)

    def forward_features(self, x):
        x = self.patch_embed(x).flatten(2).transpose(1, 2)
        x = torch.cat([self.cls_token.expand(x.shape[0], -1, -1), x], dim=1) + self.pos_embed
        return self.norm(self.blocks(self.norm_pre(self.pos_drop(x))))

    def forward(self, x):
        return self.head(self.forward_features(x)[:, 0])


class PairsViT(nn.Module):
    """The blocks are lists, which are never called, and the residual sums are in the loop."""

    def __init__(self):
        super().__init__()
        self.to_patches = nn.Sequential(nn.Unfold(8, stride=8))
        self.project, self.positions = nn.Linear(192, WIDTH), torch.randn(4, WIDTH)
        self.layers = nn.ModuleList(nn.ModuleList([Attention(), mlp()]) for _ in range(DEPTH))
        self.mlp_head = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 10))

    def forward(self, image):
        x = self.project(self.to_patches(image).mT)
        x += self.positions.to(image.device, dtype=x.dtype)
        for attention, feed_forward in self.layers:
            x = attention(x, causal=False) + x
            x = feed_forward(x) + x
        return self.mlp_head(x.mean(dim=1))


class Convolutions(nn.Module):
    """Its stages change the shape, and the head takes all of them."""

    def __init__(self):
        super().__init__()
        sizes = [3, 8, 16, 32]
        stage = lambda a, b: nn.Sequential(nn.Conv2d(a, b, 3, 2, 1), nn.GroupNorm(2, b), nn.ReLU(inplace=True))  # noqa: E731
        self.stages, self.fc = nn.ModuleList(map(stage, sizes, sizes[1:])), nn.Linear(sum(sizes[1:]), 10)

    def forward(self, x):
        features = []
        for stage in self.stages:
            features.append(x := stage(x))
        return self.fc(torch.cat([feature.mean((2, 3)) for feature in features], 1))


def sequential():
    layers = OrderedDict(embed=nn.Embedding(VOCABULARY, WIDTH), a=Block(), act=nn.Tanh(), b=Block())
    return nn.Sequential(*layers.values(), nn.Linear(WIDTH, VOCABULARY), nn.LogSoftmax(-1))


class Base(nn.Module):
    def __init__(self, block=Block):
        super().__init__()
        self.embed = nn.Embedding(VOCABULARY, WIDTH)
        self.blocks = nn.ModuleList(block() for _ in range(DEPTH))
        self.norm, self.head = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, VOCABULARY)

    def body(self, x):
        for block in self.blocks:
            x = block(x)
        return x

    def forward(self, tokens):
        return self.head(self.norm(self.body(self.embed(tokens))))


class Encoder(nn.Module):
    def __init__(self):
        super().__init__()
        self.embed, self.decoder = nn.Embedding(VOCABULARY, WIDTH, padding_idx=0), nn.Linear(WIDTH, VOCABULARY)
        layer = nn.TransformerEncoderLayer(WIDTH, HEADS, 128, dropout=0.0, batch_first=True)
        self.encoder = nn.TransformerEncoder(layer, DEPTH, nn.LayerNorm(WIDTH))
        table = torch.zeros(5000, WIDTH)
        table[:, 0::2] = torch.sin(torch.arange(5000.0)[:, None] * torch.arange(0, WIDTH, 2).mul(-0.1).exp())
        self.register_buffer("pe", table.unsqueeze(0))
        self.embed.weight.data.uniform_(-0.1, 0.1)

    def forward(self, tokens):
        x = self.embed(tokens) * math.sqrt(WIDTH) + self.pe[:, : tokens.size(1)]
        mask = nn.Transformer.generate_square_subsequent_mask(tokens.size(1), tokens.device).isinf()
        padding = (tokens < 20) & (torch.arange(tokens.size(1), device=tokens.device) > 0)
        return self.decoder(self.encoder(x, mask, src_key_padding_mask=padding))


class Translator(nn.Module):
    def __init__(self):
        super().__init__()
        self.embed = nn.Embedding(VOCABULARY, WIDTH)
        self.transformer = nn.Transformer(WIDTH, HEADS, 2, 3, 64, dropout=0.0, batch_first=True)

    def forward(self, tokens):
        return F.linear(self.transformer(self.embed(tokens.flip(1)), self.embed(tokens)), self.embed.weight) / 8


class Rotary(nn.Module):
    """It fills a cache at first use."""

    def __init__(self):
        super().__init__()
        self.register_buffer("inv_freq", 1e4 ** -torch.linspace(0, 1, WIDTH // HEADS), persistent=False)
        self.length = self.cos = self.sin = None

    def forward(self, x):
        if x.shape[1] != self.length:
            angles = torch.outer(torch.arange(x.shape[1], device=x.device).type_as(self.inv_freq), self.inv_freq)
            self.length, self.cos, self.sin = x.shape[1], angles.cos(), angles.sin()
        return self.cos.to(x), self.sin.to(x)


class RotaryBlock(Block):
    def forward(self, hidden_states, *, angles, mask):
        rotate = lambda t: t * angles[0] + t.roll(1, -1) * angles[1]  # noqa: E731
        return (hidden_states + self.attn(self.ln_1(hidden_states), mask, rotate), None)


@dataclass
class Output:
    logits: torch.Tensor
    aux: torch.Tensor | None = None


class Masked(Base):
    """It takes a mapping's entries, and returns a dataclass."""

    def __init__(self):
        super().__init__(RotaryBlock)
        self.rotary = Rotary()
        self.register_buffer("causal", torch.ones(512, 512, dtype=torch.bool).tril())

    def forward(self, input_ids, attention_mask=None):
        x = self.embed(input_ids)
        mask = self.causal[: x.shape[1], : x.shape[1]]
        if attention_mask is not None and not attention_mask.all():
            mask = mask & attention_mask[:, None, None, :].bool()
        angles = self.rotary(x)
        for block in self.blocks[: len(self.blocks)]:
            x = block(hidden_states=x, angles=angles, mask=mask)[0]
        return Output(self.head(self.norm(x)))


class MixingBlock(Block):
    def forward(self, x, values, x0):
        return super().forward(x + 0.5 * x0 + (0 if values is None else values))


class Skips(Base):
    """Skips from the embedding and from the first half, as in the speedruns of GPT-2."""

    def __init__(self):
        super().__init__(MixingBlock)
        self.blocks.append(MixingBlock())
        self.value_embeds = nn.ModuleList(nn.Embedding(VOCABULARY, WIDTH) for _ in range(2))
        self.skip_weights = nn.Parameter(torch.ones(2))

    def forward(self, tokens):
        values = [embed(tokens) for embed in self.value_embeds]
        values = [values[0], None, values[1], values[0]]
        x = x0 = F.rms_norm(self.embed(tokens), (WIDTH,))
        skips = []
        for i, block in enumerate(self.blocks):
            if i >= 2:
                x = x + self.skip_weights[i - 2] * skips.pop()
            x = block(x, values[i], x0)
            if i < 2:
                skips.append(x)
        return {"logits": 15 * torch.tanh(self.head(self.norm(x + x0)) / 15)}


class Routed(NamedTuple):
    hidden: torch.Tensor
    balance: torch.Tensor


class Experts(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate, self.experts = nn.Linear(WIDTH, 5), nn.ModuleList(mlp() for _ in range(5))
        self.aux_loss = 0.0

    def forward(self, x, found=None):
        scores = self.gate(x).softmax(-1)
        weights, choices = scores.max(-1, keepdim=True)
        y = torch.zeros_like(x)
        for number, expert in enumerate(self.experts):
            if (chosen := choices[..., 0] == number).any():
                y[chosen] = expert(x[chosen]).to(y)
        self.aux_loss = scores.mean((0, 1)).square().sum()
        if found is not None:
            found.append(self.aux_loss)
        return Routed(x + weights * y, self.aux_loss)


class Mixture(Base):
    """The four usual ways to gather an auxiliary loss."""

    def __init__(self, way):
        super().__init__(Experts)
        self.way = way

    def forward(self, tokens):
        x, total, found = self.embed(tokens), torch.zeros((), device=tokens.device), []
        for block in self.blocks:
            routed = block(x, found) if self.way == "argument" else block(x)
            x = routed.hidden
            if self.way == "sum":
                total += routed.balance
            if self.way == "list":
                found.append(routed.balance)
        logits = self.head(self.norm(x))
        if self.way == "attribute":
            total = sum(block.aux_loss for block in self.blocks)
        return Output(logits, torch.stack(found).mean() if found else total)


class BiasedExperts(nn.Module):
    """Balances its router by a bias, as DeepSeek-V3 does."""

    def __init__(self):
        super().__init__()
        self.gate, self.experts = nn.Linear(WIDTH, 4), nn.ModuleList(mlp() for _ in range(4))
        self.register_buffer("bias", torch.zeros(4))
        self.register_buffer("counts", torch.zeros(4, dtype=torch.long), persistent=False)
        self.register_buffer("mean_scores", torch.zeros(4))
        self.register_buffer("score_sums", torch.zeros(4))

    def forward(self, x):
        scores = self.gate(x).sigmoid()
        chosen = F.one_hot((scores + self.bias).argmax(-1), 4)
        accumulate(self.counts, chosen.sum((0, 1)))
        for row in scores:
            accumulate(self.score_sums, row.sum(0))
        outputs = torch.stack([expert(x) for expert in self.experts], -1)
        return x + (outputs * (scores * chosen)[..., None, :]).sum(-1)

    def after_step(self):
        self.bias += 0.01 * (self.counts.float().mean() - self.counts).sign()
        self.mean_scores = 0.5 * self.mean_scores + self.score_sums / self.counts.sum()


class LateLosses(Base):
    """From step 2 on, its blocks leave a loss in an attribute. A hook collects their outputs for step 3."""

    class Inner(Block):
        aux = None

        def forward(self, x):
            self.aux = x.square().mean() if current_step() > 1 else None
            return super().forward(x)

    def __init__(self):
        super().__init__(self.Inner)
        self.outputs = []
        for block in self.blocks:
            block.register_forward_hook(lambda _, __, output: self.outputs.append(output))

    def forward(self, tokens):
        self.outputs.clear()
        logits, losses = super().forward(tokens), [block.aux for block in self.blocks if block.aux is not None]
        return Output(logits, sum(losses) + sum(one.abs().mean() for one in self.outputs if current_step() > 2))


class Context(Base):
    """Its blocks share an object, and give a loss in it, in a dictionary and in their results, but not at first."""

    class Inner(Block):
        def __init__(self):
            super().__init__()
            self.losses = {"size": 0.0}

        def forward(self, x, context):
            context.states.append(x)
            self.losses["size"] = x.abs().mean() if current_step() > 1 else 0.0
            context.total = context.total + (x.square().mean() if current_step() > 1 else 0.0)
            return super().forward(sum(context.states) / 2), x.std() if current_step() > 2 else None

    def __init__(self):
        super().__init__(self.Inner)

    def forward(self, tokens):
        x, context, losses = self.embed(tokens), SimpleNamespace(states=[], total=0.0), []
        for block in self.blocks:
            x, loss = block(x, context)
            losses += [] if loss is None else [loss]
        return Output(self.head(x), context.total + sum(losses) + sum(one.losses["size"] for one in self.blocks))


class Round(torch.autograd.Function):
    forward = staticmethod(lambda context, x: (4 * x).round() / 4)
    backward = staticmethod(lambda context, gradient: gradient / 2)


class Quantized(Base):
    """It also fills an empty tensor block by block."""

    def body(self, x):
        outputs = torch.empty(DEPTH, *x.shape, device=x.device)
        for number, block in enumerate(self.blocks):
            outputs[number] = x = block(Round.apply(x))
        return outputs.mean(0)


class Switched(Base):
    """It changes a setting only for the calls, which has no effect while the blocks are new."""

    class Inner(nn.Linear):
        scale = 1.0

        def forward(self, x):
            return x + self.scale * super().forward(x)

    def __init__(self):
        super().__init__(partial(self.Inner, WIDTH, WIDTH, bias=False))
        for block in self.blocks:
            nn.init.zeros_(block.weight)

    def body(self, x):
        try:
            for block in self.blocks:
                block.scale = 0.25
            return super().body(x)
        finally:
            for block in self.blocks:
                block.scale = 1.0


class Checkpointed(Base):
    def __init__(self, way):
        super().__init__()
        self.way = way

    def body(self, x):
        if self.way == "sequential":
            return checkpoint_sequential(self.blocks, 2, x, use_reentrant=False)
        if self.way == "all":
            return checkpoint(super().body, x, use_reentrant=True)
        for block in self.blocks:
            x = checkpoint(block, x, use_reentrant=self.way == "reentrant") if self.training else block.forward(x)
        return x


class Deep(Masked):
    """So many blocks that the preflight tries only some of them."""

    def __init__(self):
        super().__init__()
        self.blocks.extend(RotaryBlock() for _ in range(6))


class ByLength(Base):
    """It tells its blocks the length in a variable of the context, and takes padded batches."""

    class Inner(Block):
        def forward(self, x):
            return super().forward(x * SCALE.get())

    def __init__(self):
        super().__init__(self.Inner)

    def forward(self, input_ids, attention_mask):
        SCALE.set(12 / input_ids.shape[1])
        return super().forward(input_ids)


class Looped(Base):
    def body(self, x):
        return super().body(super().body(x))


class Parallel(Base):
    """A second list beside the blocks, and one bias for all blocks."""

    def __init__(self):
        super().__init__()
        self.norms = nn.ModuleList(nn.LayerNorm(WIDTH) for _ in range(DEPTH))
        self.bias = nn.Embedding(2 * LENGTH, HEADS)
        self.unused = nn.Linear(2, 2)

    def body(self, x):
        places = torch.arange(x.shape[1], device=x.device)
        bias = self.bias(places[:, None] - places + LENGTH).permute(2, 0, 1)
        for number in range(len(self.blocks)):
            x = self.norms[number](self.blocks[number](x, bias))
        return x


class Pruning(Base):
    """Shapes that depend on the values, and a branch by the step."""

    def body(self, x):
        for block in self.blocks:
            kept = (x[..., 0].mean(0) > -0.2).nonzero()[:, 0]
            x = x.index_add(1, kept, block(x[:, kept])) if len(kept) else x
        return x * 0.5 if current_step() > 2 else x


class Scheduled(Base):
    def body(self, x):
        for number, block in enumerate(self.blocks):
            if number != current_step() % 4 - 1:
                x = block(x, torch.full((1, 1), 0.0, device=x.device) if current_step() > 1 else None)
        return x


class Conditioned(Base):
    """`forward` puts a tensor into its blocks, and calls them within contexts."""

    class Inner(Block):
        def forward(self, x):
            return super().forward(x + self.condition)

    def __init__(self):
        super().__init__(self.Inner)

    def body(self, x):
        condition = x.mean(1, keepdim=True)
        for number, block in enumerate(self.blocks):
            block.condition = condition
            with torch.set_grad_enabled(torch.is_grad_enabled() and number > 0):
                x = block(x)
        return x


class Recurrent(nn.Module):
    def __init__(self):
        super().__init__()
        self.embed, self.head = nn.Embedding(VOCABULARY, WIDTH), nn.Linear(WIDTH, VOCABULARY)
        self.cells = nn.ModuleList(nn.GRU(WIDTH, WIDTH, batch_first=True) for _ in range(DEPTH))
        for cell in self.cells:
            nn.init.orthogonal_(cell.weight_hh_l0)

    def forward(self, tokens):
        x, state = self.embed(tokens), None
        for cell in self.cells:
            x, state = cell(x, state)
        return self.head(x)


class Noisy(Base):
    """Random numbers that the start draws and the end uses, as in a masked autoencoder."""

    def forward(self, tokens):
        order = torch.rand(tokens.shape, device=tokens.device).argsort(1)
        x = self.body(F.dropout(self.embed(tokens.gather(1, order)), 0.1, self.training))
        return self.head(x.gather(1, order.argsort(1)[..., None].expand_as(x)))


MODELS = {
    "nanogpt": NanoGPT,
    "nanogpt with dropout": partial(NanoGPT, dropout=0.1),
    "llama": TitanLlama,
    "llama with saved angles": partial(TitanLlama, persistent=True),
    "vit": ViT,
    "pairs": PairsViT,
    "convolutions": Convolutions,
    "sequential": sequential,
    "encoder": Encoder,
    "translator": Translator,
    "masked": Masked,
    "masked and deep": Deep,
    "masked, by length": ByLength,
    "skips": Skips,
    **{f"mixture by {way}": partial(Mixture, way) for way in ("sum", "list", "argument", "attribute")},
    **{f"checkpointed {way}": partial(Checkpointed, way) for way in ("each", "reentrant", "sequential", "all")},
    "balanced": partial(Base, BiasedExperts),
    "late losses": LateLosses,
    "context": Context,
    "quantized": Quantized,
    "switched": Switched,
    "looped": Looped,
    "parallel": Parallel,
    "pruning": Pruning,
    "scheduled": Scheduled,
    "conditioned": Conditioned,
    "recurrent": Recurrent,
    "noisy": Noisy,
}


def loss(output, target):
    if isinstance(output, tuple):
        return output[1] * target.numel(), target.numel()
    logits = output["logits"] if isinstance(output, dict) else getattr(output, "logits", output)
    total = F.cross_entropy(logits.flatten(0, -2).float(), target.flatten(), reduction="sum")
    aux = getattr(output, "aux", None)
    return total if aux is None else total + 0.1 * aux * target.numel(), target.numel()


def padded(rows):
    tokens = nn.utils.rnn.pad_sequence(rows, batch_first=True)
    mask = nn.utils.rnn.pad_sequence([torch.ones_like(row) for row in rows], batch_first=True)
    return {"input_ids": tokens[:, :-1], "attention_mask": mask[:, :-1], "labels": tokens[:, 1:].clone()}


def data(name):
    random = torch.Generator().manual_seed(0)
    if name in ("vit", "pairs", "convolutions"):
        return [(image, number % 10) for number, image in enumerate(torch.randn(64, 3, 16, 16, generator=random))]
    rows = torch.randint(VOCABULARY, (64, LENGTH + 1), generator=random)
    if name.startswith("masked"):  # The first micro-batch has no padding.
        return [row[: LENGTH + 1 - number // 2 * number % 5] for number, row in enumerate(rows)]
    return [((row[:-1], row[1:]) if name.startswith("nanogpt") else row[:-1], row[1:]) for row in rows]


def optimizer(named):
    groups = {name: [p for key, p in named if ("head" in key or "output" in key) == name] for name in (False, True)}
    return torch.optim.SGD([{"params": groups[False]}, {"params": groups[True], "lr": 0.05}], lr=0.1, momentum=0.9)


def job(name: str = "nanogpt", steps: int = 4, evaluate: bool = False, **fields) -> Job:
    held_out = {"eval_dataset": data(name)[:5], "eval_every": 2} if evaluate else {}
    return Job(
        model=MODELS[name],
        dataset=data(name),
        collate=padded if name.startswith("masked") else None,
        loss=loss,
        optimizer=optimizer,
        global_batch=7,
        micro_batch=2,
        steps=steps,
        shuffle=False,
        **held_out | fields,
    )
