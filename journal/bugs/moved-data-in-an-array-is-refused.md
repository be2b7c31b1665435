# Unchanged data was refused at another path, if an array held its paths or Arrow its fingerprint

Severity: broken promise. Status: fixed.

**How it showed.** A resume exited 2 after the data had moved, if the data set kept its paths in an array of NumPy. So did one after `touch`, for a Hugging Face data set with `.map` and over 16 record batches.

**Found by.** Independent testers.

**Cause.** Data in memory left out the folders only of paths in lists. And each record batch has its schema, whose notes hold a hash of the source's path and time.

**Fix.** An array of paths, in NumPy or Arrow, counts as a list, and a schema without its notes. A run of revision 5 or less has stored the old hashes, and keeps them.

**Test.** `tests/data/test_example_pins.py::test_an_array_of_paths_may_move_unless_the_run_has_stored_its_bytes`. PyArrow is no dependency of the tests, so that case was run only as the tester's script, with datasets 5.3.

**Cost.** An array of a million paths takes as long to hash as a list of them: about 4 s at each load of the job.
