// Package feed distributes committed batches from the voters to followers,
// leaves and relays, along a tree that forms and repairs itself.
//
// A Server is the upstream side, on voters and followers. A Subscriber is the
// child side, and CatchUp is the child side for a voter that has fallen behind.
//
// Promises:
//   - A child makes visible only changes that it has synced, in order and without a
//     hole. Its position never decreases, whichever upstream it uses.
//   - After a start, a Subscriber is not readable until it is at least as new as
//     anything that it has shown before.
//   - An upstream sends a child only what its own member list grants that child.
//   - A slow child delays no other child and no write.
//   - The tree has no cycle. A follower accepts another follower only after a
//     ReadIndex has travelled from it to a voter and back, and a follower that is
//     joining another forwards no ReadIndex. In any cycle, the request on behalf
//     of the last node to start joining would have had to pass that same node.
package feed
