# `--dir s3:/bucket` and `--dir=~/run` trained into local folders of those names

Severity: lost work. Status: fixed.

**How it showed.** `pathlib` turns `s3://` into `s3:/`, and no shell expands `~` after an equals sign. In a pod, such a folder dies with its host.

**Found by.** An independent audit.

**Cause.** Any text without `://` was a path.

**Fix.** Every path on the command line has one parser. It expands `~`, and refuses a first part that looks like a URL or a variable, and white space at either end. A URL is refused and not mended, since a run may already be in the local folder.

**Test.** `tests/cli/test_typed_values.py`.
