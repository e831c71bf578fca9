# Another local user could prevent a node's start
Area: operation

**Found by** an independent model tester. The node exited after that user had created its marker directory.

**Cause.** The name is predictable, and its parent is writable by everyone.

**Fix.** The node warns and runs without a marker.

**Cost.** Each restart of such a node counts as a reboot.

**Test.** `TestOnlyAnotherUsersMarkerDirectoryIsSkipped`.
