# A JSON stream ignored a malformed request and all that followed it
Area: clients

**Found by** an independent model tester. [The first fix](bug-json-refusals.md) covered only a stream's first request.

| How it showed | Cause | Fix |
|---|---|---|
| After a malformed later request, a keep-alive stream ended with no error, and a watch stream created no further watch. | etcd's routes treat a decoding error like the end of the body. | The gateway's decoder records the error. The stream answers the earlier requests, and ends with `InvalidArgument`. |
| A malformed chunked watch got status 400, and the next call on its connection was reset. | Only a body of known length was discarded. | The gateway discards the rest of every body. |
| A malformed put of several megabytes got a reset instead of its error. | The body of a unary call was not discarded. | The same. |

**Cost.** The watches of such a stream end, whereas etcd continues them. If a client does not end its body, the end of the response waits
for 5 s, or 100 ms on a well-formed chunked stream, and the connection then closes.

**Tests.** `TestMalformedLaterRequestEndsItsStreamWithAnError`, `TestMalformedChunkedStreamKeepsItsConnection` and `TestLargeMalformedPutGetsItsError` in `etcdapi`.
