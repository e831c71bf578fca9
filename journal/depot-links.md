# A depot without its WAN, and with two uplinks
Area: feed

## Finding the depot

With generated files, a restarted truck did not sync from the depot on its LAN within 60 s of a WAN outage (commit 5ff527e). The depot listens on a random port, and only relays know it.

| Option | Verdict |
|---|---|
| A fixed port, and followers in the peer cache | Not built. A truck that a feed server feeds has never dialed the depot. Sending it the addresses of 240 depots costs about 31 KB, again after each move, and it would not know which to dial. |
| mDNS | Not built. It needs a library and a group membership on each interface as that appears, and shows names to the whole network. |
| **One broadcast, answered by unicast** | Chosen. The answer is a port. An HMAC under the cluster ID tells the leaf which of its listed followers has answered, and tells others nothing. |

The address alone is not enough. The search has four attempts in flight, and each hangs for 5 s on the WAN, so a depot that answers goes first and passes the fallback gate.
In network namespaces the truck synced after 3.5 to 4.0 s, in three runs, one of them among 40 other depots. Two of those seconds are the delay before a stale upstream is accepted.

A cluster whose seeds are all on loopback sends no broadcast, and neither does one without depots.

## The second uplink

When the first uplink dropped packets silently, a depot received nothing for 30 s, although the second worked.

| Option | Verdict |
|---|---|
| A setting that lists source addresses | Not built. The routing table already has them, and they change with DHCP. |
| Bind to each device | Not built. It needs no routing rule, but would bypass a VPN and the operator's choice of routes. |
| Race every local address | Not built. A container host has many, and each dial to a node behind NAT hangs. |
| Switch only in an outage, and remember the uplink | Not built. The first connection over the second uplink ends the outage, and the other dials hang again. |
| **Race the address of each other interface with a default route, after 500 ms** | Chosen. It has no state, and costs each dial 500 ms while the first uplink is dead. |

The depot had the next write after 1.4 s, in one run. A single lost SYN also moves a connection, and the second uplink is often cellular. So a connection on it is drained
once two connects over the preferred uplink have succeeded in a row.
