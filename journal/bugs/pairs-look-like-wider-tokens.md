# Sound uint16 shards are refused if every other id is below 8

Severity: broken promise. Status: fixed.

**How it showed.** A file of states and actions in turn was said to have tokens of 4 bytes. Writing it as uint32 avoids that.

**Found by.** An independent tester of the fixes.

**Cause.** Such a file has the same bytes as one of uint32 tokens from a large vocabulary. The check that refuses those is new, and prevents training on halves of tokens, which is worse.

**Fix.** The refusal names `trust_dtype=True`, since only the user can know. We had tried to demand that most upper halves are equal, as in a text. That let through a uint32 file with evenly spread ids.

**Test.** `tests/data/test_token_widths.py::test_states_and_actions_in_turn_are_accepted_on_the_job_s_word`.
