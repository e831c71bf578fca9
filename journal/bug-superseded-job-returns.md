# An ended claim returned an old job over its successor
Area: locks

**Found by** an independent model tester. A job was claimed, put again, and claimed under another prefix. Both leases ended. The queue had the old value, and
the newer job was gone.

**Cause.** A returning job gave way only to a key that existed at that moment. The newer job was out of the queue, and then found the old one in its place.

**Fix.** Each claim also records itself as the newest of its job's key, and only the newest claim returns its job.

**Cost.** One more system key for each claimed job.

**Test.** `TestSupersededJobDoesNotReturn` in `internal/state/kv`.
