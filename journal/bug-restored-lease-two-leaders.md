# Two processes led one election after a restore
Area: backup

**Found by** an independent model tester. The old leader's renewals succeeded although its key was gone.

**Cause.** A restore deleted the keys of locks and kept their leases.

**Fix.** It ends the leases of locks, and any other lease ends at its first renewal. See [leases](leases.md#a-restored-lease-is-never-renewed).

**Cost.** Every holder needs a new lease after a restore. One new system key.

**Tests.** `TestRestoredLeaseIsNeverRenewed`, and the check `restore-lease` of the scenario `backup-restore`.
