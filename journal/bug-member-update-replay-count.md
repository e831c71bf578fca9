# A repeated `member update` printed a change that it had not made

**Found by** an independent model tester. An update with a request ID printed `updated 0`. After another command had cleared the grant, its repetition
printed `updated 1` and granted nothing. An update with no difference also accepted the ID of an earlier `put`.

**Cause.** [Both kinds of update](bug-member-no-diff-request-id.md) recorded the same payload, the count came from the repetition's own comparison, and a conflict was ignored.

**Fix.** An update with no difference is recorded with `Force` inverted, which has no effect on it. After a conflict the command sends the other payload,
and prints the count of the one that matches. If neither does, it exits with 6.

**Left.** `member add --file` with no missing member still ignores a conflict, because it cannot know which members the first call added. It changes nothing.

**Test.** `TestMemberCommandWithNoDiffRecordsItsRequestID`.

**Open.** Another independent model tester found that a repetition which adds or drops `--force` prints the other count, because the inverted flag marks an update with no difference.
Nothing applies twice (`member_update_with_force`).
A leader of the first release refuses that flag, so such an update fails with a request ID (`member_update_in_upgrade`). Sending the plain update after that refusal has not been tried.
