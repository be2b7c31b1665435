# A forged checkpoint could put a function, a library's object or a path into an optimizer

Severity: security. Status: fixed.

**How it showed.** An independent audit edited a layer state's JSON. `{"dtype": "save"}` came back as `torch.save`, and `{"dtype": "os"}` as the module. Since attributes are restored,
these could replace a function that `step` calls, along with its arguments. Any loaded subclass of `dict`, `list` or `tuple` could be made too, and the name of an optimizer's log file could be replaced.

**Cause.** The decoder took any attribute of `torch` for a dtype, and looked classes up without the limits that the encoder has.

**Fix.** A dtype must be one. A class must be an enum, a named tuple, or defined outside the standard library and installed packages. An attribute that holds an absolute path, a path that leaves the working directory, or the name of a file of code is neither saved nor restored.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_forged_checkpoint_gives_an_optimizer_nothing_that_its_code_does_not_name`

**Cost.** A library's own subclass of `dict` or `list` comes back as a plain one, and the preflight refuses the job if that matters. A run stops if an update changes an attribute to such a path only late.
