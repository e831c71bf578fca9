# A busy client did not notice that its lease was revoked
Area: locks

**Found by** an independent model tester. During an upload, `Lease.Done` closed 10 s after the first refused renewal, and with `ErrLeaseNotRenewed`.

**Cause.** The Go client discarded every error of a repeated renewal.

**Fix.** It [uses the node's code](bug-spare-renewal-lacks-fence.md), which reports a missing lease at once. That has no further cost.

**Test.** `TestRepeatedRenewalReportsARevocation` in the simulation.
