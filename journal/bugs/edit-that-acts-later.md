# A resume takes an edit that only a later step shows

Severity: wrong answer. Status: fixed.

**How it showed.** After an edit of the job's code, of a file of settings or of some kinds of `--set`, a resume ended with status 0 and the bits of neither job.

**Found by.** An independent audit.

**Cause.** A start only tried the job, on two micro-batches and the latest steps' examples.

**Fix.** The run [pins the job's texts](../edited-resumes.md#pinning-what-the-user-wrote).

**Test.** `tests/preflight/test_texts.py`, `tests/checkpoint/test_edited_resume.py`.
