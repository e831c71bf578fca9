# A mass expiry keeps another member's abandoned lock
Area: locks

**Found by** an independent model tester. One member had 200,000 delayed jobs that were due at one time. Another member's abandoned lock, which was due a second later, lasted 10 to 13 s beyond its TTL.

**Cause.** All members share one queue of deadlines, of which the leader ends about 17,000 leases a second. The sweep for removed members did not run at all while anything was due.

**Fix.** While there is a backlog, a second cursor runs ahead in the same queue and gets half of each batch. Once it has ended 128 leases of an owner, it skips that owner,
which the [index by owner](bug-lease-lists-stop-voters.md) tells it without reading a value. It examines 16,384 keys in each call, or about 650,000 a second. The sweep also takes its step.

**Rejected.** A queue for each owner, or one for delays, would change the key of every deadline and need a migration.

**What remains.** A member's own lock still waits behind its own jobs, and only eight owners are skipped at once.

**Test.** `TestLeasesOfOtherMembersPassAMassExpiry`.
