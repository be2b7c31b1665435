# The redesigned trainer on real hosts

The ledger, the pins, the watchers and the witnesses had run only as processes on one machine. There a packet is nearly free, all cores are equally fast, and the store is a local folder.
So these questions need separate hosts. Each was written down before its cluster was started.

| hosts | question |
|---|---|
| 66 | What do those mechanisms cost where each packet takes a millisecond of the only core? Where does a step's time go, on cluster-64 and short-64? Is any healthy worker evicted? |
