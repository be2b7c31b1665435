# A layer acts on nothing outside the job

A layer that acted on the clock, on a short text that was edited, or on a number that another layer had left in a global, [trained to other bits and exited 0](bugs/layer-acts-on-something-outside.md).
The first two counted as beyond any check, since a sound layer may log the same things. But [the reading of a pass's code](leftovers.md) tells a log from a result. It now begins at these values too.

| value | rule |
|---|---|
| A call of a clock | Refused if it can reach a result, or a buffer in `after_step`. |
| A call that reads a file | The preflight lists the lines whose value goes only into logs. A short text may change only if no other line has read it. `after_step` may not act on a file at all, since its step has counted before the next vote. |
| A global | Refused if one layer may set it by its input, and it can reach a result of another layer that never sets it. |

The data set and `collate` are not read. A loader that retries until a deadline acts on the clock, and what it returns is pinned anyway.

## Globals

| option | result |
|---|---|
| Refuse any global that the code may write and act on. | It refuses a table that all blocks cache, and the tester's control, whose write lies behind a setting that is off. |
| Only try the later layers with made-up weights, after a spot check has seen a write. | Built too. It needs no reading, but the step has counted by then. |
| **Count a write if it has run, or if the input, the step or a draw decides whether it does.** | Chosen. Constant keys and attributes are told apart, so a log may share a dictionary with a setting. |

## Flags and held clocks

These were [left at first](bugs/layer-acts-on-a-flag.md), since each looks like a cache.

| value | option | result |
|---|---|---|
| whether a file exists | Refuse the layer. | Not built. It would refuse an optional file, and each switch for debugging that the reading misjudges. |
| | Take a file that appears within its step for the job's own. | Not built. A user's `touch` nearly always falls within a step. |
| | **Pin the answer, unless it decides a `save`, or the job writes that very file.** | Chosen. |
| a global of all layers | Refuse a write that depends on a tensor's values. | Not built. A rotary table grows by the largest position. |
| | **Refuse if the pass acted on it without setting it, and no kept value guards the write.** | Chosen. A cache asks whether it is filled, and a flag does not. |
| a held clock | **Search what the layer can reach for the clocks themselves.** | Chosen. The search is that for counts. |

The first rules also [refused four layers that only log](bugs/layers-that-only-log-are-refused.md). So the reading now follows single items of a dictionary, and single results of a function.

## Wrong guesses

- A write under `if rare and self.enabled` counted as a flag, and so a sound job of the tests was refused. A condition that the input does not decide now excuses it. So does an argument that is a text or a number, which refused another.
- To keep the start quick, the code of PyTorch and transformers is not parsed. `super().forward(x)` then resolved only to the layer's own `forward`, and the value was lost on its way through. Such a call now passes its arguments on.
- All of the job's own code that ran during a pass was read. That took in the tests' stand-in for a GPU, whose events read the clock. Now only the calls of layers and of the loss count.
- A hook such as `lambda *_: times.update(now=time.time())` seemed to return the time. A lambda that has returned None from a call of a library now counts as returning nothing.

## What the rule deleted

The exemption of every short text from the pins. And one of two tests for "this number is a reading of a clock", which [took `eps=1e-8` for one](bugs/eps-is-taken-for-a-clock.md).

## What remains

- A clock that a library reads for the layer. A flag that is found by `scandir` or in C, or that also decides a `save` or a `dump`.
- A global that is set by its own old value, as a running maximum is, and an object that layers share through their builders. Only a spot check finds those.

## Cost

One more pass for each kind of layer in the preflight, and a second if its code may write a global. In a step, each `open` in a pass looks at its caller.
