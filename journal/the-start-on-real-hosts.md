# The start on real hosts

The question for about 40 real hosts, which one machine cannot answer since its memory is warm and its packets nearly free:
does today's code run on separate hosts at all, where do the 30 s from the command to step 1 go, and why do step 1's forward passes take twice as long?

The question for 100 hosts, whose store has as few cores for each host as that of 400: what does each change gain by itself, and does a first layout without the last tenth cost more in the next steps than it gains?

The question for 100 more: what do fewer requests gain, and do [the relays' stand-ins](stand-ins.md) survive the three hard faults on real hosts, before 500 or 1,000 are spent on them?
