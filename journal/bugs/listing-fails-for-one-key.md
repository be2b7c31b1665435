# One key on S3 can make a whole folder unreadable

Severity: broken promise. Status: open.

**How it showed.** A folder of token shards on S3 was refused with "Cannot list", exit 2, in two cases. The advice in that message fits neither.

- The folder has a marker, as S3's console makes one, and the keys may read only `bucket/web/*`. `bbf2f81a` read these shards.
- One key below the folder is legal but odd: it has two slashes in a row, a `.` as a part, or a control character.

**Found by.** An independent tester, at `d14d9341`.

**Cause.** The client turns each listed key into a path of its own kind. It drops a marker's last slash, so `_marks_a_folder` (checkpoint/store/s3.py) asks whether the object `web` exists, which lies outside the policy. And it gives up the whole listing at a key that is no such path.

**Fix.** The marker is fixed: the listed folder's own key is never asked for. For odd keys none was tried. One would have to read the listing's pages without that conversion, and to refuse only a key that matches the pattern.

**Test.** In `tests/checkpoint/test_s3_as_others_leave_it.py`, `test_keys_for_one_folder_can_list_it_even_if_it_has_a_marker` passes. `test_one_odd_key_does_not_hide_the_others` is expected to fail for each key.
