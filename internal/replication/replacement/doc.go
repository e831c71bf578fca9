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
//
// # Steps
//
// A voter is dead once it has acknowledged nothing for the delay. Time in which it works is subtracted, and time
// without a leader does not count. With six voters or more, the standby catches up as a learner, the dead voter is
// demoted, and the standby is promoted. With three to five, the standby is promoted first. So it is with six, if only
// that order keeps the sites balanced. But if the voters that are up would be no majority of the larger list, the
// standby's failure would stop the cluster. The dead voter then first leaves a vacant seat, which the standby takes.
//
//   - Each step is an ordinary voter change, so it needs a verified majority. The cluster must have a retention floor.
//   - A learner that has not caught up in a minute becomes a follower again, and is not tried for another delay.
//   - The leader prefers a standby in the dead voter's site, and then one in the site with the fewest voters. It gives
//     no site a new majority unless only two sites are left.
//   - A demoted voter stays a member, and runs as a follower when it returns. Once it has been current and complete for
//     a tenth of the delay, it takes its seat back.
//   - A node reopens its storage to change its role, and keeps its grants and its config file. A promoted standby is no
//     feed server.
//   - A hold pauses all this. An exchange in progress is finished or reversed.
package replacement
