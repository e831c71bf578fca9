# A silent first nameserver made every dial by name fail
Area: transport

**Found by** an independent model tester, with two mock nameservers. A client or a leaf never connected, although `curl` resolved the same name in 5 s.

**Cause.** The lookup ran within the dial's timeout of 5 s, which is also how long the resolver waits for one nameserver. Each dial cancelled its lookup
just as that turned to the second server.

**Fix.** A lookup runs for up to a minute, whatever happens to the dial, and later dials share it. If it takes over 0.5 s or fails, they use the
host's previous addresses. An answer that the name does not exist removes those.

A later tester changed the nameserver during such a lookup, and the node waited 35 s for the previous one, because a query keeps the servers with which it began.
A lookup now starts another query every 3 s, and takes the first result.

**Cost.** The first connection still takes as long as the lookup, so a command needs a `--retry-timeout` above 5 s. Its error says `no reply`, and does not name DNS.

**Tests.** `TestDialSucceedsAfterLookupSlowerThanDialTimeout` and the others in `transport/resolver_test.go`.
