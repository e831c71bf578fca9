# `--since` skipped restored events with times after the restore's
Area: clients

**Found by** an independent model tester. The old leader's clock was 10 minutes ahead, and `log read --since` printed nothing and exited with 0.

**Cause.** For a reader of puts, the search by time took the restored range as missing, and bounded its times by that of the next entry.

**Fix.** The search reads the times of that range for every reader. A start within it then fails as any other that the log lacks.

**Test.** `TestTimeSearchSeesTheTimesOfRestoredEvents`.
