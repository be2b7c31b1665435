"""`export` exits 0 with files that do not load, if a module gives its weights other names in `state_dict`.

Promise: `export` writes "the newest save as safetensors that load into `nn.Sequential(*layers)`" (docs/commands.md).
Trigger: a layer holds a module in PyTorch's `checkpoint_wrapper`, the usual way to checkpoint activations.
What happens: the export has the names of `named_parameters`, and not those of `state_dict`. Loading it as
docs/checkpoints.md shows raises an error. With strict=False, those weights keep their random initial values.
What should happen: the export loads, and gives the trained weights.
"""

import sys

from common import BEHAVED, HERE, SHOWED, finish, main, train, unbroken


def scenario(folder):
    finish(train("run", folder / "run", "--workers", 1, job=HERE / "job_wrapped.py"))
    exported = unbroken("export", folder / "run", folder / "out", status=0)
    sys.dont_write_bytecode = True
    from job_wrapped import job, nn
    from safetensors.torch import load_file

    model = nn.Sequential(*(build() for build in job().layers))
    tensors = {
        name: tensor for file in (folder / "out").glob("*.safetensors") for name, tensor in load_file(file).items()
    }
    try:
        model.load_state_dict(tensors)
    except RuntimeError as error:
        return (
            SHOWED,
            f"export exited 0 with {'a' if exported.errors else 'no'} warning, and loading it raises: {str(error)[:200]}",
        )
    return BEHAVED, "the export loads"


main(scenario)
