# After --from-save, a JSON reader that has only doubles rounds a layout's generation

Severity: broken promise. Status: not a bug.

**How it showed.** From timeline 1 on, `generation` exceeds 2^53. JavaScript and older versions of jq round it, and so may show two layouts with one number.

**Cause.** The timeline is the generation's highest digit, and lies above the million terms that earlier runs may use.

**Fix.** None. The number that is written is exact, docs/commands.md says how to read it, and a `layout` event comes only when something has changed. A smaller number for display would no longer
match the generations in the evidence and in the names of the store's files, which readers join on.

**Test.** None.

**Cost.** None.
