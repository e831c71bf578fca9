# Checks of version 3 against the earlier cases and releases

Area: testing

The scripts that first showed the bugs of the earlier releases are kept outside this repository, and had not run since version 2 (5ff527e).
A model that had written none of the product's code ran them on real processes, and then tried both promises of compatibility.
The machine had 32 shared cores and a load average of about 100, so no timing here is a figure of the product.

## The 134 earlier cases

At 186963a6, 122 scripts passed unchanged, 11 ended with a harness error, and one failed. [reproductions.patch](../experiments/compatibility/reproductions.patch) has every adaptation,
and applies with `patch -p1` in a copy of the scripts. With it, the 12 pass at that commit.
The three whose scenario changed most, `removed-leader.py`, `removed-leader-load.py` and `join_timeout_member_list.py`, still show their bugs on 96579a4.

| Script | Cause | Adaptation |
|---|---|---|
| `operator/force-flag-not-inert.py` | `--force-recovery` is gone. | `recover` runs while the voter catches up. The four voters with an old disk must still not resume, and the write must survive a later declaration. |
| `operator/forced-recovery-divergence.py` | The same | `recover` loses the write. The returning voter must still exit. |
| `fleet/diverged_leaf_reads_linearizably.py` | The same | `recover --ignore-other-survivors` loses the writes. The leaf must still not return them. |
| `operator/forced-recovery-stalls.py` | The same | `recover` must resume the four voters in the same 20 s. |
| `core/removed-leader.py`, `core/removed-leader-load.py` | A sole voter cannot add another. | The leader is removed from four voters, of which one is down. So the old list still has no quorum without the removed voter. |
| `outside/40-removed-voter-added-again.py` | The removal of one of three voters needs `--force`. | It passes that flag. |
| `fleet/join_timeout_member_list.py` | A leaf gets no list for a change that does not affect it. | The setup waits for a later write instead. The missed changes now include one that affects the leaf. |
| `locks/request-id-shares-lease` | An ID through a leaf needs `;scope=LEAF`. | The trucks append it. All callers still use the same IDs. |
| `storage/repair-without-space.py` | A repair no longer logs "moving it aside". | It waits for "data is damaged". |
| `outside/43-repair-without-space.py` | It sets `retention_bytes` to the whole disk, and a voter no longer shortens its log. | It uses the default, which is half of the disk. **This is less strict**; see below. |
| `operator/early-sighup.py` | It sends SIGHUP 3 ms after `exec`, which [no program can handle](bug-early-sighup.md). | It sends the signal as soon as the node reports its start, as the unit's `Type=notify` allows. **This is less strict**, because an earlier signal still ends the node. |

The unchanged `early-sighup.py` fails at 5ff527e too. Its earlier pass probably came from a parent that ignored SIGHUP.

**A repair under a retention that fills the disk** is worse than in version 2. The voter had a disk of 168 MB, a retention of 142 MB and 30 MB of live values, which were all inside its log.
It repaired itself and voted after 3 s. But the snapshot is a second copy of those values, so the oldest 7 MB of the log no longer fitted, and `peerlog wait` did not return.
After 180 MB of overwrites it was complete again with no operator. The disk is smaller than [the manual](../docs/operations.md#disks) asks, but `retention show` reported 14 MB of room before the damage. This is a known issue.

### The second run

At 6f6b17e2, 131 of the 134 passed with that patch. The patch now has the first two changes below.

| Script | Cause | Result |
|---|---|---|
| `etcd/unlisted-differences` | It looks for a table row that the manual has replaced by a link to the fixed limits. | It follows the link, and now also requires each limit there. It passes. |
| `core/removed-leader-load.py` | The removal was refused, because a voter behind the full link had not confirmed its log. | It repeats a removal after that refusal. Five more runs passed, and none needed that. |
| `client/handover-fails-backlog.sh` | **A regression,** which had nothing to do with the handover | Fixed, as below |

That script imports 60,000 values with a timeout of 90 s over a link that needs 11 s for them. On the busy machine its loop took over 0.8 s, so the [write window](write-window.md) saw four new peaks and refused 12,395 writes.
With the loop paced to 1.5 s, this release refused 28,610 writes, and version 2 none.

A client cannot tell a burst from an overload until one of them ends, so the caller's timeout now decides how long it observes. A write is refused early only once the backlog has grown for a quarter of that timeout,
or if it would miss its deadline. Up to a timeout of 3.2 s, that is the former 0.8 s. The paced import then had no error. The cost is that a real overload with a timeout of 20 s queues writes for 5 s before it refuses any.
The test is `TestBacklogGrowsForAQuarterOfTheTimeoutBeforeWritesAreRefused`.

### The last run

At c26f170a, all 134 passed with the patch, on two cores each. The rolling upgrade and the data of both releases last passed at b3738240, which has the same product code.

## The cases that were open in version 2

All ran at 186963a6.

| Cases | Result | Adaptation |
|---|---|---|
| Two and three old disks, another cluster's log, and three disks that are full for 5 s | They pass, as do the two controls. | None |
| Which reboots resume | As the manual says | `recover` replaces the flag. With three voters down it would make a successor, so that row only shows that writes wait. |
| Eleven scripts for trucks, depots and alerts | They pass. An idle leaf moves 231 KB in an hour. | None |
| A relay behind a load balancer that inspects or terminates TLS | It passes. | The relay has a `wss://` address. |
| `undo` of a cursor, a quiet topic's cursor, and a job that kills its worker | They pass. | It uses `--progress` and `--max-attempts`, and now checks its output. |

## Compatibility

`experiments/compatibility/run.sh` builds both releases from their commits, and takes about 100 s on eight cores. It last passed at 438b18c5. The comparison with the manual used 186963a6.

**A rolling upgrade from 5ff527e.** It upgrades seven voters, a relay, a follower and a leaf one at a time. Another relay, follower and leaf keep version 2, as do all clients.
That release's `bench` writes 3,000 times a second. A Go program holds a lock, writes under it, reads and follows the log on the voters and the old leaf, claims jobs and consumes their events.
The load continues through the rise to version 3 and one more handover. No operation failed, each write applied once, and `verify` of both releases found equal hashes.

**Data and backups.** Each release writes about 20,000 keys and 27,000 events, with binary keys, empty and large values, a lease and a request ID. Its nodes then get SIGTERM, or SIGKILL in a second run.
The new release gave the same keys, log, leases and members on every voter, the follower and the leaf. The last two also gave their keys before any voter ran.
Restores from the old backup, from a new one, and from the old data of a voter and of a follower gave the same keys and appended events. A backup of version 1 has no events.

**The manual of version 2.** 55 command lines from it ran with the old command against an old and a new cluster, and with the new command against a new one.
The flags and their defaults, the settings, the JSON fields, the metrics, the alerts and the Go API were compared too. Two differences had no upgrade step.

| Difference | Result |
|---|---|
| The old `wait` never returned for an upgraded leaf after a member change that did not affect that leaf. | Fixed, as below |
| `Claim` takes a `ClaimOption`, so a string constant or a slice as its request ID no longer compiles. | It needs an upgrade step: pass `client.RequestID("…")`. |

The old `wait` requires the cluster's version of the member list, and a leaf no longer learns that. Sending every version to every leaf would wake each idle truck at each enrolment.
A leaf therefore gives a caller of version 2 the highest `members_version`. That command also compares the log index, which every member change raises, so it still waits for the change.
The cost is that the old `status --node LEAF --json` prints that number. The test is `TestWaitOfVersion2AcceptsALeafThatAMemberChangeDoesNotAffect`.

**Old nodes beside new features.** Another run upgraded three voters under `hold_cluster_version`, rolled them back and upgraded them again. It then used dead letters, the outbox, a key rotation and a feed server,
and added a follower and a leaf of version 2, which began with snapshots. Their hashes matched. But two leaves that were then upgraded stayed unreachable for `verify` and `ping`, because the only relay had version 2.

Such a relay wakes no leaf, so a leaf stays registered there. It learned the relay's version only from a handshake, and a leaf that starts on a feed server makes none.

| Option | Result |
|---|---|
| A leaf registers until it knows each relay's version. | Every start of a truck would cost two handshakes, also in a fleet with no old relay. |
| **An upstream that knows an old relay wakes each leaf once.** | The leaf then learns the versions. It needs no new message, and costs nothing once the relays are upgraded. |

The test is `TestWakeableLeafRegistersOnlyAtARelayOfVersion2`, and the rolling upgrade now ends with this case.
