# After the loss of half of the hosts, a host evicted healthy workers

Severity: broken promise. Status: open.

**How it showed.** Three of six hosts died, the coordinator's among them, just as the other three thawed. Two workers were then evicted as silent while they trained. They were back after 0.55 s.

**Found by.** An independent audit, with seed 6112 on a directory.

**Likely cause.** The new coordinator inherited three dead watchers, so nobody called the roll. A host that was no watcher judged by the notices, with a table whose times were not being refreshed.

**Left to try.** While a coordinator is in touch, let only watchers evict in `Watcher._evict_by_notices`. There is no test yet.
