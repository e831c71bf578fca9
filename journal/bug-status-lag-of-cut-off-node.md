# A cut-off leaf's own page showed a lag of 0
Area: operation

**Found by** an independent model tester. The page said "lag 0, last contact <1s" while the leaf was 16,294 indexes behind.

**Cause.** The node compared its index with the highest that it knew, which was its own, and counted its own reply as a contact.

**Fix.** The lag is unknown unless a leader has answered, and so is the contact of a node that has no upstream.

**Test.** `TestLagIsUnknownOnThePageOfANodeThatIsCutOff`.
