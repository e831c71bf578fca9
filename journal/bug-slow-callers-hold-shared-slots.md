# Slow readers and paused uploads keep what other callers need
Area: clients

**Found by** independent model testers. On a follower that lacked the older log, three readers at 200 KB/s stopped every other replay for as long as they read.
A process that was paused with 16 partial JSON bodies of 1.4 MB made a leaf refuse every other put of that size.

**Cause.** A replay held its slot for the whole range that it took from another node, also while its receiver blocked. A JSON body had no read timeout. All callers without TLS share one member's limits.

**Fix.** A replay that has had its slot for a second passes it on if another waits, even during a blocked send. It closes its stream, and later continues after its cursor.
It keeps the slot within a log index, where it could not continue. A caller that has sent 64 KiB of a JSON message is disconnected after a pause of 20 s.

**Cost.** Each turn that ends early downloads up to 2 MiB again.

**Tests.** `TestBlockedReceiversPassTheirGapSlotsOn` and `TestBodyMayPauseBetweenMessagesButNotWithinALargeOne`.
