"""Turns a seed into a job with a whole module, whose branches may come late.

A feature adds lines at a few places of one template. Most keep the manual's contract, and the module must then train.
A trap does not, so the module may be refused. Neither may train differently from the plain loop.
"""

import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from textwrap import indent

_TEMPLATE = """\
import dataclasses, functools, random, time
from collections import OrderedDict, deque, namedtuple
from types import SimpleNamespace

import numpy, torch
from torch import nn
from torch.nn import functional as F
from torch.utils.checkpoint import checkpoint

from unbroken import Job, current_step

WIDTH, LENGTH, VOCABULARY = 8, 6, 16


class Plain:
    def __init__(self, **fields):
        vars(self).update(fields)


@dataclasses.dataclass
class Fields:
    logits: object = None
    labels: object = None
    term: object = None


class Slots:
    __slots__ = {slots}

    def __init__(self, **fields):
        for name, value in fields.items():
            setattr(self, name, value)


Triple = namedtuple("Triple", "logits labels term")
{top}


class Block(nn.Module):
    def __init__(self, number):
        super().__init__()
        self.number, self.norm = number, nn.LayerNorm(WIDTH)
        self.qkv, self.out = nn.Linear(WIDTH, 3 * WIDTH), nn.Linear(WIDTH, WIDTH, bias=False)
{block_init}

    def forward(self, x, given_mask=None, context=None):
        mask, extra, (q, k, v) = given_mask, None, self.qkv(self.norm(x)).chunk(3, -1)
{block_before}
        scores = q @ k.mT / 3
        if mask is not None:
            scores = scores.masked_fill(mask, -1e4)
        x = x + self.out(scores.softmax(-1) @ v)
{block_after}
        return x, extra


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.embed, self.head = nn.Embedding(VOCABULARY, WIDTH), nn.Linear(WIDTH, VOCABULARY)
        self.blocks = nn.ModuleList(Block(number) for number in range({depth}))
{init}

{methods}

    def forward(self, tokens):
        inputs, labels = tokens[:, :-1], tokens[:, 1:]
        x, mask, context, term = self.embed(inputs), None, {context}, 0.0
{before}
        for number, block in enumerate(self.blocks):
{loop_before}
            x, extra = block(x, mask, context)
{loop_after}
        logits = self.head(x)
{after}
        return {output}


def loss(output, _):
    logits, labels, term = {reading}
    total = F.cross_entropy(logits.flatten(0, 1), labels.flatten(), reduction="sum")
    return total + term * labels.numel(), labels.numel()


def collate(rows):
    length = {length}
    tokens = torch.stack([row[:length] for row in rows])
    return tokens, tokens.clone()


def build():
    torch.manual_seed({seed})
    return Net()


def job(steps: int = 5):
    rows = torch.randint(1, VOCABULARY, (36, LENGTH + 1), generator=torch.Generator().manual_seed({seed}))
    rows[{first_padded}::5, 3:] = 0
    return Job(
        model=build,
        dataset=list(rows),
        collate=collate,
        loss=loss,
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.2),
        global_batch=5,
        micro_batch=2,
        steps=steps,
        shuffle=False,
        {held_out}
    )
"""
_DEPTHS = {"top": 0, "methods": 1, "loop_before": 3, "loop_after": 3}
_PLACES = *_DEPTHS, "block_init", "block_before", "block_after", "init", "before", "after"
_IN_ANY_CODE = "True", "current_step() > 1", "current_step() > 3", "current_step() == 3", "current_step() % 2 == 0"
_IN_A_BLOCK = *_IN_ANY_CODE, "len(x) == 1", "not self.training"
_PADDED = "bool((inputs == 0).any())"


@dataclass(frozen=True)
class Module:
    seed: int
    source: str
    features: tuple[str, ...]
    trap: str | None


@dataclass
class Writer:
    choose: Callable[..., str]
    features: list[str]
    lines: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    context: dict[str, str] = field(default_factory=dict)
    """The fields of an object that `forward` gives to each block."""

    def add(self, **places: str) -> None:
        for place, text in places.items():
            self.lines[place].append(text)

    def in_forward(self) -> str:
        return self.choose(*_IN_ANY_CODE, _PADDED, _PADDED)

    def in_a_block(self) -> str:
        return self.choose(*_IN_A_BLOCK)


FEATURES: dict[str, Callable[[Writer], object]] = {}
TRAPS: dict[str, Callable[[Writer], object]] = {}


def feature(write: Callable[[Writer], object]) -> None:
    FEATURES[write.__name__] = write


def trap(write: Callable[[Writer], object]) -> None:
    TRAPS[write.__name__] = write


@feature
def zero_weights(w: Writer) -> None:
    w.add(block_init="nn.init.zeros_(self.out.weight)")


@feature
def tied_head(w: Writer) -> None:
    w.add(init="self.head.weight = self.embed.weight")


@feature
def padding_mask(w: Writer) -> None:
    way, users = w.choose("argument", "attribute", "context", "shared"), w.choose("True", "number != 0", "number == 2")
    w.add(before=f"padding = (inputs == 0)[:, None] if {w.in_forward()} else None")
    if way == "argument":
        w.add(loop_before=f"mask = padding if {users} else None")
        return
    holder = {"attribute": "self", "context": "context", "shared": "self.batch"}[way]
    w.add(
        block_before=f"if self.{users} and {holder}.padding is not None:\n    mask = {holder}.padding".replace(
            "self.True", "True"
        )
    )
    if way == "attribute":
        w.add(block_init="self.padding = None", loop_before="block.padding = padding")
    elif way == "context":
        w.context["padding"] = "None"
        w.add(before="context.padding = padding")
    else:
        w.add(init="self.batch = Plain(padding=None)\nfor block in self.blocks:\n    block.batch = self.batch")
        w.add(before="self.batch.padding = padding")


@feature
def cached_mask(w: Writer) -> None:
    make = "torch.ones(size, size, dtype=torch.bool).triu(1)"
    w.add(top=f"def future(size):\n    return {make}", before="size = x.shape[1]")
    match w.choose("function", "dictionary", "attribute", "growing", "global"):
        case "function":
            w.add(top="cached_future = functools.lru_cache(future)", before="causal = cached_future(size)")
        case "dictionary":
            w.add(init="self.masks = {}", before="causal = self.masks.setdefault(size, future(size))")
        case "global":
            w.add(top="MASKS = {}", before="causal = MASKS.setdefault(size, future(size))")
        case "attribute":
            w.add(init="self.causal = None", before="if self.causal is None or len(self.causal) != size:")
            w.add(before="    self.causal = future(size)\ncausal = self.causal")
        case "growing":
            w.add(init='self.register_buffer("causal", future(4), persistent=False)')
            w.add(
                before="if size > len(self.causal):\n    self.causal = future(size)\ncausal = self.causal[:size, :size]"
            )
    w.context["causal"] = "None"
    w.add(
        before="context.causal = causal",
        block_before="mask = context.causal if mask is None else mask | context.causal",
    )


@feature
def cached_table(w: Writer) -> None:
    owner = w.choose("Plain(size=0, waves=None)", "Plain(size=4, waves=torch.arange(4.0)[:, None].sin())")
    own = w.choose(owner, "table")
    w.add(init=f"table = {owner}\nfor block in self.blocks:\n    block.table = {own}")
    w.add(block_before="if self.table.size < x.shape[1]:")
    w.add(
        block_before="    self.table.size, self.table.waves = x.shape[1], torch.arange(x.shape[1] + 0.0)[:, None].sin()"
    )
    w.add(block_before="q = q + self.table.waves[: x.shape[1]]")


@feature
def auxiliary_loss(w: Writer) -> None:
    when, value = w.in_a_block(), "0.1 * x.square().mean()"
    reads = w.choose("True", w.in_forward())
    match way := w.choose("result", "attribute", "helper", "container", "context", "in place", "callback", "hook"):
        case "result":
            w.add(block_after=f"extra = {value} if {when} else None")
            w.add(loop_after=f"if {reads} and extra is not None:\n    term = term + extra")
        case "attribute" | "helper":
            w.add(top="def leave(module, value):\n    module.aux = value", block_init="self.aux = None")
            write = "self.aux = {}" if way == "attribute" else "leave(self, {})"
            if w.choose("by the block", "by forward") == "by the block" and "skipped_block" not in w.features:
                w.add(block_after=write.format(f"{value} if {when} else None"))
            else:
                w.add(
                    block_after=f"if {when}:\n    {write.format(value)}",
                    before="for block in self.blocks:\n    block.aux = None",
                )
            w.add(after=f"if {reads}:\n    term = term + sum(b.aux for b in self.blocks if b.aux is not None)")
        case "container":
            kind = w.choose("[]", "deque()", "{}", "OrderedDict()")
            is_list, own = kind in ("[]", "deque()"), w.choose("self.losses", kind)
            w.add(init=f"self.losses = {kind}\nfor block in self.blocks:\n    block.losses = {own}")
            store = f"self.losses.append({value})" if is_list else f"self.losses[self.number] = {value}"
            items = "block.losses" if is_list else "block.losses.values()"
            w.add(block_after=f"if {when}:\n    {store}")
            w.add(after=f"if {reads}:\n    term = term + sum(one for block in self.blocks for one in {items})")
            w.add(**{w.choose("before", "after"): "for block in self.blocks:\n    block.losses.clear()"})
        case "context" | "in place":
            w.context["total"] = "0.0" if way == "context" else "torch.zeros(())"
            add = f"context.total = context.total + {value}" if way == "context" else f"context.total.add_({value})"
            w.add(block_after=f"if {when}:\n    {add}", after=f"if {reads}:\n    term = term + context.total")
        case "callback":
            w.add(methods="def report(self, value):\n    self.total = self.total + value")
            w.add(init="self.total = 0.0\nfor block in self.blocks:\n    block.report = self.report")
            w.add(
                block_after=f"if {when}:\n    self.report({value})", after=f"if {reads}:\n    term = term + self.total"
            )
            w.add(**{w.choose("before", "after"): "self.total = 0.0"})
        case "hook":
            w.add(init="self.taken = []\nfor block in self.blocks:")
            w.add(init="    block.qkv.register_forward_hook(lambda _, __, y: self.taken.append(y))")
            w.add(after=f"if {reads}:\n    term = term + 0.1 * sum(y.abs().mean() for y in self.taken)")
            w.add(**{w.choose("before", "after"): "self.taken.clear()"})


@feature
def shared_between_blocks(w: Writer) -> None:
    holder, value = w.choose("context", "self.shared"), w.choose("v", "v.detach()", "v > 0")
    if holder == "context":
        w.context["first"] = "None"
    else:
        w.add(init="shared = Plain(first=None)\nfor block in self.blocks:\n    block.shared = shared")
    w.add(block_before=f"if self.number == 0:\n    {holder}.first = {value} if {w.in_a_block()} else None")
    w.add(block_before=f"elif {holder}.first is not None:\n    v = v + {holder}.first")


@feature
def skip_connection(w: Writer) -> None:
    w.add(before="states = [x]", loop_after="states.append(x)", init="self.early = nn.Linear(WIDTH, VOCABULARY)")
    w.add(after=f"if {w.in_forward()}:\n    logits = logits + self.early(states[{w.choose('0', '1', '2')}])")


@feature
def skipped_block(w: Writer) -> None:
    w.add(before=f"skips = {w.in_forward()}")
    w.lines["loop_before"].insert(0, f"if skips and number == {w.choose('1', '2')}:\n    continue")


@feature
def setting(w: Writer) -> None:
    when = w.in_forward()
    w.add(block_init="self.gain = Plain(value=1.0)\nself.is_sharp = False", before=f"is_special = {when}")
    w.add(block_before="q = q * self.gain.value * (3 if self.is_sharp else 1)")
    match w.choose("each pass", "put back", "hooks", "mode"):
        case "each pass":
            w.add(loop_before="block.gain.value = 2.5 if is_special else 1.0")
        case "put back":
            w.add(before="for block in self.blocks if is_special else ():\n    block.is_sharp = True")
            w.add(after="for block in self.blocks if is_special else ():\n    block.is_sharp = False")
        case "hooks":
            hook = "block.norm.register_forward_hook(lambda _, __, y: y * 2)"
            w.add(before=f"handles = [{hook} for block in self.blocks if is_special]")
            w.add(after="for handle in handles:\n    handle.remove()")
        case "mode":
            w.add(block_before="k = k * (1 if self.norm.training else 2)")
            w.add(before="for block in self.blocks if is_special else ():\n    block.norm.eval()")
            w.add(after="for block in self.blocks if is_special else ():\n    block.norm.train(self.training)")


@feature
def generator(w: Writer) -> None:
    w.context["generator"] = "torch.Generator().manual_seed(current_step())"
    noise = "x = x + 0.3 * torch.randn(x.shape, generator=context.generator)"
    if w.choose("between", "within") == "between":
        w.add(loop_after=f"if {w.in_forward()}:\n    {noise}")
    else:
        w.add(block_after=f"if {w.in_a_block()}:\n    {noise}")


@feature
def checkpointing(w: Writer) -> None:
    w.add(methods="def mix(self, x):\n    return x + self.mixer(x).tanh()", init="self.mixer = nn.Linear(WIDTH, WIDTH)")
    argument = w.choose("x", "x.detach()")
    w.add(before=f"x = x + checkpoint(self.mix, {argument}, use_reentrant={w.choose('True', 'False')})")


@feature
def logging(w: Writer) -> None:
    w.add(block_init="self.calls, self.sizes = 0, []")
    line = w.choose("self.calls += 1", "self.sizes.append(x.std().item())", "self.latest = x.detach()")
    w.add(block_after=f"if {w.in_a_block()}:\n    {w.choose(line, line, 'self.finished = time.time()')}")
    w.add(after=w.choose("pass", f"if {w.in_forward()}:\n    self.peak = logits.max().item()"))


@feature
def tolerant_code(w: Writer) -> None:
    w.add(block_after="self.spread = x.std()")
    w.add(before="for block in self.blocks:\n    block.spread = None" if "skipped_block" in w.features else "")
    w.add(after=f"for block in self.blocks if {w.in_forward()} else ():\n    try:")
    w.add(after="        term = term + 0.1 * block.spread\n    except Exception:\n        pass")


@trap
def loss_in_a_global(w: Writer) -> None:
    w.add(top="LEFT = []", before="LEFT.clear()", after="term = term + sum(LEFT)")
    w.add(block_after=f"if {w.in_a_block()}:\n    LEFT.append({w.choose('x.std()', 'x.std().item()')})")


@trap
def number_for_another_block(w: Writer) -> None:
    w.add(init="meeting = Plain(size=1.0)\nfor block in self.blocks:\n    block.meeting = meeting")
    size = w.choose("x.std().item()", "int((x > 0).sum())", "bool(x.sum() > 0)")
    w.add(block_before=f"if self.number == 0:\n    self.meeting.size = {size} if {w.in_a_block()} else 1.0")
    w.add(block_before="v = v / (1 + self.meeting.size)")


@trap
def setting_that_stays(w: Writer) -> None:
    when, holder = w.choose("current_step() == 3", _PADDED), w.choose("self.blocks[0]", "self.blocks[1]", "self")
    w.add(init="self.damping = 1.0", block_init="self.damping = 1.0", block_before="v = v * self.damping")
    w.add(before=f"x = x * self.damping\nif {when}:\n    {holder}.damping = 0.5")


@trap
def running_mean(w: Writer) -> None:
    w.add(block_init="self.mean = torch.zeros(())", block_before="v = v - self.mean")
    w.add(block_after=f"if {w.in_a_block()}:\n    self.mean = (self.mean + x.detach().abs().mean()) / 2")


@trap
def restored_generator(w: Writer) -> None:
    """The two draws must cancel."""
    w.add(before="state = torch.get_rng_state()\nfirst_draw = torch.rand(())")
    w.add(after=f"if {w.in_forward()}:\n    torch.set_rng_state(state)\n    term = term + torch.rand(()) - first_draw")


@trap
def other_generator(w: Writer) -> None:
    w.context["draws"] = w.choose("random.Random(1)", "numpy.random.default_rng(1)")
    w.add(block_before=f"if {w.in_a_block()}:\n    v = v * context.draws.random()")


@trap
def late_factor(w: Writer) -> None:
    w.add(before="factor = 1.0\nif x.requires_grad:\n    x.register_hook(lambda gradient: gradient * factor)")
    w.add(after=f"if {w.in_forward()}:\n    factor = 0.1")


@trap
def second_round(w: Writer) -> None:
    w.add(loop_after=f"if number == 2 and {w.in_forward()}:\n    x = self.blocks[1](x, mask, context)[0]")


@trap
def scripted_mask(w: Writer) -> None:
    w.add(top='scripted = torch.jit.CompilationUnit("def is_low(x):\\n    return x < 4\\n")')
    w.add(before=f"if {w.in_forward()}:\n    mask = scripted.is_low(inputs)[:, None]")


def generate(seed: int) -> Module:
    chance = random.Random(f"whole module {seed}")
    names = chance.sample(sorted(FEATURES), chance.randint(1, 4))
    writer = Writer(lambda *options: chance.choice(options), names)
    trapped = chance.choice(sorted(TRAPS)) if chance.random() < 0.25 else None
    for write in (*map(FEATURES.get, names), *filter(None, [TRAPS.get(trapped or "")])):
        write(writer)
    kind = writer.choose("tuple", "dict", "Triple", "Fields", "Plain", "Slots", "SimpleNamespace")
    fields = ", ".join(f"{name}={value}" for name, value in writer.context.items())
    places = {place: indent("\n".join(writer.lines[place]), "    " * _DEPTHS.get(place, 2)) for place in _PLACES}
    source = _TEMPLATE.format(
        **places,
        seed=seed,
        depth=chance.randint(3, 4),
        slots=("logits", "labels", "term", *writer.context),
        context=f"{writer.choose('Plain', 'Slots', 'SimpleNamespace')}({fields})" if fields else None,
        output="logits, labels, term" if kind == "tuple" else f"{kind}(logits=logits, labels=labels, term=term)",
        reading={"tuple": "output", "dict": "output.values()"}.get(kind, "output.logits, output.labels, output.term"),
        length=writer.choose("LENGTH + 1", "(5, 7, 4, 6)[(current_step() - 1) % 4]"),
        first_padded=writer.choose("0", "3", "7", "13"),
        held_out=writer.choose("", "eval_dataset=list(rows[11:16]), eval_every=2,"),
    )
    return Module(seed, source, tuple(names), trapped)
