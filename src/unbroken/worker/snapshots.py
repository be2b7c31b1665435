"""A layer state on its way between two workers: its tensors' bytes, end to end, in small numbered pieces.

No piece takes long to copy or to cross a slow link, so neither worker looks silent. The receiver writes weights
straight into the layer that it has built, and keeps the optimizer's tensors as they arrive, so it holds nothing twice.
"""

from collections.abc import Callable, Iterator, Sequence

import msgspec
import torch
from torch import Tensor

from unbroken.comm import frames
from unbroken.comm.transport import Message
from unbroken.device.host import bytes_of, overwrite
from unbroken.device.interface import default_device
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.state import OwnedState
from unbroken.numerics.tensors import PassKind, dense

PIECE_BYTES = 512 << 10
_GPU_PIECE_BYTES = 16 << 20
"""Each piece from a GPU waits for that to reach it."""
_CONTENTS = msgspec.msgpack.Decoder(tuple[dict[str, frames.Form], set[PassKind]])
"""The note of a snapshot's first piece. All would wait for a newcomer that tried the cleared passes once more."""
_CPU = torch.device("cpu")


def cut(layer_state: LayerState) -> Iterator[Message]:
    """The pieces of a snapshot. They share the memory of the state."""
    state = layer_state.state()
    tensors = tuple(map(dense, state.values()))
    forms = dict(zip(state, frames.describe(tensors), strict=True))
    note = msgspec.msgpack.encode((forms, layer_state.cleared_passes))
    memories = [bytes_of(tensor) for tensor in tensors]
    for piece in _pieces([tensor.nbytes for tensor in tensors]):
        yield Message(tuple([memories[index][part] for index, part in piece]), note)
        note = b""


def load(layer_state: LayerState, take: Callable[[int], Message]) -> int:
    """Loads a snapshot, whose pieces `take` returns by number. Returns how many there were."""
    message, constants, device = take(0), layer_state.constants(), default_device()
    live = constants | layer_state.variables()
    forms, cleared_passes = _CONTENTS.decode(message.note)
    with device.lasting_memory():
        state = OwnedState({name: _target(form, live.get(name)) for name, form in forms.items()})
    writers = [overwrite if name in constants else Tensor.copy_ for name in state]
    targets = [bytes_of(tensor) for tensor in state.values()]
    pieces = list(_pieces([len(target) for target in targets]))
    for number, piece in enumerate(pieces):
        message = take(number) if number else message
        for (index, part), data in zip(piece, message.tensors, strict=True):
            assert data is not None
            writers[index](targets[index][part], data)
    layer_state.load(state)
    layer_state.cleared_passes |= cleared_passes - layer_state.doubtful_passes
    return len(pieces)


def _target(form: frames.Form, live: Tensor | None) -> Tensor:
    """Where a tensor's bytes go: into the layer's own tensor if that is laid out alike, and else into a new one."""
    where = _CPU if form.stays_on_host else default_device().torch_device
    tensor = live if frames.describe((live,)) == (form,) else frames.allocate((form,), where)[0]
    assert tensor is not None
    return tensor


def _pieces(sizes: Sequence[int]) -> Iterator[list[tuple[int, slice]]]:
    """For each piece, the tensors that it has bytes of, by index, and which bytes. There is at least one piece."""
    piece: list[tuple[int, slice]] = []
    room = whole = _GPU_PIECE_BYTES if default_device().runs_ahead else PIECE_BYTES
    for index, size in enumerate(sizes):
        start = 0
        while start < size:
            if not room:
                yield piece
                piece, room = [], whole
            stop = min(size, start + room)
            piece.append((index, slice(start, stop)))
            room, start = room - (stop - start), stop
    yield piece
