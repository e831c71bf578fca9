# A repeated `recover --add-voters` reported a loss that had not happened
Area: consensus

**Found by** an independent model tester, who interrupted the growth of a sole voter after its retirement, and ran the command again.

**How it showed.** The second run said that acknowledged writes may be lost. The successor then granted no lock for a minute, and every consumer ended at the gap.

**Cause.** Only a voter with a leader counted as having every write, and a retired voter has none.

**Fix.** If a participant has retired for a lossless plan, and the new proposal has the same participants and members, the command carries out that earlier plan instead of superseding it.

**Option that lost.** A new plan with no embargo would supersede the first one. Readers treat every such plan as lossy, because the previous release set no embargo for `--supersede` either.

**Limit.** A repetition with other new voters, or with `--log-index`, is a new plan, and still states a possible loss.

**Test.** `TestRepeatedGrowthContinuesItsLosslessPlan`.
