# `member update --file /dev/stdin` refused a complete entry
Area: operation

**Found by** an independent model tester. The command said that an entry "omits read" although it stated it.

**Cause.** The [check for omitted grants](bug-member-file-drops-grants.md) read the file a second time, when the pipe was empty.

**Fix.** The file is read once, and both checks use that content.

**Test.** `TestMemberUpdateReadsItsFileFromAPipe`.
