# A majority does not resume if its last voter returns over 128 kbit/s
Area: consensus

**Found by** an independent model tester, from the code of [an earlier fix](bug-slow-copy-never-ends.md). It is only partly fixed.

**Cause.** A copy with no leader ends after 1.5 s without progress, and only whole frames of 32 KiB counted. One takes 2 s at that rate.

**Fix.** Each 4 KiB that arrives counts, also within a frame. In the simulation, where each connection has 128 kbit/s of its own, writes now resume, even with a reset every 15 s.

**Left.** On real processes whose connections share one such link, with a queue of 200 ms, no write committed within 100 s (`voter_on_truck_link`).
The voters' control traffic took about 40% of what the link delivered. The leader sent the missing value as one append, and resigned after 4.5 s, because its timeouts
assume 1 Mbit/s. Each copy that followed ended after 1.5 s.

| Attempt | Result |
|---|---|
| A leader that cannot be replaced waits 2 minutes longer for a commit | It still failed. |
| In addition, a copy may go 12 s without progress | It still failed, and I did not find out why. |

**Cost.** None was measured.

**Test.** `TestMajorityResumesAfterACopyOnATruckLink` in the simulation.
