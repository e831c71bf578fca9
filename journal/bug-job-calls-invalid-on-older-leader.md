# Under a leader of version 2, valid job calls were refused as invalid
Area: locks

**Found by** an independent model tester, during a rolling upgrade. A retry, a delayed put and a claim with `max_attempts` got 400 instead of 501.

**Cause.** Only a leader of version 3 knew that these requests need that version.

**Fix.** The caller converts the three refusals of that release to `unsupported`. A check of the link's version would miss an old leader behind a node that forwards.

**Cost.** None.

**Test.** `TestOlderNodeServesAClaimOrAsksForAnUpgrade`.
