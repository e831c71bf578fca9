# An offline `log read --local` hung after a restart
Area: clients

**Found by** an independent model tester. A leaf gained a prefix after the voters' retention had passed its start, went offline and restarted.
The read printed none of the five events that the leaf held.

**Cause.** A node forgets at a restart that no peer can fill a gap, and readers wait until the voters have said so again. Storing that verdict would not be enough:
a leaf that goes offline during a backfill blocks its readers in the same way.

**Fix.** `log read --local` with no start sets the new watch option `EndAtOfflineGap`, one bit of a version 2 request. If the node has no leader after 5 s at
a gap, it names the next index that it holds. The command continues there, and at the end names the range that it could not check and exits with 1. It does the same if its node
lacks a range and no voter is reachable. Other watches still wait, because a consumer must not skip what the cluster may have.

**Cost.** Each such gap delays the read by 10 s, or 5 s with `--events-only`.

**Test.** `TestLocalLogReadPassesAGapThatAnOfflineLeafCannotCopy`.
