// Package recovery is a node's part in a succession; see package succession for the rules.
//
// A node passes through these stages, and restarts its storage and transport between them:
//
//	running -> retired (participants only) -> adopted: the replica is checked -> founding (voters, source) -> running
//
// A Record on disk holds the stage, and each stage is idempotent, so a node continues after a crash at any point.
// A retired or founding node replicates nothing and serves no client.
//
// # Steps of a succession
//
//  1. The command signs a plan. Each running voter, and a follower if that has the newest log, stores the plan, stops
//     to replicate, and signs the end of its log.
//  2. The plan and these signatures form the succession. A digest of the plan is the successor's cluster ID on the
//     wire, so no node of the old cluster can connect to the new one.
//  3. The node with the newest log writes the first entries. The other voters copy from it. If it lacks older entries
//     that a follower holds, they are copied from that follower first.
//  4. Any two processes that meet with different IDs exchange their successions. A process accepts one if it knows the
//     signer to have the grant, or if a voter that it knows has signed with a newer member list.
//  5. It then offers the succession to its current voters, and waits up to 2 s for them. It does not adopt while one of
//     them has a newer list and refuses the signer. Only a voter adopts while they have a leader.
//
// If the parent has a leader again, a participant that has not retired can refuse the plan for good. A retired node
// returns to the parent with such a refusal of each plan that it has signed.
//
// Two recoveries with a common voter cannot both finish. Two with none can, if --stopped was wrong. A node that hears
// of both at once adopts neither, and a node that has adopted one stays there. Once one supersedes the other, the
// other's voters stop, and its other nodes keep their replicas aside.
//
// A node that has missed the removal of a signer, and reaches no voter that knows of it, follows that signer and keeps
// its data. A node whose log is a prefix of the successor's history keeps its replica, and copies only the values that
// have changed.
package recovery
