# An emergency checkpoint of thousands of small layers runs out of time on S3

Severity: lost work. Status: fixed.

**How it showed.** By arithmetic: 3,000 layers, 16 uploads at a time and 0.5 s a request make 94 s, of a stop's 60.

**Found by.** Its author, by reading the code.

**Cause.** Each layer state took a file, so that workers with different layers need not agree on anything.

**Fix.** A worker that holds all 32 small layers of a block, counted from layer 0, writes one file for them. Such a file replaces any with a single one of its layers, so no tensor is listed twice.
Packing whatever a worker holds would give overlapping files. More uploads at a time would defeat the limit on requests that hang.

**Test.** `tests/simulation/test_emergency.py::test_small_layers_share_files_since_each_file_costs_a_request`, `tests/checkpoint/test_emergency.py::test_a_file_with_several_layers_replaces_the_files_of_each`.

**Cost.** Up to 31 layers at each end of a stage still take a file each.
