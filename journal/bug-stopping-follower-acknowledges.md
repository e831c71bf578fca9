# A stopping follower acknowledged an etcd write that it had not applied
Area: feed

**Found by** an independent model tester, on real processes.

**How it showed.** A lagging follower got SIGTERM and acknowledged a put at revision 203. After its restart, a serializable read returned the old value at 78.

**Cause.** `makeVisible` assumed that a stopping node serves no further read. A voter catches up before it serves one, but a follower or leaf does not.

**Fix.** A write that is still unapplied after the 0.5 s of a shutdown fails with `etcdserver: server stopped`, an unknown outcome.

**Rejected.** Storing the promised index, and refusing reads below it after the restart: a truck that restarts offline could read nothing.

**Cost.** The caller of a follower or leaf that stops while it lags must retry with its request ID to learn the result.

**Test.** `TestStoppingFollowerDoesNotAcknowledgeAnUnappliedEtcdWrite` in the simulation.
