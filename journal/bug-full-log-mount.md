# A log mount that another program filled never freed itself
Area: storage

**Found by** a reading of [an earlier fix](bug-log-on-own-mount.md), and reproduced on a real mount. The voter reopened its storage again and again, and served
no write, although its log was almost all garbage.

**Cause.** To drop a segment, the log first writes a new manifest. The only reserve file was on the state's file system, so its release freed nothing for that.

**Fix.** A log on its own file system has a second `RESERVE`. Both are released together. The first release ignores the file.

**Cost.** The log's mount holds about 1.25 segments and 1.25 MiB more. A node without such a mount is unchanged.

**Test.** `TestLogOnItsOwnFileSystemHasAReserveUntilThatIsFull`. The recovery was also run on a real mount, filled while the voter ran and while it was stopped.
