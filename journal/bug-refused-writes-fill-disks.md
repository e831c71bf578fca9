# Writes that change nothing fill the voters' disks
Area: storage

**Found by** an independent model tester. Once puts were refused for space, 27,000 more refused puts used the working space and the reserve of three disks
of 40 MiB. So did 12,000 grants and revocations of leases, or 100 failed compares that each read a key of 100 KB. The cluster then had no leader, and no command revived it.

**Cause.** The guard had one threshold, which stopped only puts and appends. Every other answer took an entry: a session logged each refusal and each result,
and even a batch with no change was proposed so that its replies had a commit to wait for.

**Fix.** Each write has a priority, and the leader refuses them in turn as the working space shrinks.

| Refused once | Writes |
|---|---|
| The working space is reached | Puts, appends, and any write with an ID whose result exceeds 4 KiB |
| An eighth of it is used | Whatever else frees nothing: failed compares, deletes of missing keys, grants |
| Half of it is used, and they have logged a quarter of the rest since | Deletes, renewals, new sessions and fences, and the entries of the clock |
| They have logged twice that | An admin's deletes |
| Never | Member changes, the retention, the floor, the end of [a lease](bug-full-disks-keep-abandoned-lease.md), and an admin's session and fence |

A refused write leaves nothing in the batch, not even its session or fence. A batch with no change is not proposed. Its replies wait for the batches in flight and for
a read round, because a later leader may have applied their IDs. A refused write gets the space error and never its own result: a failed compare without a stored outcome
could still apply through a copy in flight. For the same reason the client already reports an unknown outcome if a refusal follows an attempt that got no answer.

**Rejected.** Thresholds alone would refuse deletes as soon as another program fills the disks, so the last two count the logged bytes too.
The design had deletes and renewals always logged. They are then unbounded, since a delete frees nothing while its value is in the log above the floor.
The working space of the deciding voter is not in its report. The leader derives it from the size of its own files, which needs no new message.

**Cost.** An etcd delete with `prev_kv` of more than 4 KiB is refused while puts are. On disks that stay full, leases expire eventually, because their renewals are refused.

**Tests.** `TestPutsResumeAfterAnyMixOfRequestsOnFullDisks` failed for all four seeds without the fix. `TestWriteBelowTheSpaceLimitLogsNothingAndKeepsItsID` has the priorities.
