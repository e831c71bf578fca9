# After an etcd Compact, the removal of the only voter with the older log was accepted
Area: clients

**Found by** an independent model tester. All voters ran the first release, this release's `member remove` succeeded, and 0 of 5 events remained.

**Cause.** [The client's check](bug-client-removal-unchecked.md) asks with a watch. After a Compact, every voter of version 1 refuses that with the same index, so all logs looked equal.

**Fix.** The client watches again from that index, which shows a log that starts later. It then reads at index 1, whose refusal names the same index after a Compact.
The start of such a log is unknown, so that voter's removal needs a complete upgraded voter. The client cannot [ask the feed](bug-compact-hides-withheld-log.md), which serves only nodes.

**Cost.** After a Compact, the removal of a voter needs `--force` while no other voter is upgraded.

**Test.** `TestEtcdCompactDoesNotHideTheOnlyHolderFromChangeMembers` in `client`.
