# Ambiguous input was accepted in silence
Area: operation

**Found by** an independent model tester. `role = 1` made a voter, `Admin = true` overrode `admin = false`, and an address forged a row of `member
list`.

**Cause.** The TOML decoder ignores letter case and accepts numbers, and neither addresses nor output were checked.

**Fix.** Such files and hosts are refused, and output escapes control codes.

**Cost.** A file that relied on either must be corrected. Stored member lists still load.

**Tests.** `TestAmbiguousInputIsRefused`, `TestInvalidHostIsRefusedAsInputButDecodesFromAStoredList` and `TestTableCellCannotForgeARow`.
