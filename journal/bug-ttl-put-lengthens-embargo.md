# One conditional put with a long TTL made `recover` refuse every lock for 30 days
Area: locks

**Found by** two independent model testers, with `put --ttl 720h --if-missing` as a marker that removes duplicates.

**Cause.** A leased put of a compared key counts as a lock, and the longest TTL of a lock is recorded for ever.

**Fix.** A put that grants its own lease counts only with a TTL of up to 10 minutes. Ignoring all such puts would have been simpler, but a short one is a common way to take a lock.
An embargo still refuses both.

**Cost.** A program that takes a longer lock in this way must pass its TTL to `recover` as `--lock-ttl`.

**Test.** `TestOnlyAShortTTLOfAPutLengthensTheEmbargo`.
