// Package wal is the segmented log that holds a node's Raft entries and hard state.
//
// Promises:
//   - What Append wrote before a successful Sync survives a crash. Of the rest, a
//     prefix survives. The recovered term is never below that of an Append whose
//     entries survived.
//   - Damage to synced data is ErrCorrupt, from Open or from the read that meets it.
//   - After a failed write or sync, or a read that finds damage, nothing more is
//     written or reported as synced. Reads continue.
//   - Readers never wait for a write or a sync, and each Read returns entries of
//     one version of the log.
//   - Memory use does not grow with the number of entries in sealed segments.
//   - Committed entries at or below the base may stay readable as history. It can
//     have gaps, which a read reports and never crosses. Damage there makes a gap.
//   - A repair keeps each intact committed entry, and copies only those of damaged segments.
//
// Callers must not open one directory twice, and must acknowledge an entry only
// after Sync. Readers see an entry before it is synced.
//
// # Files
//
// All integers are little-endian, and all checksums are CRC32C. The byte diagrams are in format.go, history_manifest.go
// and marker.go.
//
//   - manifest: Log ID, first segment, the index and term before the first entry, and the hard state at that point.
//     Replacing it commits a compaction or a reset.
//   - "<16 hex digits>.segment": Records. The numbers are consecutive. The highest may be an empty spare; those below
//     the manifest's first segment await deletion, or their renaming to history.
//   - history: The history manifest: the node's filter, where the history starts, and each history segment with its
//     index range. Replacing it commits a change of the history.
//   - history-copy: A copy of the history manifest, which replaces a missing, damaged or unreadable one.
//   - "<16 hex digits>.history": A sealed segment of the history. If it was copied from a peer or a backup, its number
//     has the highest bit set.
//   - *.tmp: An interrupted creation, removed at the next start.
//
// A segment gets its full size when it is created. Sizes start at 256 KiB and grow with the write rate and the size of
// the log, up to 64 MiB (8 MiB on leaves and relays), or more if one entry needs it. A limit for a small disk or
// retention is rounded down to a whole number of the recent large entries. The spare is created in the
// background when the active segment is half full. While syncs average 64 KiB or less, the spare is also filled with
// zeros: syncs get faster, and the bytes written double.
//
// # Recovery
//
// A start reads the first 1,040 bytes of each sealed segment and scans at most the last two files. It then rewrites the
// records after the last sync record, zeroes the rest of the active segment and syncs, because pages of a failed sync
// can be in the page cache and not on disk. If the active or the spare segment has another hard link, the start first
// replaces it with a copy. So "cp -al" of a stopped node's directory stays unchanged.
//
//   - A record that lacks a whole sector or its end, with no sync record after it, is a torn tail and is trimmed.
//   - Open reports as corrupt any other invalid record in the active segment, a bad manifest, header or summary, and a
//     file that is missing, has the wrong size or belongs to another log.
//   - A bad record or slot in a sealed segment is reported by the read that meets it.
//   - Another format version with a valid checksum gives an error that names the version, and is not corruption.
//
// After corruption, or a failed write or sync, the log refuses all writes until it is opened again. These limits
// remain:
//
//   - The disk must write a 512-byte sector atomically. A sector of garbage in an unsynced tail is reported as
//     corruption.
//   - If the end of the log is zeroed or rolled back together with its sync records, or the last synced write loses a
//     whole sector before its sync record is durable, the result looks like a torn tail. The marker or the node's peers
//     detect that.
//   - Damage in a sealed segment stays unnoticed until a read or the store's scrub reaches it.
//
// # History
//
// A history segment is an ordinary sealed segment below the live log: a former live segment with its old number, or a
// copied one. The history manifest lists only the committed entries of each. A gap is any range after the history's
// start that no listed segment covers, and is not stored.
//
// A segment that is marked as events-only holds batches without their puts and deletes. One such batch may span many
// entries. If the next batch starts at a later log index, the indexes between them are a permanent gap.
//
// The next start handles a crash or damage as follows:
//
//   - During an install, before manifest is replaced: it ignores the listed segments that are still live, and repeats
//     the install.
//   - While a copied segment is written, or before it is listed: it deletes the file, and the range is copied again.
//   - After retention unlists a segment, before it is deleted: it deletes the file.
//   - A listed segment is missing or damaged: it makes a gap, copies the intact entries of that segment back into it,
//     and deletes the file. A read or the scrub that meets damage does the same.
//   - A listed segment is unreadable: it makes a gap too, but keeps the file and retries it until other segments cover
//     its range.
//   - The history manifest and its copy are damaged: it drops all history. If either of the two is unreadable, the
//     start fails and deletes nothing.
//
// A log with no history manifest has no history. If the live log starts at index 0, the listed segments are from before
// a repair, and become the history at the next install. Until then the manifest has format version 2, which earlier
// releases refuse.
package wal
