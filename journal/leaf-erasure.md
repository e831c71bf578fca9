# A removed leaf erases its replica
Area: feed

**Problem.** A model tester removed a truck and its application. The leaf exited with status 7 about 4 s after it reconnected. Restarted offline, it reported ready and
answered the removed client again. Its files still had the current values, and deleted ones in a log of up to 256 MiB.

**Decision.** There are two kinds of evidence, and each gets the strongest action that is safe if it is wrong.

| Evidence | Action | If it is wrong |
|---|---|---|
| A voter or follower with a newer member list refuses the key. | A follower or leaf clears its marker, sets its `unverified` flag and exits. | It serves again once an upstream has admitted it. |
| A majority of the voters signs that the log has a removal of this leaf by name. | The leaf also erases its replica. | It needs a majority of stolen voter keys. |

From cluster version 3, the leader logs one system key for each removed leaf, with the version of the member list. A change or a restore that adds the key again deletes it.
The leaf asks after it has been refused. Any voter, follower or relay collects the signatures, because the leaf gets no circuit. An empty file records the erasure first, so a
crash resumes it.

| Option | Why it lost |
|---|---|
| Erase on the signed removal notice of version 2 | It only says that a list lacks the key. So does the list after a key rotation, a restore, or a recovery that lost the leaf's addition. |
| Erase on one voter's signature | One voter that has missed the key's second addition, or one stolen voter key, would erase any truck. |
| Signatures without a nonce, stored in the log | A relay could keep them, and replay them to a leaf that was offline while its key was removed and added again. |
| Compare the names in the leaf's member list with those of a newer list | A key that is no member must not get the list, and a name is also absent after a lost history. |
| Keep a tombstone that makes every later start exit | A removal by mistake would then need a visit to the truck. An empty leaf has nothing to serve, and rejoins by itself. |

**Wrong guess.** A record for each removal seemed enough. But a leaf can be removed, brought back by `restore --members`, and then get a new key: the old record made that
rotation look like a removal. So the restore deletes the record too.

**Limits.** This is no defense against a thief who keeps the device offline or copies its files, and deleted blocks are not overwritten. A leaf that is refused while the voters
have no quorum keeps its replica until a later start. A removal below cluster version 3 erases nothing. A diverged replica stays, because it may be the last copy of acknowledged writes.
Each record takes about 35 bytes and never expires, since a stolen truck may return at any time.

**Tests.** `removal_test.go` in `internal/node`, `removal_proof_test.go` and `removal_tally_test.go` in `internal/network/transport`, and `leaf_removals_test.go` in `internal/state/kv`.
