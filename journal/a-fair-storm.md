# Our lead in a storm was partly our harness's

**Problem.** In the storms that we had published, up to a third of torchft's live workers did not train, and we were 1.65 to 3.75 times as fast. We had blamed llama-12's long step, and planned a longer timeout.
**Result.** Two other settings were the cause, and both were ours. With them corrected, torchft is much faster in a storm, and [we miss the target of 2.0](../benchmarks/README.md#on-one-machine).

## What left the workers out

We listed each of torchft's steps with the number of workers in it.

- **The quorum waited exactly as long as an all-reduce.** After a crash, the dead worker's neighbours see a closed connection at once, and the others wait for the timeout of 5 s.
  The quorum also waited 5 s, so it often went on with 6 of 11. The other five then had to copy the state. It now waits three timeouts. A silent host is still dropped after 1 s.
- **One group was a quorum.** After a restart of the lighthouse, one worker took a whole step alone, in 15 to 33 s. It now takes half of the groups.

These pairs ran side by side through the first five faults of seed 3. Each is one run on a busy machine, so only large differences mean anything. All still had a quorum of one.

| setting | timeout; the quorum's wait | tokens/s | workers that trained, of 11.3 |
|---|---|---|---|
| local-12 | 5; 5, as published | 5,741 | 7.0 |
| | **5; 15** | **9,121** | **10.9** |
| llama-12 | **5; 15** | **350** | **11.2** |
| | 10; 25 | 222 | 6.0 |
| llama-12, another pair | 10; 10 | 381 | 7.6 |
| | 20; 20 | 142, with one step of 93 s | |

The second and third pairs ran at different times, and do not compare. Except in the third, a connection is given up after one timeout, in place of 60 s. That was not timed by itself.
**A longer timeout was a wrong guess:** torchft pays the whole timeout for every fault. By that rule a timeout below 5 s might suit it on local-12, but the setting fixes the deadline for all trainers.

## Runs side by side

Two calm runs of torchft at once had collided. We suspect the ports, which the harness picks seconds before the workers bind them, but did not prove it.
`no-faults --beside` needs no such pair: Unbroken runs beside each other contender, the cores are swapped in each round, and the cores of the run that ends first are kept busy.

A storm's length is given to Unbroken in steps. We derived them from a calm run on llama-12, the machine then got 1.5 times as fast, and Unbroken's runs ended before torchft's. Give it steps for the fastest machine.

## What we looked for in our own step, and did not change

**The account of local-12** at `d14d9341`, as shares of a worker's step on a slow machine: passes 84%, the bubble 7%, the wait for the decision 2%, the all-reduce 2%, the update 2%, and the integer sums 1.5%.
In a sampling profile of the first stage's worker on a busy machine, 77% of the time is in the job's layers, its loss and autograd. The largest of the rest are loading at 3.4%, adding gradients at 3.0%, sending samples at 2.3%, sending activations at 2.0% and hashing the state at 1.6%.
We saw nothing in those that could go without checking less, and would gain over 1%.

**A fault on local-12** costs little beyond its host. In two storms of 70 steps, a step took 1.8 s with 12 workers, and typically 1.9 to 2.2 s with 11 or 10, where the lost cores alone would give 2.0 and 2.2. So only a faster calm step can widen the lead.

**The planner's slower cuts on local-12** did not recur in 8 starts. With a noise of 35% on the first and last layer's times, 52 of 60 replayed profiles gave the usual V, four gave it without split passes, and four a V of three chunks that is predicted to be 1% faster. None gave the old bad cuts.

**llama-12's first layout** was corrected after two steps in one start of six, on a busy machine. We had blamed the head's [rows of zeros](zeros-in-gradients.md), which the blocks lack in the preflight.
In a plain loop that lowers the head's ratio to a block from about 3.9 to between 3.1 and 3.7, and four preflights gave 2.9 to 3.5. The cut moves at 2.7. So giving the blocks those rows would widen the margin by about a tenth, and noise would still cross it.
It would also make each block's probe wait for the head's, so we did not build it.
