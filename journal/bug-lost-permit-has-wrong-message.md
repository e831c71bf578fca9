# A founder without its permit blocked the first start, and no message said why
Area: consensus

**Found by** an independent model tester. All seven founders ran, `wait` said that six were reachable, and the seventh asked for a data directory that `init` does not write.

**Cause.** A voter with no member list sends no report, so the others cannot tell it from one that is down. Its own message was from before the permits.

**Fix.** The founders name the voters that they wait for, and point to a lost permit. That voter names the remedy, which is a new `init`. The start still waits:
six founders cannot tell this case from a cluster that has run with their permits before, so starting without the seventh could found a second history.

**Cost.** None.

**Test.** `testdata/r3_founding.txt` of the consensus core has both messages.
