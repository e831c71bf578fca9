# A lost history won over a second forced recovery
Area: consensus

**Found by** an independent model tester.

**How it showed.** A second forced recovery started from disks that were older than the first. After a reboot, the voter with the
first recovery's lost history won every election, and did not exit.

**Cause.** Each recovery drew its term at random, so the later one had the lower term half of the time.

**Fix.** The term is the Unix time in microseconds, plus up to a million at random. If that is too low to follow the current term, the old rule applies.

**Cost.** The order depends on the clocks. A candidate whose clock is before the earlier recovery still draws the lower term.

A reboot before the holder has returned then showed [another bug](bug-leaders-resign-in-a-loop.md).

**Test.** `TestLaterForcedRecoveryHasTheHigherTerm`.
