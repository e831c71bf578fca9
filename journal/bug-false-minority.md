# A distant client reported a minority while the majority was healthy

**Found by** an independent model tester, with one voter cut off and round trips of 200 and 245 ms.

**Symptom.** Every command failed with "the reachable voters are a minority".

**Cause.** The verdict ignored voters whose dial was still running, and needed only 100 ms. A dial takes four round trips, so a slightly
more distant majority always came too late.

**Fix.** There is no verdict within four round trips of the connection to a minority voter, or while another voter has completed TLS and is
about to answer. A minority view ends the delay of the other seeds' dials. A learner that knows no leader no longer prevents the verdict.

**Cost.** A new client that is over 75 ms from a real minority gets its refusal later than 0.7 s. A client beside the minority, with the
majority over 350 ms away, can still fail a request that starts before its first connection.

**Test.** `TestNearMinorityDoesNotFailWritesToADistantMajority`.

**The learner.** Another tester cut off a voter together with a learner that was still downloading its snapshot. A write there was refused after 5.1 s instead of 0.7 s.
A node with no stored member list never reports a minority, and one such node overruled the others in the client. No Go test is known to cover that; the tester's reproduction passes on real processes.
