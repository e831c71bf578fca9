# An outbox whose leaf is not trusted
Area: clients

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
| Gaps | A skipped sequence makes every outcome through it unknown. | After a succession the mark is behind the leaf, so gaps must be legal. An old copy would then take a skipped write for applied. |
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

**Signatures.** `BenchmarkVerifyUpload` has 56 writes of 1 KB. Verifying them takes 76 µs for each write if separate processes have signed them, as CLI calls do, and 4.3 µs if one
process has (one run on a busy machine). At 60,000 writes/s that is 4.6 cores or 0.26. The chain also shortens a write from 1,178 to 1,052 bytes. The leader verifies on at most a quarter of its cores.

**The leader's window.** At first only each upstream limited its uploads, to 2 MiB, so more feed servers meant more load. Now the leader has at most 3 MiB between verification and commit.
`go -C experiments run ./outboxload -trucks 2000 -records 400 -dispatch-time 10s -feed-servers 6` ran on one machine with 32 cores: seven voters with the reference delays, and a dispatch service
with 3,000 writes/s. The trucks have the real transport, feed and outbox, in memory. They stay connected, and all start to upload at once. The runs alternate.

| Window | Steal | Records/s | Dispatch p99 in ms, A / B / C | The same before the uploads |
|---|---|---|---|---|
| None | 21% | Not finished within the run's 80 s | 324 / 307 / 309 | 136 / 141 / 138 |
| 3 MiB | 14% | 64,000 | 134 / 140 / 148 | 31 / 32 / 43 |
| None | 12% | 50,300 | 194 / 177 / 191 | 50 / 49 / 61 |
| 3 MiB | 0.2% | 76,900 | 56 / 53 / 64 | 28 / 28 / 38 |
| None | 0.3% | 85,400 | 104 / 107 / 113 | 29 / 29 / 39 |
| 3 MiB | 0.8% | 74,600 | 59 / 57 / 67 | 28 / 28 / 38 |

With 1,000 trucks, one run each, 2 MiB gave 58,800 records/s at a worst p99 of 63 ms, 3 MiB gave 79,500 at 69 ms, and no window 73,400 at 148 ms. With 4,000 trucks it was 64,300 at 113 ms.

**10,000 trucks do not fit on that machine.** They take 11 to 13 of its cores, and their feed servers 9. Each run that finished had every record once and in order, and no run had a failed dispatch write.

| 10,000 trucks with 120 records | Steal | Records/s | Worst dispatch p99 |
|---|---|---|---|
| All at once | 0.1% | 55,000 | 132 ms |
| The same, twice | 12% and 21% | Not finished about a minute after the start | 1,183 and 214 ms |
| Their leaves do not hold the topic | 3% | 24,400, with almost none for 10 s | 421 ms |
| They start within 8 s | 8% | 46,000 | 207 ms |

The cause of that pause is not known. In the runs with 2,000 trucks, the first burst made the trucks lose 178 to 774 subscriptions, in part because a peer seemed silent, and the trucks share their cores with the cluster.
With dispatch at 30,000 writes/s, and 3,000 trucks that also redialed, an early run without the window saturated the machine: 37,600 records/s and a p99 of 1.7 s. Separate machines have not been tried.

**Wrong guess.** An upload first had 25 s for its wait at the upstream and its commit together. But 10,000 uploads of 64 KB are a queue of 10 s at the target rate, and of 30 s at a third of it.
Then each upload reaches the front just before its deadline, and the others cross a cellular link again. The wait now has no limit, and the upstream holds one upload for each of its leaves.

**A resumed snapshot of memory** continues its epoch, so its new writes get used positions. At first the cluster reported them as applied, and the leaf deleted them.

| Rule | Effect |
|---|---|
| Each write has the checksum of its epoch's earlier writes, its *lineage*. A mark keeps the last 16, and the leaf compares them before it accepts the outcome of a repetition. | A write that it cannot verify is rejected as unknown, and the leaf starts a new epoch. |
| A write above the mark with another lineage makes the mark forget its outcomes. | Otherwise the copy would move the mark to its own lineage, and verify its unapplied writes after a lost reply. |
| A write whose signed time and sequence exceed those of every evaluated write of its epoch is evaluated, also below the mark. | It is provably new. So a copy with a correct clock loses nothing, and a stolen leaf still cannot repeat a write. |

The remaining writes cannot apply. The caller must not sign them again, and only a digest of each past write could tell them from repetitions. For the same reason, a copy of a live disk that is
more than 15 writes behind the mark of its epoch now has its pending writes rejected as unknown, although they have applied. Trusting an earlier signed time would avoid that, and lose
the writes of a copy whose clock was resumed with its memory. A mark grows by about 80 bytes.

**A damaged last record** looked like a torn one between a crash and the next start, which seals the epoch with an empty segment. The leaf now syncs the last position in a file of its own,
after the record and before it answers. That is a second sync for each call. Rejecting every unreadable tail would need none, but it would miss a truncation, could not count the lost writes,
and would report a rejection after each power loss during a write.

**A failed append** has an unknown outcome, and its record may be on the disk. A model tester found two faults there, whose tests are in `failed_write_test.go`.

| Fault | Rule |
|---|---|
| If only the second sync failed, the seal excluded a write that the `confirmed` file named, so the next start reported damage. It showed in 2 of 1,500 seeds of the property test. | A synced record counts, whatever happens to that file. |
| A drained segment gets no seal. After a lost reply and a restart, its failed record applied after the writes of the next epoch. | Resolved segments are deleted before an epoch starts. |

With both rules those 1,500 seeds pass, with a clock that steps back. So did 1,500 seeds of `live_copies_test.go`, in which two copies of one epoch take turns.

**Limits.** A stolen leaf can reorder writes, since it assigns the positions.
A follower can report a false result to the leaves that it feeds.
A caller that stalls before its signature delays the others on its leaf by 3 s. A stolen leaf can make each upload rewrite its 64 marks, which is up to 40 KB.
A leaf with an empty replica has no member list, and admits no caller until it has been online.

**Tests.** `TestEachConfirmedWriteAppliesOnceInOrderOrIsKept` runs the store and the evaluator with seeded power losses, failed syncs, old disks, lost replies and replays.
`TestPowerLossAtEveryFileOperationLosesNoConfirmedWrite` is beside it, and `lineage_test.go` resumes snapshots. `outbox_test.go` in `internal/state/kv` has the dishonest leaf, the one in the simulation has whole nodes, and
`outbox_linux_test.go` in `cmd/peerlog` has a succession and a restore. The chaos scenario is `outbox`.
