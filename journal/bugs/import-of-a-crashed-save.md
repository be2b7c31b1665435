# An import takes a folder whose save crashed between two ranks

Severity: wrong answer. Status: open.

**How it showed.** A plain loop saves over its own distributed checkpoint, and dies when only some ranks have written. `--init-from` takes the mix of two steps, as `dcp.load` does.

**Found by.** Reading, by a model.

**Cause.** The folder has no checksum. [The import](import-mixes-two-saves.md) notices a change while it reads, and an optimizer whose counts differ, and nothing else.

**Fix.** None yet. To try: refuse a data file that is newer than `.metadata`, with a flag for a copied folder.

**Test.** None yet. Nobody has made such a folder.
