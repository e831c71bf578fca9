# A new follower reported that it would never catch up
Area: feed

**Found by** an independent model tester. With 15 million keys, an empty follower reported `is_too_slow` for 40 s, and was ready after 135 s at the same write rate.

**Cause.** The sender sends four chunks a second while it builds its spool. The receiver compared that rate with the bytes that the heartbeats report as logged meanwhile.

**Fix.** The heartbeats do not count the writes of that period. The messages are unchanged, so this also corrects receivers of earlier releases.

**Cost.** A link that is really too slow is reported only after the spool is complete. Until then `seconds_left` is too high.

**Tests.** `TestFollowerIsNotTooSlowWhileItsUpstreamBuildsASpool`.
