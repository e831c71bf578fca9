# `member update-seeds` as root made a config file unreadable
Area: operation

**Found by** an independent model tester. The node's next start failed, because its file now belonged to root.

**Cause.** The atomic replacement kept the mode and not the owner. A client's peer cache had the same fault.

**Fix.** Root gives the new file the old one's owner. It costs nothing.

**Test.** `TestReplaceKeepsTheOwner` in `internal/base/configfile`, which needs root.
