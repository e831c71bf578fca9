# The outbox uploaded a retry after the window of its request ID
Area: clients

**Found by** an independent model tester. A write committed but lost its reply. The application queued it at once with the same ID, the truck stayed offline beyond the window, and the write applied twice.

**Cause.** The leader evaluated a queued string ID of any age.

**Fix.** The outbox cannot tell a retry from a first attempt, and at most once comes first. The leaf refuses a window below 24 hours when the write is queued.
The leader rejects a string with no stored outcome as unknown once three quarters of its window have passed since it was queued, which is when a client stops resending.

**Cost.** A first attempt with a plain string is rejected too after 18 hours offline, or if the truck's clock is that far behind. It stays listed. A clock that is ahead lengthens the limit.

**The first version also rejected what a leaf of version 3 had queued,** whose caller knew of no such limit, as a second model tester showed. The limit now holds only for the writes of a leaf of version 4, [at any cluster version](bug-old-queued-id-applies-below-version-4.md). A retry that an earlier leaf has queued can still apply twice.

**Tests.** `TestShortWindowCannotBeQueued` and `TestQueuedStringIDIsRejectedOnceItsOutcomeMayBeForgotten`.
