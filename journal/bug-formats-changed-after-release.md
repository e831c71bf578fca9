# Formats of version 3 changed after that version had been released
Area: operation

**Found by** a review of the difference between commit 186963a6 and its successor, which was written while version 3 was still free to change.

**How it would have shown.** Both builds called themselves version 3, and so talked to each other and opened each other's files.

| Format | Change | Effect |
|---|---|---|
| A queued write | A lineage after each write | A leaf took its pending writes of 186963a6 for a torn record, and dropped them. No upload or `--queue` passed between the builds. |
| The outbox's `progress` | A log index | The leaf did not start. |
| The mark of an outbox, in the replicated state | Lineages in the middle | Every later upload of that truck failed. |
| The result of an upload, and a voter's retention report | A last field | Neither build decoded the other's. |
| A request's header | `SentAfter` | An older feed server or leader refused each named write of a leaf. |
| The archive's requests and holds | New | An older leader ignored the holds, and so let retention overtake an archive. |

**Fix.** This build has protocol and cluster version 4.

- Each new field follows the old ones and is optional, so one decoder reads both forms. A mark, which does not end its value, has a flag in its count of ranges.
- The leader stores lineages, accepts an archive, and gets `SentAfter` only at cluster version 4. A mark with no lineages is compared by sequence alone, as in version 3.
- A leaf does not know the cluster version. It uploads with lineages, and repeats the upload without them if a leader of version 3 refuses it as malformed. It then omits them for a minute.
- A leaf raises the format version of its data directory before it writes an outbox file, because version 3 would drop the new records silently.
- A succession keeps the cluster version of its source, so that voters of version 3 can take part during an upgrade. A standby below the cluster version is not promoted, and the leader's row in `status` warns of it.
- Backups have format 4.

| Option for the leaf | Why not |
|---|---|
| Send the lineages outside the signature, so that the upstream can strip them | A follower could then make the cluster forget outcomes. |
| Send the cluster version in the feed | An upstream of version 3 would not, and a leaf uploads through those too. |

**Cost.** A leaf that has queued a write cannot be rolled back to version 3. Under a leader of version 3, a leaf sends one upload a minute twice.
Until the rise, the protections of the lineages and of `SentAfter` are off.

**Tests.** The fixture `186963a6.tar.gz` has an uploaded, a rejected and two pending writes. `TestDataDirectoriesOfEachReleaseOpenWhole` and `TestBackupsOfEachReleaseRestoreWhole` open it.
The scenario `version-3-upgrade` queues writes with both commands on leaves of both versions after every step of a rolling upgrade.
