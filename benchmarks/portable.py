"""Do two machines compute the same bits, and what does that cost?

    python benchmarks/portable.py > a.txt            # on each machine
    python benchmarks/portable.py --compare a.txt b.txt

Each line is a setting, a case, a digest and the least time in ms. `--every-op` adds the forward and backward
pass of each operator in PyTorch's own test catalogue, which needs `pip install expecttest`.
"""

import argparse
import contextlib
import math
import os
import random
import subprocess
import sys
import time
import warnings
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
import xxhash
from torch import Tensor, nn
from torch.nn import functional
from torch.utils._pytree import tree_leaves

from unbroken.exact import kernels, portable_kernels
from unbroken.exact.arithmetic import Arithmetic, environment

# A case does its set-up, and returns the part to time.
Case = Callable[[], Callable[[], Any]]

SETTINGS = {
    "native": Arithmetic("native"),
    "portable": Arithmetic("portable"),
    "portable-3-threads": Arithmetic("portable", 3),
    # Rivals, each of which is portable with a part left out.
    "documented-mkl-only": Arithmetic("portable"),  # Neither OpenBLAS nor the pin on MKL's vector functions.
    "with-onednn": Arithmetic("portable"),  # Convolutions, LSTMs and more stay with oneDNN, held to AVX2.
}
FLOATS = [torch.float32, torch.float64, torch.bfloat16, torch.float16]
UNARY = (
    "sqrt rsqrt reciprocal exp exp2 expm1 log log2 log10 log1p logit sin cos tan asin acos atan sinh cosh "
    "tanh asinh atanh erf erfc erfinv sigmoid lgamma digamma"
)
OPTIMIZERS = "SGD Adam AdamW Adamax NAdam RAdam RMSprop Rprop Adagrad Adadelta Adafactor ASGD Muon"


def digest(value: Any) -> str:
    state = xxhash.xxh32()
    for leaf in tree_leaves(value):
        if isinstance(leaf, Tensor):
            dense = leaf.detach().to_dense().resolve_conj().resolve_neg()
            leaf = dense.new_empty(dense.numel()).copy_(dense.reshape(-1)).view(torch.uint8).numpy()
        state.update(np.asarray(leaf).tobytes())
    return state.hexdigest()


def uniform(*shape: int, dtype: torch.dtype = torch.float32) -> Tensor:
    return (torch.rand(shape, dtype=torch.float64) - 0.5).to(dtype)


def unary(name: str, dtype: torch.dtype) -> Callable[[], Any]:
    x = uniform(200_003, dtype=dtype) + 0.5
    return lambda: [getattr(y, name)() for y in (x, x * 50, x * 1e-30, -x[::3])]


def products(dtype: torch.dtype) -> Callable[[], Any]:
    """Odd shapes in every order of storage, some long enough to overflow a cache."""
    draw = random.Random(0)
    shapes = [[int(2 ** draw.uniform(0, top)) for top in (8.5, 11.5, 8.5)] for _ in range(100)]
    shapes += [[7, 333, 91], [19, 40_001, 23], [3001, 65, 130], [70, 65, 9001], [515, 1031, 517]]
    pairs = [(uniform(m, k, dtype=dtype), uniform(k, n, dtype=dtype)) for m, k, n in shapes]
    both = [[(x, x.T.contiguous().T) for x in pair] for pair in pairs]
    return lambda: [(a @ b, torch.addmm(b[0], a, b)) for left, right in both for a in left for b in right]


def convolutions() -> Callable[[], Any]:
    draw = random.Random(0)
    work = []
    for _ in range(30):
        inputs, outputs, side = draw.randint(1, 400), draw.randint(1, 200), draw.randint(5, 24)
        layer = nn.Conv2d(inputs, outputs, draw.choice([1, 3, 5]), stride=draw.choice([1, 2]))
        x = uniform(draw.choice([1, 2, 3, 16]), inputs, side, side)
        order = draw.choice([torch.contiguous_format, torch.channels_last])
        work.append((layer, x.contiguous(memory_format=order).requires_grad_()))
    return lambda: [torch.autograd.grad(f(x).square().sum(), [x, *f.parameters()]) for f, x in work]


def draws() -> list[Tensor]:
    starts = [nn.init.normal_, nn.init.trunc_normal_, nn.init.kaiming_uniform_, nn.init.orthogonal_]
    starts += [Tensor.exponential_, Tensor.log_normal_, Tensor.cauchy_, lambda x: x.bernoulli_(0.3)]
    starts += [lambda x: functional.dropout(x + 1, 0.1)]
    shapes = [(3, 5), (301, 333)]
    results = [f(torch.zeros(shape, dtype=d)) for f in starts for shape in shapes for d in FLOATS[:2]]
    weights = torch.rand(64, 99)
    return [*results, torch.randn(999, dtype=torch.bfloat16), weights.multinomial(5), torch.randperm(9999)]


def norms() -> Callable[[], Any]:
    x = uniform(1_600_003)
    return lambda: [x.norm(), x.double().square().sum(), x.double() @ x.double(), x.norm(dtype=torch.float64)]


def numpy_calls() -> list[Any]:
    generator = np.random.default_rng(0)
    x = generator.random((301, 333))
    names = "exp log log2 log1p sin cos tan tanh arctan arcsin sqrt cbrt sum std sort"
    functions = [getattr(np, name) for name in names.split()]
    functions += [np.fft.rfft, np.linalg.qr, lambda y: y**1.7, lambda y: y @ y[:77].T, lambda y: y @ y[0]]
    functions += [lambda y: np.argsort((y * 9).astype(int))]
    results = [f(y) for f in functions for y in (x, x.astype(np.float32))]
    return [*results, generator.normal(size=99_999), generator.gamma(0.7, size=99_999)]


def libm_calls() -> np.ndarray:
    draw = random.Random(0)
    functions = [math.exp, math.log, math.sin, math.tan, math.atan, math.erf, math.gamma, lambda x: x**1.7]
    return np.array([f(abs(draw.gauss(0, 3))) for f in functions for _ in range(20_000)])


def transformer(dropout: float) -> tuple[nn.Module, Tensor]:
    options = {"activation": "gelu", "batch_first": True, "norm_first": True}
    blocks = [nn.TransformerEncoderLayer(128, 4, 512, dropout, **options) for _ in range(4)]
    return nn.Sequential(nn.Embedding(99, 128), *blocks, nn.Linear(128, 99)), torch.randint(99, (4, 128))


def convnet() -> tuple[nn.Module, Tensor]:
    layers = [nn.Conv2d(3, 32, 3, padding=1), nn.BatchNorm2d(32), nn.ReLU(), nn.MaxPool2d(2)]
    layers += [nn.Conv2d(32, 64, 3), nn.GroupNorm(4, 64), nn.SiLU(), nn.Conv2d(64, 64, 3, groups=64)]
    layers += [nn.ConvTranspose2d(64, 9, 2), nn.AdaptiveAvgPool2d(3), nn.Flatten(), nn.Linear(81, 10)]
    return nn.Sequential(*layers), uniform(16, 3, 32, 32)


def mlp(width: int, bias: bool = True) -> tuple[nn.Module, Tensor]:
    sizes = [(77, width), (width, width), (width, 10)]
    layers = [layer for pair in sizes for layer in (nn.Linear(*pair, bias=bias), nn.Tanh())]
    return nn.Sequential(*layers), uniform(width // 4, 77)


def training(
    build: Callable[[], tuple[nn.Module, Tensor]], optimizer: str = "AdamW", bf16: bool = False, **flags: bool
) -> Callable[[], Any]:
    model, x = build()
    update = getattr(torch.optim, optimizer)(model.parameters(), lr=1e-3, **flags)

    def step() -> list[Tensor]:
        update.zero_grad()
        with torch.autocast("cpu", enabled=bf16):
            scores = tree_leaves(model(x))[0].flatten(0, -2)
        functional.cross_entropy(scores.float(), torch.arange(len(scores)) % 10).backward()
        update.step()
        return [[parameter, parameter.grad] for parameter in model.parameters()]

    return step


def cases() -> Iterator[tuple[str, Case, int]]:
    """Name, case, and how many times to run it."""
    for dtype in FLOATS:
        kind = str(dtype).removeprefix("torch.")
        yield f"products/{kind}", partial(products, dtype), 1
        for name in UNARY.split():
            yield f"{name}/{kind}", partial(unary, name, dtype), 1
    yield "convolutions", convolutions, 1
    yield "norms", norms, 1
    yield "draws", lambda: draws, 1
    yield "numpy", lambda: numpy_calls, 1
    yield "libm", lambda: libm_calls, 1
    models = {
        "transformer": partial(transformer, 0.0),
        "transformer-dropout": partial(transformer, 0.1),
        "convnet": convnet,
        "mlp-1024": partial(mlp, 1024),
        "mlp-64": partial(mlp, 64),
        "lstm": lambda: (nn.LSTM(65, 128, 2), uniform(32, 16, 65)),
        "gru": lambda: (nn.GRU(65, 128, 2), uniform(32, 16, 65)),
    }
    for name, build in models.items():
        yield f"train/{name}", partial(training, build), 8
        yield f"train-bf16/{name}", partial(training, build, bf16=True), 2
    small = partial(mlp, 131, bias=False)
    for name in OPTIMIZERS.split():
        yield f"optimizer/{name}", partial(training, small, name), 8
    for flag in ("fused", "foreach"):
        yield f"optimizer/AdamW-{flag}", partial(training, small, **{flag: True}), 8


def run_operator(operator: Any, dtype: torch.dtype) -> list[Any]:
    results = []
    differentiable = operator.supports_autograd and dtype in operator.supported_backward_dtypes("cpu")
    for sample in operator.sample_inputs("cpu", dtype, requires_grad=differentiable):
        with contextlib.suppress(RuntimeError):  # Some samples have no backward pass.
            outputs = tree_leaves(operator(sample.input, *sample.args, **sample.kwargs))
            results += [y.detach().clone() for y in outputs if isinstance(y, Tensor)]
            inputs = [x for x in tree_leaves([sample.input, sample.args]) if getattr(x, "requires_grad", 0)]
            losses = [y.abs().sum() for y in outputs if getattr(y, "requires_grad", False)]
            gradients = torch.autograd.grad(losses, inputs, allow_unused=True) if losses and inputs else []
            results += [gradient for gradient in gradients if gradient is not None]
    return results


def catalogue() -> Iterator[tuple[str, Case, int]]:
    from torch.testing._internal.common_methods_invocations import op_db

    def run(operator: Any) -> list[Any]:
        return [run_operator(operator, d) for d in FLOATS[:3] if d in operator.supported_dtypes("cpu")]

    for operator in op_db:
        # The first kind returns uninitialised memory, and the second needs a GPU.
        if "empty" not in operator.name and "jiterator" not in operator.name:
            yield f"op/{operator.full_name}", lambda operator=operator: partial(run, operator), 1


def configure(setting: str) -> None:
    if setting == "documented-mkl-only":
        torch.backends.mkldnn.enabled = False
        torch.backends.nnpack.set_flags(False)
    elif setting == "with-onednn":
        portable_kernels.install()
    else:
        kernels.configure(SETTINGS[setting])


def measure(case: Case, repeats: int) -> str:
    torch.manual_seed(0)
    run, least = case(), math.inf
    for _ in range(repeats):
        start = time.perf_counter()
        result = run()
        least = min(least, time.perf_counter() - start)
    return f"{digest(result)} {least * 1e3:.2f}"


def survey(setting: str, every_op: bool, only: str) -> None:
    warnings.simplefilter("ignore")
    start = time.perf_counter()
    configure(setting)
    configured = time.perf_counter()
    probe = kernels.probe_kernels()
    print(f"# {setting}: configure {1e3 * (configured - start):.1f} ms, ", end="")
    print(f"probe {1e3 * (time.perf_counter() - configured):.1f} ms")
    for family, value in probe.items():
        print(setting, f"probe/{family.replace(' ', '-')}", value, "-")
    for name, case, repeats in [*cases(), *(catalogue() if every_op else [])]:
        if not name.startswith(tuple(only.split(","))):
            continue
        try:
            print(setting, name, measure(case, repeats), flush=True)
        except RuntimeError as error:
            print(f"# {setting} {name} failed: {str(error).splitlines()[0]}")


def compare(paths: list[Path]) -> None:
    lines = [[x.split() for x in path.read_text().splitlines() if not x.startswith("#")] for path in paths]
    first, second = ({(setting, case): value for setting, case, value, _ in rows} for rows in lines)
    for setting in SETTINGS:
        shared = [key for key in first if key[0] == setting and key in second]
        unlike = [key[1] for key in shared if first[key] != second[key]]
        if shared:
            print(f"{setting}: {len(unlike)} of {len(shared)} differ", *unlike[:30], "..." * (len(unlike) > 30))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--settings", nargs="+", choices=SETTINGS, default=["native", "portable"])
    parser.add_argument("--only", default="", help="prefixes of the cases to run, with commas between")
    parser.add_argument("--every-op", action="store_true")
    parser.add_argument("--compare", nargs=2, type=Path)
    parser.add_argument("--emulator", default="", help="such as 'qemu-x86_64 -cpu EPYC-Rome'")
    parser.add_argument("--child", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.compare:
        compare(options.compare)
    elif options.child:
        survey(options.child, options.every_op, options.only)
    else:
        print(f"# {Path(options.emulator).name or kernels.processor()}; {kernels.library()}", flush=True)
        for setting in options.settings:
            variables = os.environ | environment(SETTINGS[setting])
            if setting == "documented-mkl-only":
                del variables["MKL_VML_DEBUG_CPU_TYPE"]
            command = [*options.emulator.split(), sys.executable, *sys.argv, "--child", setting]
            subprocess.run(command, env=variables, check=True)


if __name__ == "__main__":
    main()
