# A read with a start time reported a missing range as empty
Area: clients

**Found by** an independent model tester. `log read --since 10m` on a leaf printed one of four writes and exited with 0, and `undo` then restored a wrong value.

**Cause.** The time search returns some index of a gap, so that the watch fails there. If the request ended below that index, the node answered that it was complete with no events.
The client makes such bounded requests itself, when it asks the voters for the start of a leaf's log.

**Fix.** If the result is a missing index above the request's end, the search runs again from that end. So a result above the end is always proven.

**Cost.** One more search in that case. A request that ends within a gap now fails, unless a later entry proves that it is too early.

**Test.** `TestTimeSearchPassesTheEndOfARequestOnlyWithProof` tries every start time with every end.
