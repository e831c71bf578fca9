# A repeated `member update` printed a change that it had not made
Area: operation

**Found by** an independent model tester. An update with a request ID printed `updated 0`. After another command had cleared the grant, its repetition
printed `updated 1` and granted nothing. An update with no difference also accepted the ID of an earlier `put`.

**Cause.** [Both kinds of update](bug-member-no-diff-request-id.md) recorded the same payload, the count came from the repetition's own comparison, and a conflict was ignored.

**Fix.** An update with no difference is recorded with a marker, which has no effect on it. After a conflict the command sends the other payload,
and prints the count of the one that matches. If neither does, it exits with 6.

**Left.** `member add --file` with no missing member still ignores a conflict, because it cannot know which members the first call added. It changes nothing (`member_add_reused_id`).
A payload that does not depend on those members would need a change of the leader's hash, and retries across an upgrade would then conflict.
A build that sent each subset of the file's members, and exited with 6 if none matched, was tried and dropped. It needs up to 2^n requests, and it refused a true repetition
after a member's generated key had been replaced.

**Test.** `TestMemberCommandWithNoDiffRecordsItsRequestID`.

**Second fix.** The marker was at first the inverted `Force`. Another independent model tester found that a repetition which added or dropped `--force` printed the other count,
and that a leader of the first release refused the flag. The marker is now the field `Learner` of the first updated member, which leaders of both versions hash and then ignore.
A plain update after that refusal was rejected, because its repetition would print a change again.
The test is `TestRepeatedMemberUpdateWithOtherForceFlagPrintsNoWrongCount`. The case with a leader of the first release was repeated on real processes.
