# Voters ran on an earlier volume without a warning

**Found by** an independent model tester. Three voters moved to larger volumes, and a reboot with a stale `fstab` mounted the earlier ones.
A read returned an overwritten value, and a log index was issued twice.

**Cause.** A mounted volume needed only the right label, so that a rolled-back disk could repair itself. Its outdated [token](bug-start-on-empty-mount.md) was renewed.

**Fix.** A voter whose log is on such a volume writes a loss record, and so copies from its peers before it votes. The previous token stays as `former-token-*`
until the node is ready. If that volume returns before then, the voter has acknowledged nothing meanwhile, and continues on it.

**Failed attempts.** Waiting for the latest volume would need an operator for each rolled-back disk. A plain loss record outlived the return of a log volume,
because it is on another disk, so one wrong boot of a majority needed a restore. That record now names its cause, and the return removes it.

**Cost.** To run a majority on such volumes on purpose, the operator must delete `token-*` before the first start. Afterwards only a restore helps.

**Test.** `TestVotersWithEarlierVolumesAreLost` in `node`.
