# The fault tests omitted the faults that lost writes
Area: testing

**Found by** an independent model review. No episode had both a voter change and a lost disk, and in `reference` no node changed its address during an
outage.

**Cause.** The checks could only demand that the cluster resumes, so they avoided faults after which it may refuse.

**Fix.** An oracle knows when a refusal is correct, and offline nodes return at a new address. See [recovery-checks](recovery-checks.md).

**Cost.** None.

**Tests.** `TestSeeds`, and the scenarios `random-faults` and `reference`.
