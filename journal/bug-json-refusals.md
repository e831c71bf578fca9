# Refused JSON calls got a closed connection instead of their error
Area: clients

**Found by** an independent model tester.

| How it showed | Cause | Fix |
|---|---|---|
| Concurrent puts on a leaf got status 503, an unknown outcome, in 11 of 180 calls. | A call counted toward `receive_bytes` as a body, and again as a gRPC message. The second refusal closed the gateway's internal connection. | A call with one request counts only as a body, whose refusal is "too many requests". No call of 180 then got 503. |
| A body above the limit or the share got a connection reset. | The gateway replied and closed while the client was still sending. | It first discards the body, for at most 5 s. |
| A malformed keep-alive got status 200 and broke the next call. A malformed watch got no reply. | etcd's generated routes treat a malformed request like the end of the body, which [stayed unread](bug-json-unread-body.md). | A malformed first request gets status 400, and the gateway discards the rest of a body of known length. |

A malformed request after a valid one was [fixed later](bug-json-malformed-later-request.md).

**Cost.** The gRPC copy of a JSON request, about three quarters of its body, is no longer counted while it is decoded.

**Tests.** `TestJSONPutAtTheReceiveLimitHasADefiniteOutcome` and `TestMalformedJSONStreamIsRefusedAndKeepsItsConnection`.
