# A token or JSON member file with a byte order mark was refused
Area: operation

**Found by** an independent model tester. Windows PowerShell redirects output as UTF-16, and the errors named another cause.

**Cause.** Only the TOML decoder converted the text. The token parser and the test for JSON saw the raw bytes.

**Fix.** `configfile.ReadFile` converts every file that it reads, key files too, and `join -` converts its input with the same function.

**Cost.** None.

**Tests.** `TestTokensAndMemberListsMayHaveAByteOrderMark`.
