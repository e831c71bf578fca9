# With a wrong clock, a client's first write got an unknown outcome in a failover
Area: writes

**Found by** an independent model tester, with a clock that was 2 minutes behind the leader's.

**Cause.** A first write opens its session, and the leader refused that beyond a skew of a minute. The client then opens one explicitly, but not once an attempt has had no answer.

**Fix.** The leader accepts a skew of 30 minutes. It remembers a session whose time is ahead until 3 minutes after that time, so such a client cannot raise the horizon above the others' times.

**What is left.** A time below the horizon equals that of a late duplicate. So a clock that is over 3 minutes behind those of the other clients still gets the unknown outcome, as does one that is 30 minutes ahead.
An explicit open for every client would end that, and cost each a round trip.

**Cost.** A client whose clock is ahead holds one of the 100,000 records of openings for up to 33 minutes.

**Test.** `TestWriteFromAWrongClockOpensItsSessionOnce`.
