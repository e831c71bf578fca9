# A leaf never connected at a round trip of 2.6 s
Area: transport

**Found by** an independent model tester. Its outbox never drained.

**Cause.** Three timeouts did not grow with the round trip: 5 s for the TCP and TLS handshakes of a dial together, 2 s for the reply to a join, and 3 s for the ReadIndex that makes a restarted leaf readable.

**Fix.** A connect of 1 s or more restarts the timeout of its dial, once. A join waits one round trip longer. The ReadIndex of a start has no timeout, because it ends with its subscription.

**Cost.** A dial whose connect was slow and whose peer then stays silent fails after up to 10 s instead of 5 s. A dial through a relay has about four round trips and is unchanged, and a linearizable read through a leaf still ends after 3 s.

**Tests.** `TestLeafUploadsAndIsFedAtARoundTripOfThreeSeconds`.
