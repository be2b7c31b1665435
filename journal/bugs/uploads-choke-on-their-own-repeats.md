# Uploads over a thin link were repeated while they got on

Severity: broken promise. Status: fixed.

**How it showed.** At 3 Mbit/s, a checkpoint took up to 2.4 times as long as the link needs. A restore of 160 MiB still took 1.6 times as long.

**Found by.** A search for the mistake of [the restores](restore-chokes-on-its-own-repeats.md) elsewhere, at `4148adbd`.

**Cause.** Uploads were repeated by their age. The one repeat of a read that got on ran until that read ended.

**Fix.** The kernel shows an upload's progress, and a read's repeat is cancelled unless it is twice as fast. See [thin-links-to-the-store.md](../thin-links-to-the-store.md).

**Cost.** One more thread during each upload of over 256 KiB. An upload that trickles by itself waits for the client's timeout.

**Test.** `tests/checkpoint/test_thin_links.py`.
