# The seal of `after_step`

**Problem.** `after_step` is an update, but had [only a weak copy of the seal](bugs/after-step-escapes-the-seal.md).

**Result.** It uses the walk and the watch of [the sealed update](sealed-update.md), on the attributes that its code names. The snapshot is taken when the layer is built,
which is what a resumed worker has. It is compared before each call, which finds what a pass has left, and after it.
This deleted `_all_else`, `_outline` and `_is_nonzero`. One shallow comparison stays, for what PyTorch's methods change although no code names it, as `eval()` does.

| option | verdict |
|---|---|
| The optimizer's walk as it is | It follows `forward` and `__init__`, so every attribute for a log counts as read. It also takes a method named `load` for `torch.load`, and refuses `current_step()`. Changing it would change the labels in stored checkpoints, so `after_step` has a subclass. |
| Follow every submodule | An independent tester had `math.cos` refused beside a rotary cache named `cos`. A submodule now counts only if the code names or lists it. |
| Follow `forward` when `after_step` calls a module | Not needed. A pass may depend only on its inputs and weights, and has checks for that. |
| Refuse clocks, files and trackers, as for an optimizer | `after_step` is where people log a router's load. Installed packages are therefore not followed, but their objects are compared whole. |
| Run it on a twin of the layer that never had a pass | Exact on any layout, but it would differ from the plain loop in silence. |
| Save a buffer's strides, as for a parameter | Old checkpoints lack them, and shared memory would need saving too. Copying the values needs no format. |
| Refuse a tied weight | That is an ordinary head. The sample and the replay were at fault, and both were small fixes. |

**Cost.** A router with one submodule takes 0.73 to 0.85 ms of a core in each step, and took 0.21 to 0.23 (three runs each, in turn, on a busy machine). That grows with the modules within the one that has the method. Other layers pay nothing.

**Not seen.** A write to a weight through NumPy, and state that an installed package keeps in its own globals.
