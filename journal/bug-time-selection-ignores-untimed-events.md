# Reads by time took an event of version 1 for a very old one
Area: backup

**Found by** an independent model tester. `log read --archive --since` omitted such events and the gaps before them with exit code 0, and `log read --until` printed them for any time.

**Cause.** They have no time, which both compared as 0. The cluster's `--since` and `restore --through-time` already refused that case.

**Fix.** The archive's reader fails unless a later write with a time precedes `--since`. `--until` fails at a selected event with no time.

**Cost.** `--until` over such events needs `--through-index` instead, also where a later write would prove that they are early enough.

**Tests.** `TestReadSinceATimeFailsIfAnEventWithoutOneMayFollowIt` and `TestReadUntilATimeRefusesAnEventOfVersion1`.
