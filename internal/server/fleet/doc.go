// Package fleet gathers the state of every node without dialing every node.
//
// Followers, leaves and relays send a Report to their feed upstream, and followers
// forward what they receive, so the voters together hold the latest report of every
// node. Collect asks each voter once and merges the answers. It promises:
//
//   - A leaf or a relay can change only its own report. Followers are trusted.
//   - Only a member that MayViewFleet learns about a node other than the one it asks.
//   - Text from another node is bounded and has only printable characters.
//   - Ages cross the wire as durations, so no clocks need to agree.
//
// See journal/fleet-status.md for the alternatives.
//
// Each node reports every 2 s. Reports are kept in memory, so an offline node's last contact is lost once every node
// that held it has restarted. If a voter runs but the caller cannot reach it, the nodes that it feeds appear as
// offline.
package fleet
