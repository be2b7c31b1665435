"""An audit from outside, written from the documents alone. promises.md says what it holds, and how to run it."""
