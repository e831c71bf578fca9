# A watch was told that events were gone which reachable voters held
Area: storage

**Found by** two independent model testers. The client's node was a follower that had joined after the events. In one case the client had no direct path to the leader, and in the other
the leader had a shorter retention. `log read` omitted the events and exited 0.

**Cause.** After its node's refusal, a watch tried only the leader, and reported that refusal even if it did not reach the leader.

**Fix.** It then asks every other voter that it reaches within 1 s. Unless a voter has refused too, the error is `ErrUnavailable`.
Waiting for a voter instead was rejected: a `Mirror` on an offline leaf needs the error to reload.

**Cost.** The report of a real compaction takes one round trip for each voter, and 1 s more if one is down.

**Test.** `TestWatchIsCompactedOnlyIfTheVotersLackItsStart` in `rpc`.
