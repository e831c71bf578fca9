# Member lists for 30,000 trucks
Area: feed

**Problem.** A truck has two keys, so a list of 20,000 members held 9,870 trucks. Every change sent the whole list to every node and client, and every truck held it.
With 500 leaves on one voter and 10,000 members, one `member add` stalled writes for 1.8 to 2.9 s and caused up to two elections. Every snapshot chunk repeated the list,
which made 16.6 GB of 4.8 GB.

## Decisions

**The list is only in the last chunk of a snapshot.** A prototype sent it in the first chunk and after each change, which needs a new protocol version. But every release
installs only the last chunk's state, so this form needs no version, and a leaf of version 2 installed such a snapshot.

**Leaves and narrow clients get a projection** (`internal/format/projection`). The hard case is a prefix that all trucks hold, such as `maps/`.

| Rule for "this client belongs in this leaf's list" | Result |
|---|---|
| Their grants overlap, as in the prototype | Every truck lists every application. |
| Any rule about the pair alone | It cannot tell a client of `truck/8/` and `maps/` from one of `truck/7/` and `other/`, at a leaf with `truck/7/` and `maps/`. |
| `MayLocate`, which asks whether another leaf serves the client better | It scans all leaves for each pair. |
| **A client skips a prefix that it gets from the leaf of a rarer one** | It takes linear time and space, because pairs share sets. |

| Rule for "this leaf needs a new list" | Result |
|---|---|
| The projection differs from the last one that this stream sent | A leaf reads two streams, and drops duplicates. If a client is added and removed, one stream can deliver the addition while the other sees no net change. The leaf would admit that key for good. |
| A hash of the leaf's list in each ping | It repairs that, but not on a leaf of version 2. |
| **The entry's version is at most the last one that changed the projection** | It needs no state in the stream. A node that has skipped a version counts every projection as changed. |

A leaf that holds a whole list from version 2 admits keys whose removal would not count as a change for it. So a new leaf narrows every list that it gets, and a leaf of
version 2 gets its projection at every change.

**A list above the limits of version 2 is logged as a delta,** with the checksum of its base. Versions share their members and the unchanged shards of their maps, so an edit
of 60,000 members takes 1.8 ms. Clients with the whole list get deltas at any size.

| Option for followers of version 2 | Why it lost |
|---|---|
| Log deltas always, and rewrite each entry for such a follower | The upstream lacks the list of an old entry. A newer one would make the follower's hashes differ after its upgrade. |
| Give such a follower a partial list | It would tell each omitted truck that it was removed, and would need a snapshot after its upgrade. |

So a smaller list is still logged whole, and the change that outgrows it waits until every follower and relay answers with version 3.

**The transport's monitor** visited every peer at each tick, and among thousands of peers one always asks for a fast tick. Above 256 peers, a fast tick now visits only the voters, the relays and the peers
that asked for it. That bounds the visits to 50,000 a second up to 5,000 peers; the CPU that it saves was not measured.

## Figures

`experiments/member-scale/measure.sh` on a quiet machine with 32 cores: seven voters, two followers, ten leaves and 10,000 puts/s, with five removals in 6 s. Old and new ran alternately.
The new commit also has other changes of the write path, so the runs without removals are the control.

| Members | Commit | Longest gap without removals, ms | With them, ms | Write p99 with them, ms | `status`, s | `member list`, s |
|---|---|---|---|---|---|---|
| 19,000 | bcb19bd | 12, 5, 5 | 246, 79, 92 | 189, 60, 68 | 0.53 to 0.62 | 0.22 to 0.27 |
| 19,000, logged whole | b100873 | 4, 9, 6 | 28, 29, 30 | 15, 13, 14 | 0.14 | 0.23 to 0.30 |
| 60,000, logged as deltas | b100873 | 6, 9, 8 | 10, 9, 13 | 9, 8, 9 | 0.28 | 0.69 to 0.85 |

On a busy machine, `init` of 19,800 members took 22.0, 24.1 and 24.0 s before, and 3.0, 3.3 and 3.0 s after. 60,000 members took 8.1 s.

## Wrong guesses

- Deltas alone seemed enough, but the first run still had gaps of 110 to 335 ms. The outcome of the request, which is logged for retries, held the whole list. It now holds only the voters.
- `restore` takes the members from a running node, with any client's key. A projection would have dropped the fleet from the new cluster, so a response now says that it is partial.
- A follower of version 2 adopts the list in a status reply, so a reduced list reached it although its feed was refused.

## Open

- Each change indexes the whole list again, which took 0.1 to 0.3 s for 60,000 members on a busy machine. Writes do not wait for that, but the leaves of that upstream do. An incremental index would end it.
- An affected leaf gets its whole projection, about 100 bytes for each follower. With 240 followers that misses the target of 1 KB. A client that reads `truck/` gets all trucks again at each new truck.
- Up to 20,000 members, the whole list is logged twice, in the batch and in the outcome. At 19,000 a change misses the target of 20 ms.
- `MayLocate` and the projection are two rules for nearly the same relation.
