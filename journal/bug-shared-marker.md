# Two nodes could share one `marker_file`
Area: operation

**Found by** an independent model tester, by reading.

**How it showed.** Each node would overwrite the other's marker. A marker names its key, so no disk was trusted wrongly, but a restart could count as a reboot.

**Cause.** Nothing locked the file.

**Fix.** The process locks it with `flock`, and a node with another key does not start.

**Cost.** Nodes that share a file must get their own before the upgrade.

**Test.** `TestTwoNodesCannotShareAMarkerFile`.
