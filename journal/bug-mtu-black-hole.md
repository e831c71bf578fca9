# A node behind an MTU black hole never connected
Area: transport

**Found by** an independent model tester, on a path that dropped packets above 1,324 bytes and sent no ICMP error.

**Cause.** TCP connected, and the first large packet of the TLS handshake was retransmitted at the same size until the dial ended. Linux probes for
a smaller size only if `net.ipv4.tcp_mtu_probing` is set, and no socket option enables that.

**Fix.** If a handshake has run for a second and the kernel reports missing packets, later connections to that IP address announce a maximum segment size of
1,200 bytes, which limits both directions. A paused peer does not cause that, because its kernel acknowledges everything. A leaf now catches up in a few seconds, with drops in
either direction or both.

A later tester began the drops after a relayed node had connected. Its control connection survived, and its end of each circuit was not watched, so it stayed unreachable.
That end is now watched too.

Another tester used hosts with jumbo frames and a path of 8,500 bytes. The handshake fitted, and the first large value stopped the feed for good.
Every connection outside loopback now announces at most 1,460 bytes, so its handshake already sends the largest packet that it will use.

**Limit.** It works on Linux, and for paths that carry 1,280 bytes.

**Cost.** Heavy loss during a handshake has the same effect, and the process keeps the smaller segments for that address until it restarts.
A network with jumbo frames carries up to six times as many packets for large transfers; the effect on throughput was not measured.

**Tests.** `TestRemoteConnectionUsesNoJumboFrames`, `TestDialPassesAnMTUBlackHole`, `TestCircuitTargetPassesAnMTUBlackHoleThatBeginsLater` and `TestSilentPeerIsNotTakenForAnMTUBlackHole`.
