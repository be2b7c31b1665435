"""How a host keeps in touch with the run's coordinator.

coordinator_client   finds the coordinator, and starts a candidate if there is none; see also `election_backoff`
fruitless_terms      when to outwait a silent coordinator instead, since failovers keep a step from ending
connections, routes  the sockets towards the coordinator, and the choice between a direct and a relayed route
relay                in a large run, a process that batches other hosts' messages to the coordinator
siblings             how those hosts replace a relay that is lost
watcher, roll_calls  the failure detector that goes on evicting without a coordinator, and its sockets
notices              what that detector learns from etcd when most hosts do not answer
event_feed           passes the run's events to the display, and fills gaps from the store
"""
