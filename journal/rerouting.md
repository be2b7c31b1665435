# Rerouting micro-batches within a step

A worker that falls behind now passes micro-batches that it has not begun to a replica of an adjacent rank (`plan/offload.py`).

## The question for real hosts

A model that replays real hosts' pass times gives rerouting 3 to 4%. Its messages have a fixed price, and its hosts do not disturb each other.
Do 128 real hosts with eight stages agree, and does a worker with one model chunk still gain by preferring forward passes?
