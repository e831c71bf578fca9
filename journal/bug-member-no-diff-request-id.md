# A repeated `member update --request-id` restored a revoked grant
Area: operation

**Found by** an independent model tester. An update found no difference, another command cleared the grant, and the repetition of the
first command with the same ID granted it again.

**Cause.** `member update` and `member add --file` sent no write if they found no difference, so the cluster did not record the ID.

**Fix.** With `--request-id` they send the change although it has no effect. A repetition then returns the stored result, or exits with 6
if its payload differs because the members have changed since. A command that finds no difference ignores that conflict, so a
successful `add --file` can still be repeated.

**Cost.** Such a command needs the admin grant, and raises the version of the member list.

**Test.** `TestMemberCommandWithNoDiffRecordsItsRequestID`.
