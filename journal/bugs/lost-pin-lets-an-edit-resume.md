# Without texts/0.json an edited job resumed, and `verify` passed

Severity: wrong answer. Status: fixed.

**How it showed.** A copy of a run lacked that file. An edited job then trained other bits there, with exit 0. The loss of `pins/0/start.json` or `layers.json` went unnoticed too.

**Found by.** An independent tester of the operator's tools.

**Cause.** Any run without these files was taken for one of 0.2, which had none.

**Fix.** run.json counts the files of `texts/`, and a run that began in format 3 has at least one. The other files of `pins/` show that a `start.json` is lost. A resume and `verify` call one function, `check_pins_exist`. A lost `layers.json` fails `verify`, a fork and an export for Hugging Face, until a start records it anew.

**Cost.** One listing at each start. A run whose texts are lost for good goes on as a fork. Deleting all of `pins/` still pins the data anew, as docs/data.md says.

**Test.** `tests/observe/test_verdicts.py::test_a_lost_pin_fails_verify_and_a_resume`, and `tests/observe/test_operator_sequences.py`
