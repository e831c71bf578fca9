# The lock embargo stopped consumer groups in silence
Area: locks

**Found by** an independent model tester. After one lock with a TTL of an hour and a succession that lost writes, `consume` printed neither an event nor an error. `put --if-missing --ttl 24h` was refused too, although the manual says that it is no lock.

**Cause.** The embargo refuses each conditional put with a lease, and a group takes a partition with one. It repeats that refusal for ever.

**Fix.** The keys of groups are no locks. Each commit of a member is guarded by its owner key, so a member of the lost writes commits nothing in the successor. The other choice, to report the wait, would have kept groups from reaching their explicit error at the gap.

I first exempted the put with a long TTL too. Another independent model tester showed that `recover --lock-ttl 1h` then no longer kept a second caller from such a key, if it serves as a lock.
So that put still waits, and the manual now says so.

**Cost.** If a recovery finishes within the TTL of a group, 10 s by default, the handler of a member that is cut off can still run beside that of its successor, as after a pause.

**Tests.** `TestEmbargoDelaysEveryConditionalTTLPutAndNoConsumerGroup`.
