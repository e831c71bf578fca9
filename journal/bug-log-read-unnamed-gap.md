# `log read` omitted a range that it did not name
Area: clients

**Found by** an independent model tester's history checker, with no fault. Retention overtook a slow reader, whose output jumped from log index 2011 to 2842.
The command failed, but its error named 2351 as the next available index.

**Cause.** After a gap, the command resumes at the next available index. If retention had dropped that too, it took the second gap for the start of the log,
which it names only if there was no earlier gap.

**Fix.** Every gap after the first is an error too. On real processes, 25 reads with a gap then left no range unnamed.

**Test.** `TestLogReadNamesARangeThatRetentionDropsAfterAGap`.
