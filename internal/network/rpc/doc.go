// Package rpc sends requests to a cluster over the keyed transport. It promises:
//
//   - Requests are pipelined and batched, with no goroutine or timer per request,
//     and are bounded in bytes. Concurrent requests have no order, unless they share an Order.
//   - The writes in flight are limited by their delay. While the backlog behind them keeps growing, a write with
//     a deadline fails with CodeOverloaded before it is sent. See write_window.go and overload.go.
//   - Writes follow the leader. Every attempt carries the same request ID, which
//     comes from a session unless the caller set one.
//   - A write that has ended with CodeUnknownOutcome applies
//     before every write that starts later, or never. See protocol.Fence.
//   - If the path to the leader fails, they reach it through another voter. See tunnel.go.
//   - Every error has a *protocol.Error in its chain. Its code is
//     CodeUnknownOutcome if any attempt of a write may have applied.
//   - A request that no node can serve fails after Config.RetryTimeout, and by
//     default within a second on the minority side of a partition.
//   - A local read reflects every earlier result and watch event, unless it has AllowsOlder.
//     With a configured leaf, local reads and watches stay on it.
//
// Each connected node pushes its view of the leader, so a new leader is used as
// soon as one voter knows it, even if the old one is silent.
//
// # Connecting
//
// A new client dials the first two seeds, and the leader as soon as one names it. It dials the other seeds at random
// times within 500 ms, or at once after a failed dial or if a write has waited 10 ms for those two. Until it reaches
// the leader, the first voter that has answered passes its writes on. A client takes no leader from a node that lacks a
// voter change that the client has seen.
//
// A leaf's clients, and the leaf itself for its etcd callers, stop their pings to the voters 20 s after their last
// request, and close those connections after 4 minutes. A metered client stops them at once, and dials only the last
// leader while that answers. A request then finds a dead connection itself, in about a second. Leases are as safe as
// before, because a holder counts from the sending of its last confirmed renewal. With relay_only or a SOCKS5
// dial_proxy, a client reaches its own leaf through a relay, which costs 19 MB an hour.
//
// # Paths to the leader
//
// The client keeps a connection to every voter. If the leader owes a reply, sends nothing for a round trip and 50 ms,
// and then does not answer a ping, the client asks each voter for a tunnel to the leader. It resends its writes through
// the fastest tunnel that answers. A leader that is only slow answers the ping, so it gets no write twice. The client
// returns to the direct path once that has worked for 2 s.
//
// A tunnel carries the same stream as the direct path, so request IDs, write order, grants, shares and the recorded
// writer do not change. A node that forwards etcd writes uses tunnels in the same way.
//
// One lost packet stalls a TCP connection for a round trip. While the kernel reports a loss on the connection to the
// leader more often than every 2 s, the client also uses tunnels through the other voters of the leader's site.
//
// LossDuplicate and LossSpread stop while the client limits its writes for an overload, or while all replies are late,
// as behind a full link. Writes with InOrder always take one path. After a timeout, the remedies also pause until the
// earlier writes with one path have their results, because a later write that overtook them would make the leader
// refuse them. Only Linux reports loss, and not beyond a relay or a proxy.
//
// # Choosing a voter
//
// The client measures its round trip to each voter. Without node, reads and watches go to the nearest one, or to the
// leader if that is as near. The same voter confirms writes, so a write or a linearizable read takes one round trip
// between sites. The client skips a voter that has no leader, has refused a read, or keeps confirming writes later than
// the leader. A voter tells its clients when it is 125 ms behind the quorum. They then move their reads and watches,
// also if node names that voter.
//
// A local read waits up to 250 ms for a node that lacks the client's earlier results, and then goes to another voter.
// Later reads skip that node until it has caught up. A client sends its reads to the voter of its site whose commit
// reports are late least often. While that one is late too, a linearizable read of one key also goes to another.
package rpc
