# One leader change failed writes of a backlog a minute later
Area: clients

**Found by** an independent model tester. Of 280,000 pending writes on a link of 1 Mbit/s, 16,163 failed with "session has expired" while the cluster was healthy.

**Cause.** A session took its opening time when its first write was queued, and the leader refuses a time that is a minute old. Those writes should then have moved to a new session.
But the leader change had started their retry timeout, and this path did not restart it at the client's last success, as the other refusals do.

**Fix.** A session takes its time at its first send, and a write that changes its session counts its outage from the last success.

**Cost.** None. The second session of a long backlog is no longer uploaded twice.

**Tests.** `TestSessionIsOpenedWithTheTimeOfItsFirstSend` and `TestQueuedWriteSurvivesAHandoverAndTheRefusalOfItsSession`.
