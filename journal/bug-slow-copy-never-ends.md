# A majority never resumed if its last voter had to copy over a slow link
Area: consensus

**Found by** an independent model tester. A voter returned over 4 Mbit/s while another was down, and lacked values of 1 MiB. The term rose every 2 s, and no write committed.

**Cause.** A copy with no leader ends after 1.5 s without progress, so that a source with a hung disk cannot keep a voter out of the elections.
Only whole entries and chunks counted as progress. The voter therefore abandoned each value, elected a leader, and was told to copy again.

**Fix.** Each 32 KiB that arrives is progress. Single bytes do not count, because a source with a hung disk still sends heartbeats.
The link therefore had to carry 175 kbit/s, until [a later change](bug-voter-on-truck-link.md).

**Cost.** None was measured. A voter stays out of the elections for as long as its copy advances, as it did with small values.

**Test.** `TestMajorityResumesAfterACopyOnASlowLink` in the simulation. Its first version passed without the fix: it had one queue for all connections,
so the voter heard nothing from its peer, and a voter with no contact never ends its copy.
