# Voters below version 4 gave the archive's commands an unclear error
Area: backup

**Found by** an independent model tester. `archive register` reported "request has the unknown kind 40", and `archive` an unknown message type.

**Cause.** An older node refuses what it does not know as an invalid argument.

**Fix.** The client recognizes both messages, and asks for the upgrade.

**Test.** `TestArchiveRequestToAnOlderNodeAsksForAnUpgrade`.
