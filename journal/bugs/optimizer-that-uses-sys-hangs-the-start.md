# A job whose `optimizer` led to `sys.modules` never started

Severity: crash or hang. Status: fixed.

**How it showed.** A job of two tiny layers had an optimizer class of its own, and printed `psutil.virtual_memory()` as it made one. It had no step after two minutes.

**Found by.** An independent tester of the core.

**Cause.** The search for the objects that outlive a call of `optimizer` followed the attributes of `os` and `sys`, and so walked the whole process, again for each new name.

**Fix.** That search stops at the standard library's modules. The search for what an update uses is unchanged.

**Cost.** None. A call that leads deep into another library, such as a transformers configuration's `to_dict`, still takes about 2 s for each search.

**Test.** `tests/numerics/test_outliving.py`
