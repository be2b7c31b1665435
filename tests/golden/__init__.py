"""The bits and the checkpoint format of commit 31758e7, which later commits must keep."""
