// Package kv evaluates requests. Reads run against one log index of the store.
// Writes run on the leader, against the applied state plus an overlay of its own
// unapplied batches, and produce the effects that the log carries.
//
// Leases and request IDs are ordinary keys in the store's system space, so they
// replicate, snapshot and recover like any other key.
//
// # Sessions and request IDs
//
//   - The Go client numbers its writes within a session. The cluster keeps each outcome until the client has seen it,
//     and refuses a session that it no longer knows, so no retry is late enough to apply twice. A session ends after 10
//     idle minutes.
//   - The first write opens the session, with a random ID and the client's time. The cluster remembers that ID for 3
//     minutes, and then refuses every time up to that one, so a delayed duplicate cannot reopen it. A client whose
//     clock is a minute off opens its session with a write of its own.
//   - A named ID is a position in a producer's sequence, a UUIDv7 or any other string. The first two are ordered, so a
//     dropped outcome leaves a bound that refuses its ID. A string is kept for its whole window.
//   - Each member has a count of its sessions, leases, producers and IDs, which the leader checks against its share.
//   - Deadlines use the cluster clock: each leader continues from the last logged time at the rate of its monotonic
//     clock. It never runs faster than real time, so a lease never ends early, whatever the wall clocks do. It stands
//     still while there is no leader, so each leader change extends a lease by the leaderless time plus at most 250 ms.
//   - A logged deadline has 250 ms of slack. The leader answers a renewal that the committed deadline covers after a
//     read round, with no entry.
//   - A lease expires only after the leader has evaluated every write that reached it before the deadline, so a backlog
//     cannot overtake a renewal.
//
// A sequence number is too old only once the producer has dropped the outcome of that number or of a higher one.
//
// The age of a UUIDv7 counts from its own time. An ID of any age applies on its first use, unless the cluster has
// dropped IDs of that member from about the same time. When the cluster is at its limit, it drops the oldest IDs of the
// member that holds the most, so a busy member does not shorten the time of a quiet one. An ID may be an hour ahead of
// the leader's clock, or 10 s if its member holds more than 250,000.
//
// A write that a quota or a full disk has refused leaves no outcome, so it can be repeated later with the same ID.
package kv
