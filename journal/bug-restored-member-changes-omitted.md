# `log read` omitted the member changes that a restore had kept
Area: backup

**Found by** an independent model tester. After a restore, `log read --members` printed two changes from the backup. `log read` printed only the appended events around them.

**Cause.** That part of the log serves only watches of appended events, and a node adds the member changes only to a watch that includes puts.

**Fix.** With no prefix, the command reads the member changes of that part in a second watch, and merges them by log index.
Adding them on the node was rejected, because `--events-only` of an earlier build would then print them.

**Cost.** An admin's read scans that part twice.

**Test.** `TestLogReadAfterRestorePrintsTheKeptMemberChanges`.
