# Where the time goes

The question for 1,000 real hosts, which one machine cannot answer since its packets are nearly free and its cores equal:
does the simultaneous start hold at twice the size that has run, and where does a step of cluster-1000 go, phase by phase and host by host?
