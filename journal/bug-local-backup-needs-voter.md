# `backup --local` from a follower needed a voter
Area: backup

**Found by** an independent model tester. With every voter down, `get --local --node depot-1` worked, while `backup --local` and `ping` failed.

**Cause.** Those commands build their own transport, which ignored `[nodes]`.

**Fix.** The named node becomes a seed.

**Test.** `TestLocalBackupAndPingOfAFollowerNeedNoVoter`.
