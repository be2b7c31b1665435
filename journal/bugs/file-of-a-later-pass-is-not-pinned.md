# A file that only later passes read is not pinned

Severity: wrong answer. Status: fixed.

**How it showed.** A resume was accepted after an edit of a file that a layer reads only from step 2 on. An edit of an example on a server entered the next epoch.

**Found by.** Reading what the fix for unpinned variables and files leaves out.

**Cause.** The files of a pass were found only in the trials at the start. Data from a server has no file.

**Fix.** For all but the cases below.

- A layer that calls `current_step()` is also tried at the last step, half of that, and so on, and at each power of two.
- A file that any pass opens is pinned with that step's vote, and compared at each later use and start (`data/pass_files.py`). An edit before the first use does no harm: the run equals the reference on the new file.
- If the loads read from a server, another process or a cache, each example is loaded once more with a fixed seed, and that hash is pinned (`data/example_pins.py`). Two ordinary loads cannot be compared, since their draws differ.

Data from a server is now [refused unless it is declared](../unpinned.md). A short text that is edited during the run is [a limit](layer-reads-the-clock.md).

**What remained before that.**

- A text of up to 16 KiB that is written while a host runs is taken for a signal, and is no longer compared. Pinning those too was tried, and stopped a sound job at step 6, when a file turned on a layer's printing.
  The run cannot tell the two kinds apart, since the old contents are gone when it sees the change.
- Of more than a million examples on a server, a fixed sample of a million is pinned, since the coordinator holds 250 bytes for each pin.
- A pass's file counts by its size and first 256 MiB. After the trials, it counts only if Python opens it, which safetensors does not, and only at the same path or beside the data.
  Files under `.cache`, `.local` or an installed package are left out, since libraries keep their fonts and settings there. So is a file that was made during the run.
- An example that asks for `current_step()` has no pin. An object in an example counts only by its type, and of a random choice among captions only one counts.

**What was tried.** The first version (9e05289a) loaded each example as of step 1, collated it alone, and pinned files that were made during the run. An independent tester broke three sound jobs with it:
one had deleted the data of its warm-up, one searched its batch for a second example, and one copied a file that it had written with `torch.save`.
The second load also came before the real one, and a test's edit fell between the two. It now follows the step's passes, so only an edit within the step of an example's first use is missed.
That test also had a spot check blame a worker for the edit. A checker now compares the pins of its examples first.

**Cost.** Each start makes up to 2 log2(steps) more forward passes for each kind of layer that calls `current_step()`. Loads from a server or a cache are doubled.

**Test.** `tests/data/test_late_reads.py`. Its `test_a_short_text_that_is_edited_during_the_run_stops_it` shows the limit, and is expected to fail.
