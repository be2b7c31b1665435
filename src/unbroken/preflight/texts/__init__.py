"""Pins what the user has written: the job's own code, its arguments, and its files of settings.

Trying a job cannot show that an edit is harmless, since the edit may act only at a later step. So a run compares texts.

mutations   tells whether a metric may change the loss
bare_loss   compiles the loss without its metrics
changes     `Text`, and which changes of a job's texts a run accepts
collect     finds the texts of a job
formatting  takes the formatting out of a file of settings
futures     finds the code that only sets the schedule, a mixture's weights or the evaluation
libraries   pins the libraries that the job imports
own_code    finds the job's own modules, also those that it imports only later
pass_inputs finds the variables, files and constant tensors that the passes use
slicing     finds the code that cannot change a step
variables   finds and hashes the variables of the environment that the job reads

checkpoint/records/texts.py stores them. journal/edited-resumes.md has the reasons for this design.
"""
