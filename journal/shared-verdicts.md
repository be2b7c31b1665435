# Hosts share the preflight's verdict

## The problem

A host that returned to llama-12 needed 15 to 19 s until its worker was up, and its checks took cores from the workers that were training. These are the processor seconds of a new host with one worker, from one timeline on a busy machine:

| phase | seconds |
|---|---|
| importing PyTorch and Unbroken, which an editable install compiled each time | 4.5 |
| loading the job in the preflight, the check of the data, the worker and the checker; nearly all of it is importing transformers | 4 times 1.5 |
| the survey | 1.4 |
| the probes and the plain loop | 12 |
| loading batches that an earlier host had hashed | 1, and up to 5 for the GPTs |

The floor is one import of PyTorch and of transformers, about 3.5 s.

## What was built

**The verdict is in the store.** Its key has the job's code, the libraries, Unbroken's own code, the arguments, the kind of processor and the variables that the job names. It also lists the files that the job looked at, by their contents.
A host that matches builds every layer and runs it forward, and must find the same weights, settings and outputs. It runs one layer of each kind backward too, since in training only its own machine would repeat that pass.
Any difference means all checks. The update is not repeated, since replicas compare each one. A fork with its parent's job takes the parent's verdict. This saves about 11 of the 12 s.

**The fork server imports transformers,** if the job begins with that import, after only the standard library, NumPy, PyTorch and Unbroken. If the import draws a random number, starts a thread or changes a setting, the server exits, and the next one leaves it to the job.
A load then took 0.2 s in place of 1.5.

**Batches are not loaded again where the pins vouch for them:** the code and the settings are the same, the data is in memory or in known files, and all of those have been compared. The first host spends a tenth of the usual time on listing such data's batches.

**`make setup` compiles the sources,** as a plain `pip install` does. Where Python may not write bytecode, compiling cost the fork server about 0.5 s.

## Results

Seconds from the command to the first step, with `benchmarks/start.py` on a 32-core EPYC, in three alternating runs. The jobs ran side by side on their own cores. The changes were timed together; the figures above come from profiles.

| job | start | 547cbf3b | 6a87b4df | torchrun, beside the latter | ratio |
|---|---|---|---|---|---|
| llama-12 | new | 33.2, 24.1, 25.5 | 20.5, 18.1, 18.2 | 15.0, 14.2, 14.3 | 1.37, 1.27, 1.27 |
| llama-12 | resumed | 19.9, 17.4, 17.8 | 16.7, 16.0, 15.2 | 15.3, 14.4, 15.2 | 1.09, 1.11, 1.00 |
| `examples/gpt.py`, 8 workers | new | 18.6, 15.0, 16.4 | 8.2, 7.2, 7.1 | 11.6, 10.5, 10.6 | 0.71, 0.69, 0.67 |
| the same | resumed | 14.6, 11.1, 13.0 | 7.9, 7.1, 7.3 | 9.7, 9.8, 9.5 | 0.81, 0.72, 0.77 |

SmolLM2-135M-Instruct was timed only once, with two workers on two busy cores and a batch of 2. It took 31.7 s new and 27.4 s resumed, against torchrun's 12.7 and 12.4, and so misses the goal of 1.3 times there.
The new run spent 16.8 s before `started`, since two cores cannot run the checks side by side, and its first step includes an evaluation. The resume spent 7.3 s before `started`, 11 s on the restore and 9 s on its first step.

## What else was considered

| option | why not |
|---|---|
| A key with the whole environment, and each file's inode and time | No two hosts would match. |
| Skipping the survey too | It alone shows that this host builds the same layers, whatever the key has missed. |
| Hosts that start together wait for one verdict | On cores of their own they all finish at the same time, and waiting would add the survey. |
| Importing any library in the fork server | One that starts a thread would double the time of the imports. |

Next to try: a restore builds each layer with initial weights that the checkpoint then replaces, and the plain loop waits for the whole survey.
