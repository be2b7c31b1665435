# The shape of the all-reduce: rows, slices and segments

On one-core hosts the all-reduce is limited by processor time, and every hop waits for its slowest member. We used a model to compare ways of ending it sooner:
other numbers of rows in the butterfly, smaller slices for slower members, ordering members by speed, an earlier start, and lossless packing. Packing saves 27 to 36%, more than
everything else together, and smaller slices for slower members save 1 to 8%. We adopted those two, and kept the existing rows, which are within 2% of the best.

## The problem

The all-reduce is a butterfly. The members of a data-parallel group are arranged in rows and columns. Each member sums one slice of the gradient within its row, then a
part of that slice within its column, and the totals travel back the same way. Each of those rounds of messages is a hop.
On one-core hosts a message costs 1 ms and a MB 15 ms, and hosts differ in speed by a factor of 2.

## The model

`benchmarks/all_reduce_model.py` (at commit fae5830) simulates the real hops of `plan/butterfly.py` on 40 random groups. Speeds vary by a factor of 2, and differ by 12% from
what the quotas (each member's number of micro-batches) assume. **These are a model's figures, not measurements:** ms from the end of the last member's passes to the end of the all-reduce.
"Messages" are those that one member sends. The first two timed columns use the existing number of rows: one up to 12 members, four up to 48, then eight, then twelve.
"Weighted" gives slower members smaller slices, and "and ordered" also arranges the members by speed.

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

- **Packing** saves 27 to 36% ([packing.md](packing.md)), more than everything else together.
- **The number of rows stays.** It is within 2% of the best at every size, also for 21 members, where one member takes no slice. The second hop's sums are
  3 bits wider, but that hop carries only a fifth of the accumulator elements.
- **Slower members get smaller slices** (`slice_weights`), which saves 1 to 8%. All members know the quotas, so this needs no message, and
  nobody's peers change. Half of a member's traffic is for its own slice, so the slice's size changes twice as much as the member's speed. Factors of 1 and 3
  did about as well on average, but each was worse at some size. Unequal slices would cost time on hosts that differ in speed but are limited by their network links,
  so no member's weight exceeds twice the average.
- **A gradient bucket of up to 4 M elements is reduced as one segment.** Segments run one after the other. short-64's 2.7 M elements took two segments, with 24 messages and 8 hops, and now take 12 messages and 4 hops.
  Larger buckets are cut into equal segments of 2 to 3 M.

## What we did not adopt

- **Ordering a group's members by speed** ("and ordered") would save 5 to 9% more in groups above 12. A column's members share the first hop's slice, so its
  size suits them only if their speeds are alike. But a worker's position also sets its neighbours in the pipeline. Sorting only within rows, whenever
  quotas change, gave half of that gain, and costs new connections each time.
- **One row for 16 to 21 members** lets every slice follow its member's speed, which saves 4 to 5%. But the model leaves out the pings to 9 or more further peers, which cost about as much.
  Groups of up to 20 have since [gone to one row](packets.md).
- **Sending each layer's sums as soon as they are complete.** The last member's core is the bottleneck, and sending costs that core the same
  before its last pass ends as after. Sending early would only delay that pass, and multiply the number of messages by the number of layers. It would pay with spare cores.
- **Processing slices in the order of arrival.** The other slices are already received and decrypted while a member waits for the last one. Only unpacking
  them is left, at about 0.4 ms each.

`traffic` in `plan/butterfly.py` gives the bytes, messages and hops of one all-reduce, and a test checks it against the hops.

## Wrong guess

We expected unequal slices to save a third, since a slow host could shed half of its traffic. But quotas of 6 ± 2 micro-batches say little
about a host's speed in the current step, and a column averages over four hosts.
