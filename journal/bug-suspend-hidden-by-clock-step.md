# A backward step of the wall clock could hide a suspend
Area: locks

**Found by** a model reviewer, by reading. It was not reproduced on a suspended machine.

**Cause.** Leases, `MaxStaleness` and the feed's staleness took the larger of the monotonic and the wall clock. The first stops in a suspend,
so a backward step of the second hid it.

**Fix.** The package `suspend` adds the difference between Linux's boot clock and its monotonic clock, which no step changes.
An upstream also no longer passes a forward step of its own clock on to its children's fresh time, which it did until their next ping.

**Left.** Other systems still rely on the wall clock. A forward step still ends a healthy lease early, because the pause of a virtual machine looks the same. No test shows that.

**Cost.** Two system calls for each check.

**Tests.** `TestElapsedTimeIncludesOnlyLaterSuspends` and `TestJumpOfTheUpstreamDoesNotAdvanceTheFreshTimeOfItsChild`.
