# A graceful restart of a voter dropped the replies to committed etcd writes
Area: clients

**Found by** two independent model testers, who restarted the voters one at a time as the runbook says.

**How it showed.** The etcd writes in flight on the stopping voter waited for 1 s and failed with `Unavailable`, although all had committed.
The npm package `etcd3` retries by itself, so a claim that had applied returned `succeeded: false`.

**Cause.** A voter stops consensus first, so its store applies nothing more. A forwarded write then waited 1 s to become visible there.
The listener's drain also takes 1 s and had begun earlier, so it closed the connection just before the reply.

**Fix.** Once the listener stops, that wait ends after 0.5 s (`shutdownApplyTimeout`), and a voter sends the result.
A follower or leaf [returns an unknown outcome instead](bug-stopping-follower-acknowledges.md).

**Test.** No Go test covers the voter's reply. The testers' three reproductions, which are not in the repository, pass on real processes.
