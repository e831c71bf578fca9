# `recover --from` with a pipe retired the voters and then failed
Area: backup

**Found by** an independent model tester. `recover --from <(gpg -d FILE)` verified the backup, retired every voter, and then called the backup invalid.

**Cause.** The command opens the path twice, to verify the backup and to send it.

**Fix.** It refuses a path that is no regular file, before it changes anything.

**Cost.** None.

**Tests.** `TestRecoverRefusesABackupThatItCannotReadTwice`.
