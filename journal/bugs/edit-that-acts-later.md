# A resume takes an edit that only a later step shows

Severity: wrong answer. Status: fixed.

**How it showed.** After an edit of the job's code, of a file of settings or of some kinds of `--set`, a resume ended with status 0 and the bits of neither job.

**Found by.** An independent audit.

**Cause.** A start only tried the job, on two micro-batches and the latest steps' examples.

**Fix.** The run [pins the job's texts](../edited-resumes.md#pinning-what-the-user-wrote).

An independent tester then found five edits that the first version of those pins let pass. One was of a module that a builder imports by a computed name, and one of a file of settings that a builder reads.
Two were of a package that was installed again under the same `__version__`, or without any. The fifth was of any module beside the job, once `pip install --target .` had been run there.
So each layer's survey now reports what it has loaded, small libraries are pinned by their files, and only the names in a folder's `RECORD` files count as installed.
A second try found five more: two files of settings with one name, in two forms, an installed package that is imported by name, one without `__init__.py`, and a Python file that a builder runs. Those are pinned too.
The tester also found plain resumes refused once a word of the code, such as `run/logs`, had come to name a folder. Whether a word is a path now matters only if the word changes.

**Test.** `tests/preflight/test_texts.py`, `tests/checkpoint/test_edited_resume.py`.
