# A `localhost` address listened on every interface
Area: operation

**Found by** a reviewer of assumptions. A voter with the address `localhost:7111` listened on `*:7111`.

**Cause.** `GetListenAddress` kept the host only if it was a loopback IP address.

**Fix.** It also keeps `localhost`. Config files that were generated earlier keep their `listen_address`.

**Test.** `TestLoopbackAddressListensOnlyOnLoopback`.
