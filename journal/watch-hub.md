# Watches: the log is the only history
Area: clients

Replaced later: the bounds on memory, by [read-memory](read-memory.md).

## Problem

A watch must deliver every event in order or fail explicitly, for 10,000 watchers at 30,000 writes a second, and a watcher that stops
reading must cost nobody anything. etcd's reported gaps came from having two sources of events: a compaction notice that did not fit
in a full queue, and a snapshot restore that bypassed the watchers.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Every watcher reads the log by itself | Measured as the replay path: about 0.3 µs per change per watcher with no match. By arithmetic, 90 cores for 10,000 watchers at 30,000 writes/s. | Kept for catching up only |
| The store's apply loop pushes to watchers | Matching and decompression would run on the commit path, and a snapshot install is a second path to get right | Not built |
| One dispatcher follows the store and reads the log | Table below | Chosen |

The dispatcher has one response to every problem: it drops the subscription and records the index through which the queue was
complete. The watcher subscribes again and replays the log from its own cursor, checking that each batch continues the last. So a
full queue, a snapshot install, retention and a read error all end in the same code, which either has the events or returns an error.

A watcher subscribes first and then replays up to the subscription's start. The other order (replay until caught up, then join) may
never finish under load, because the dispatcher is always one batch further.

## Dispatch

`go test ./internal/state/watch -run '^$' -bench .`: batches of 100 compressible 1 KB puts, each watcher on its own prefix. One run on a
32-vCPU EPYC at a load average of 1 to 2.

| Watchers | Share of changes that match | Dispatcher time per change |
|---|---|---|
| 1 | almost none | 0.10 µs |
| 10,000 | 1% | 0.80 µs |
| 100 | all | 1.6 µs |
| 10,000 | all | 2.8 µs |
| 100,000 | all | 6.0 µs |

One put reaches 10,000 watchers of the same key in 18 ms, before any network cost. A replay from memory costs 0.29 µs per change with no
match and 1.5 µs with every change matching (load average 140).

- **Values are decompressed only for a match.** The dispatcher decodes a batch's keys and indexes and opens a value block only if a
  watched change is in it. The first and third rows show what that saves when little is watched.
- **One interval tree serves keys and ranges**: a treap with the greatest end in each node. A hash map for single keys would be faster,
  but the second row puts the whole lookup at a few percent of a core at 30,000 writes/s, so it was not worth a second structure.
- **An event is copied out of its batch once** and shared by its watchers. Aliasing would let a 100-byte event pin a 512 KiB batch.

## Memory

A limit for each watcher (4 MiB) does not bound 10,000 stalled watchers on different keys. A global byte count would charge a shared
event once for each watcher and evict healthy ones during a fan-out. Instead the hub counts each event once, ends an epoch every
32 MiB, and drops any queue that still holds an event from before the previous epoch. All queues together stay near 64 MiB with no
reference counts. A blocked watcher also holds the response that it is sending: about 256 KiB, or one entry's matches if that is more.

## Progress requests

etcd answers a progress request with one notice for the whole stream, and ignores the request while any watch lags. Here each watch has
its own cursor. One revision that is at or after every event sent, and not after any cursor, exists only if the fast watches wait for
the slow ones. So each watch sends its own notice, which clientv3 treats the same way.

## Known gap

clientv3 resumes an idle watch at its last event, which may be hours of log ago. A watch of one key that has not changed skips the
replay, because the store proves that there is nothing to deliver. A range cannot, since deleted keys leave no trace in the store, and
replays are not shared between watchers. They are limited to a quarter of the cores.
