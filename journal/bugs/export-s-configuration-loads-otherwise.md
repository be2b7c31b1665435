# An export's configuration did not load as the run's

Severity: wrong answer. Status: fixed.

**How it showed.** `sliding_window=8` was trained, and loaded as None: 0.24 against 6.29. An export that kept its source's `transformers_weights` did not load at all.

**Found by.** An independent tester of jobs and exports.

**Cause.** transformers derives some settings from others as it loads, and nothing checked the round trip.

**Fix.** The export reads its configuration back, and is refused if a value has changed. It drops `transformers_weights`. Setting `use_sliding_window` for the user would mend one case, by a guess at what else that changes.

**Cost.** The user corrects such a configuration by hand.

**Test.** `tests/integrations/test_exports.py::test_a_setting_that_loading_would_undo_is_not_exported_in_silence` and `tests/integrations/test_exports.py::test_an_export_keeps_the_order_of_patterns_and_names_that_load`
