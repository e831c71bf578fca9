# A death just after a vacant seat was filled blocked every voter change
Area: consensus

**Found by** an independent model tester. A new voter took the vacant seat in a list of three, and one of the two others died before it had signed that change. Writes continued,
but no learner was promoted, and `member remove --force` said that half of the previous voters must first sign.

**Cause.** The link needed two signatures of {a, b, vacant}. Every majority of a new list was assumed to hold that many, but {a, new} holds one.

**Fix.** A vacant seat does not count in the half, for a link and for the bridging of a gap.

**Cost.** One key of such a list, not two, can mislead a process whose newest list it is. A process of version 3 still needs two signatures.

**Test.** `TestEveryMajorityCompletesTheLinkThatFillsAVacantSeat`.
