# A JSON call failed after an error on the same connection
Area: clients

**Found by** repeated runs of the tests. `TestDifferentialJSON` failed once with "connection reset by peer", in the call that follows one to an unknown path.

**Cause.** The gateway enables full duplex for every call, so `net/http` does not discard an unread body before the response. It does so after the handler,
which starts a background read that collides with the read of the next request, and the server drops the connection. The response had not announced that,
so a client that reused the connection before it noticed the close lost its next call. An unknown path and a long malformed body both leave the body unread.

**Fix.** An error response has the header `Connection: close` if the request's body has not been read to its end. A successful unary call reads all of it.
A stream that ends after its first response, while its request is still open, is unchanged, because its headers have been sent.

**Cost.** None, since the connection was closed before too.

**Test.** `TestErrorResponseAnnouncesWhetherItsConnectionCloses` in `internal/server/etcdapi`.
