# With sites and racks, the whole model sat on one worker beside spares

Severity: broken promise. Status: fixed.

**How it showed.** In the simulation of pools with sites, one worker at times held every layer while four hosts waited. Among 1,500 random pools with slow links between sites, one plan chose a lone worker over three replicas that were also faster.

**Found by.** Our own simulation, as a lead, and then a search of random pools. We did not keep the first seed, so it may have had another cause: a lone worker is also right if the others are too small, or over a quarter slower.

**Cause.** A plan that leaves a site out was dropped if it had a group in one rack, where the plan for all hosts had none. A site with one worker has no second rack to miss, so its plan stayed, and won.

**Fix.** If the winner lacks replicas, every plan that has them competes again (`Planner._fastest_safe`). It costs nothing.

**Test.** `tests/plan/test_sites.py::test_a_lone_worker_does_not_win_because_the_other_site_s_replicas_would_share_a_rack`.
