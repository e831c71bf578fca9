# With HTTPS_PROXY, one failed direct dial could cut a node off
Area: transport

**Found by** an independent model tester. A proxy that inspects TLS answers each CONNECT with 200, and then drops other traffic. After one restart of its peers, a leaf with such a proxy stayed offline.

**Cause.** The route that had last connected went first, and the proxy always connected within the 250 ms before the direct dial starts. Nothing reported the failed handshake.

**Fix.** An attempt that connects and then fails puts the other route first. That also covers a firewall that accepts direct connections and drops their data. Concurrent failures change the order once.

**Cost.** After a direct handshake that fails for another reason, the next dial starts with the proxy, and keeps it if it works.

**Tests.** `TestEnvironmentLeavesARouteWhoseHandshakeFails`.
