# A distant client reported a minority while the majority was healthy
Area: clients

**Found by** an independent model tester, with one voter cut off and round trips of 200 and 245 ms.

**Symptom.** Every command failed with "the reachable voters are a minority".

**Cause.** The verdict ignored voters whose dial was still running, and needed only 100 ms. A dial takes four round trips, so a slightly
more distant majority always came too late.

**Fix.** There is no verdict within four round trips of the connection to a minority voter, or while another voter has completed TLS and is
about to answer. A minority view ends the delay of the other seeds' dials. A learner that knows no leader no longer prevents the verdict.

**A more distant majority.** A client beside the minority still failed if the majority was over 350 ms away, because TLS completes only after two round trips.
A completed TCP connect now postpones the verdict too, by three round trips, and so does the TLS handshake after it. The first version took the duration of any connect for a round trip.
One that had waited for the end of a partition then delayed a refusal to 1.96 s (`TestMinorityRefusesInTimeAfterAnEarlierPartition`). A fixed delay was rejected: the kernel of a paused voter
also completes a connect, so a paused majority on a local network would delay every refusal. The test failed at round trips of 400 and 600 ms before, and passes now.

**Cost.** A new client that is over 75 ms from a real minority gets its refusal later than 0.7 s. Beyond a round trip of 0.7 s no connect completes before the
refusal is due, so no rule can tell such a majority from an absent one. The error therefore says that no majority has answered.

**Test.** `TestNearMinorityDoesNotFailWritesToADistantMajority`.

**The learner.** Another tester cut off a voter together with a learner that was still downloading its snapshot. A write there was refused after 5.1 s instead of 0.7 s.
A node with no stored member list never reports a minority, and one such node overruled the others in the client. No Go test is known to cover that; the tester's reproduction passes on real processes.
