// Package feed distributes committed batches from the voters to followers,
// leaves and relays, along a tree that forms and repairs itself.
//
// A Server is the upstream side, on voters and followers. A Subscriber is the
// child side, and CatchUp is the child side for a voter that has fallen behind.
//
// Where the member list marks feed servers, every other follower and every leaf attaches to one of them, and uses
// voters and other followers only while none can feed it; see feed_servers.go and fallbackGate.
//
// The tree carries snapshots, ReadIndex requests, freshness and normally the entries.
// A follower also has streams to a few neighbors, and pulls the entries from one of them
// while its upstream lacks them or has less spare bandwidth; see sourceSelector.
// A busy leaf has one such stream, to a second voter or feed server; see busyWindow.
//
// Promises:
//   - A child makes visible only changes that it has synced, in order and without a
//     hole. Its position never decreases, whichever upstream or neighbor it uses.
//   - After a start, a Subscriber is not readable until it is at least as new as
//     anything that it has shown before.
//   - A Server sends a child or a neighbor only what its own member list grants that node.
//   - A slow child delays no other child and no write.
//   - The tree has no cycle. A follower accepts another follower only after a
//     ReadIndex has travelled from it to a voter and back, and a follower that is
//     joining another forwards no ReadIndex. In any cycle, the request on behalf
//     of the last node to start joining would have had to pass that same node.
//     Pulls need no such check, because committed entries are immutable.
package feed
