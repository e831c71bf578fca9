// Package replacement decides when the leader replaces a dead voter with a standby, demotes it, and restores it.
//
// Plan is a pure function, and its result is only a membership.RoleChange. The leader's evaluator checks that like an
// admin's change, so the rules for quorums, recovery and the retention floor hold whatever this package proposes.
// It imports nothing of consensus. The member list holds all durable state, so any leader continues a replacement.
//
// Promises:
//   - One voter changes at a time, and only while a majority of the voters is up.
//   - A voter that is up loses its vote only if it is a standby, and only while no other voter's failure is undecided.
//   - Seven voters never become eight. Five or more never become fewer than five, and three never become fewer.
//   - No change gives a site a majority that it has neither now nor as configured, unless only two sites are left.
//   - Once every member is up again, the configured voters have all the votes.
//
// journal/voter-replacement.md has the alternatives.
package replacement
