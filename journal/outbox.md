# An outbox whose leaf is not trusted

**Problem.** A model tester built a dispatch application, and could not write on a truck that was offline: an append failed after 5 s. The application needed its own durable queue
and counter, could not read its pending writes, and got "outcome unknown" for a new scan after it had lost that counter. Sequence IDs also keep 1,024 outcomes for each producer, which is
30 million keys for 30,000 trucks, and do not order the writes.

**Decision.** The leaf assigns each write a position, and the caller signs the write together with that position. The cluster evaluates each position at most once.

```
caller --write--> leaf --position--> caller --signature--> leaf: sync, answer
leaf --up to 64 KB, signed by the leaf--> its upstream --> leader: verify; evaluate each write above the mark
```

| Part | Rule | What breaks without it |
|---|---|---|
| Position | The cluster ID, the leaf's name, an epoch and a sequence number | A signature without it can be uploaded again under the next number. |
| One signature | The leaf refuses before it gives the position. The caller never signs a write twice, and any later failure is an unknown outcome. | A leaf claims a conflict, gets a second signature, and uploads both. |
| Epoch | A number and a random nonce, new after each start and each failed write | A reboot and an old copy of the disk look the same offline, so the copy's new writes would get used positions. |
| Its number | Above the disk's last one, the replica's log index, and the highest that the cluster has reported | The cluster could not tell a new epoch from one that it has forgotten. |
| Marks | One key with the current epoch's mark, and one with the 64 before it | A mark for each start for ever is 11 million keys a year at 30,000 trucks. |
| Forgotten marks | They leave their highest epoch number and their latest signed time. A write must exceed either. | By number alone, an old copy's new writes are refused. By time alone, so are those of a truck whose clock has reset. |
| Refusals | A mark keeps 32 ranges of refused sequences, and forgets one only below the start of an upload. | After a lost reply, a refused write is below the mark, and the leaf deletes it as applied. |
| Gaps | A skipped sequence is recorded as unknown. | After a succession the mark is behind the leaf, so gaps must be legal. An old copy would then take a skipped write for applied. |
| Chain | Each write names the digest of its process's previous one, and an upload has only the last signature of such a run. | See the figures. |
| The leaf's signature | It covers the upload. | Every follower has the marks, and could move any of them. |

Both bounds on forgotten marks are safe whatever the clock says, because the caller has signed the values that they compare. A wrong clock can only get a write rejected.

| Option | Why it lost |
|---|---|
| The cluster issues each epoch before its first write | A truck that reboots offline cannot ask. One epoch for the whole outage gives an old copy used positions. |
| Each calling process has its own sequence | It needs no position from the leaf, but each CLI call would take a mark, and there is no order between callers. |
| The caller guesses the next position, and signs again after a conflict | It saves a local round trip, and gives a stolen leaf two valid copies. |
| A chain over all writes of the outbox | The caller would sign a digest that the leaf supplies, and so any forged write behind it. |
| An upload ends at its first refusal, and the mark keeps only that | A revoked grant would cost one round trip for each write, and an old copy would drop earlier refusals. |
| The leaf sends to the leader | Each truck would need connections to the voters, and their pings. The leader shares its queue between members, so 10,000 trucks would leave the dispatch service a 10,001st. |
| The upstream verifies the callers' signatures | A depot could then write with the grants of any truck's application. |
| A former key of the caller stays valid for queued writes | Its thief could sign new ones for ever. `peerlog key rotate` flushes the outbox first instead. |
| The outbox inside the replica's log | A repair, a snapshot and an erasure each replace that log. |

**Wrong guess.** It seemed enough to compare a write with the forgotten marks when its epoch is first seen. But the leaf chooses the positions. It can have one new write signed at sequence 1 of a
forgotten epoch, which gives that epoch a mark again, and then replay the sequences from 2 on. So each write is compared.

**Limits.** A stolen leaf can reorder writes, since it assigns the positions. A snapshot of a running machine's memory continues an epoch, so its new writes look like duplicates.
A follower can report a false result to the leaves that it feeds. A stop or the next start seals each epoch with an empty segment. Between a crash and that start, damage to the last record cannot be told from a torn write.
A leaf with an empty replica has no member list, and admits no caller until it has been online.

**Tests.** `TestEachConfirmedWriteAppliesOnceInOrderOrIsKept` runs the store and the evaluator with seeded power losses, failed syncs, old disks, lost replies and replays.
`TestPowerLossAtEveryFileOperationLosesNoConfirmedWrite` is beside it. `outbox_test.go` in `internal/state/kv` has the dishonest leaf, the one in the simulation has whole nodes, and
`outbox_linux_test.go` in `cmd/peerlog` has a succession and a restore. The chaos scenario is `outbox`.
