# The shape of the all-reduce

## The problem

On one-core hosts the all-reduce is bound by processors: a message costs 1 ms and a MB 15 ms, hosts differ by a factor of 2,
and each hop waits for its slowest member. Would other rows, other slices or an earlier start end it sooner?

## The model

`python benchmarks/all_reduce_model.py` plays the real hops of `plan/butterfly.py` on 40 random pools. Speeds span a factor of 2, and stray by 12% from
what the quotas assume. **These are a model's figures, not measurements:** ms from the end of the last member's passes to the end of the all-reduce.
"Messages" are those that a member sends. The first two timed columns have the existing rows (one up to 12 members, four up to 48, then eight, then twelve).

| members, parameters | messages | unpacked | packed | 1 row | 2 rows | 3 rows | 4 rows | 6 rows | 8 rows | weighted | and ordered | weighted, 1 row |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 8, 1.3 M | 14 | 282 | 185 | 185 | 187 | 220 | 195 |  |  | 170 | 171 | 170 |
| 8, 0.8 M | 14 | 172 | 118 | 118 | 118 | 135 | 125 |  |  | 110 | 110 | 110 |
| 16, 2.7 M | 12 | 649 | 416 | 434 | 418 | 429 | 416 | 492 | 436 | 401 | 367 | 382 |
| 21, 3.5 M | 14 | 889 | 567 | 580 | 561 | 558 | 567 | 613 | 662 | 545 | 494 | 525 |
| 32, 0.8 M | 20 | 218 | 154 | 205 | 167 | 154 | 154 | 151 | 157 | 150 | 142 | 194 |
| 64, 0.8 M | 28 | 241 | 173 | 304 | 218 | 193 | 181 | 177 | 173 | 171 | 156 | 290 |
| 125, 0.8 M | 39 | 264 | 192 | 505 | 311 | 253 | 227 | 202 | 195 | 189 | 173 | 483 |

## What we chose

- **Packing** takes off 27 to 36% ([packing.md](packing.md)), more than everything else together.
- **The rows stay.** They are within 2% of the best at every size, also for 21, where one member takes no slice. The second hop's sums are
  3 bits wider, but it carries only a fifth of the cells.
- **Slower members get smaller slices** (`slice_weights`), for 1 to 8%. All members know the quotas, so it needs no message, and
  nobody's peers change. Half of a member's traffic is for its own slice, so the slice moves twice as far as the speed. Factors of 1 and 3
  did about as well on average, each worse at some size. On hosts that are bound by their links, and differ in speed, it would cost something,
  so no member's weight exceeds twice the average.
- **A bucket of up to 4 M cells is one segment.** Segments run one after the other, and short-64's 2.7 M cells took two: 24 messages and 8 hops, now 12 and 4.
  Larger buckets are cut into equal segments of 2 to 3 M.

## What we left

- **Seating a pool by speed** ("and ordered") would take off 5 to 9% more in pools above 12. A column's members share the first hop's slice, so its
  size suits them only if they are alike. But a worker's place also sets its neighbours in the pipeline. Sorting only within rows, whenever
  quotas change, gave half of that, and costs new connections each time.
- **One row for 16 to 21** lets every slice follow its member, for 4 to 5%. The model leaves out the pings to 9 or more further peers, which cost about as much.
- **Sending each layer's sums as soon as they are complete.** The last member's core is the bottleneck, and the bytes cost it the same
  before its last pass ends as after. They would only delay that pass, and multiply the messages by the layers. It would pay with spare cores.
- **Taking slices in the order of arrival.** The others' slices are already received and decrypted while a member waits for the last. Only unpacking
  them is left, at about 0.4 ms each.

`traffic` in `plan/butterfly.py` gives the bytes, messages and hops of one all-reduce, and a test checks it against the hops.

## Wrong guess

We expected the slices' sizes to gain a third, since a slow host could shed half of its traffic. But quotas of 6 ± 2 micro-batches say little
about a host's speed in this step, and a column averages four hosts.
