# A leaf with megabytes of prefixes could not resume a snapshot
Area: feed

**Found by** a model tester, by reading. It was reproduced in a test of the feed, and not on real processes.

**How it showed.** After an interrupted snapshot, the upstream refused the leaf's cursor as too large at every attempt.

**Cause.** The limit allowed for one member list, but a cursor holds the prefixes up to three times.

**Fix.** The limit is three member lists.

**Cost.** A faulty child can make its upstream buffer three times as much. An upstream of the first release keeps its limit.

**Test.** `TestLeafWithLargePrefixListResumesItsSnapshot`.
