"""`--init-from`: begins a run as a fork of another run's checkpoint. See docs/steering.md.

A fork first makes its own checkpoint out of the parent's. From then on it is an ordinary run that resumes.
With --weights-only it copies the weights instead, and is an ordinary run whose layers are built with them.

start          the steps of a start, and their order. Begin here.
parent         finds the parent's checkpoint, and refuses one that cannot be trusted
recipe         says how the fork's job may differ from the parent's
copying        writes the fork's checkpoint, in a process that has loaded the job
dcp            does the same from a checkpoint of torch.distributed.checkpoint
writing        names the files that either writes
forked_job     gives the job in each process the fork's position and initial weights, from `forked_preflight`
buffers        has the user choose where the job builds a buffer otherwise than it was saved
mixtures       records the run's sources and their weights, so that a fork knows how far each source has got
parts          lets any number of hosts share that work, and take it up after a crash
adopting       puts the fork's settings and schedule into one layer state
saved_record   fits the parent's record of an optimizer to the fork's groups and trainable weights
own_share      takes one layer's share out of a record of the whole model's optimizer
"""
