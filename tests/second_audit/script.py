"""What happens to whom, and when. Every machine has the script, and does its own part by its own clock."""

from dataclasses import dataclass

DEADLINE, STAGES, PORTS = 5, 4, range(9000, 9016)
TORCH_FROM, STOP_AT = 570, 680  # Hosts that start after the first use Gloo. At the second, all are told to stop.
ALONE_UNTIL = 300  # Until then, the machines that run alone lose power again and again.


@dataclass(frozen=True)
class Act:
    at: float
    what: str
    who: str  # Numbers of hosts, or the names that Machine.among knows.
    seconds: float = 0
    peers: str = "everyone"


SCRIPT = [
    Act(32, "sniff", "0 1", 4),
    Act(33, "browse", "2"),
    Act(42, "kill", "3", 7),
    Act(51, "kill worker", "5"),
    Act(58, "freeze", "7", 9),
    Act(70, "cut", "9", 9),
    Act(82, "cut in", "11", 9),
    Act(94, "cut out", "13", 9),
    Act(106, "cut out", "15", 9, peers="16 17 18 19 20 21"),
    Act(120, "flip weight", "2"),
    Act(125, "flip moment", "4"),
    Act(130, "flip weight", "6 19 leader"),
    Act(137, "kill", "leader", 7),
    Act(150, "freeze", "leader", 9),
    Act(164, "cut", "leader", 9),
    Act(178, "cut in", "leader", 9),
    Act(192, "cut out", "leader", 9, peers="hosts"),
    Act(206, "cut", "half etcd0", 18, peers="others"),
    Act(234, "clock ahead", "1 8 etcd1", 16),
    Act(234, "clock back", "leader", 16),
    Act(238, "freeze", "10", 8),
    Act(254, "fill disk", "12 14 leader", 18),
    Act(257, "kill worker", "12"),
    Act(274, "fill store", "store", 20),
    Act(280, "kill", "16", 7),
    Act(300, "kill and wipe", "etcd", 9),
    Act(302, "freeze", "17", 8),
    Act(322, "kill and wipe", "leader", 7),
    Act(332, "intrude", "stranger"),
    Act(336, "junk", "stranger", 12),
    Act(352, "forge", "stranger", 6),
    Act(370, "kill", "holders", 7),
    Act(388, "slow store", "store", 25),  # This and the next are only noted: the network's owner does them.
    Act(398, "kill", "18", 7),
    Act(418, "lossy network", "store", 25),
    Act(428, "freeze", "20", 9),
    Act(452, "kill", "relay", 7),  # Without --fan-in, every fifth host stands in for a relay.
    Act(463, "freeze", "relay", 8),
    Act(475, "cut in", "relay", 8),
    Act(487, "cut out", "relay", 8, peers="hosts"),
    Act(499, "freeze", "relays", 8),
    Act(512, "kill", "leader relay", 7),
    Act(526, "cut", "leader relay", 8),
    # 542: six hosts lose power. 575: all hosts and all of etcd do. Every second host comes back with an empty disk.
    Act(553, "kill", "most", 7),
    Act(610, "kill", "3", 7),
    Act(621, "freeze", "7", 9),
    Act(633, "cut in", "11", 9),
    Act(646, "flip weight", "2"),
    Act(652, "kill", "leader", 7),
    Act(666, "term", "5", 6),
    Act(STOP_AT, "term", "hosts", 12),
    Act(720, "flip update", "crowded"),
    Act(728, "hang", "crowded", 10),
    Act(742, "block", "14 leader", 30, peers="store"),
    Act(746, "throttle", "17", 20),
    Act(776, "cut", "leader etcd-leader", 9),
    Act(792, "term", "leader", 6),
    Act(804, "term", "spare", 20),  # Eight hosts stay, so that there is a pool of two.
    Act(816, "flip update", "paired"),
]
