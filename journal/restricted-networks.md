# Proxies, port 443, and a check from the truck
Area: transport

**Problem.** A model tester put trucks into network namespaces. `HTTPS_PROXY` was ignored, and `dial_proxy = "http://..."` failed with `too many colons in address`. A load balancer that terminates TLS,
or only expects a ClientHello, ended each connection with `EOF`, because the plaintext preamble comes first. With no voter reachable, `ping` printed key digits and no address.

## Decisions

**A WebSocket carries the unchanged conversation,** preamble and TLS included. The library is `coder/websocket`, which has no dependencies and takes a context.

| Option | Why it lost |
|---|---|
| Move the preamble into the ClientHello | It passes a balancer that inspects, but not one that terminates. A refusal would no longer be free of TLS work. |
| A second listener and setting for WebSockets | The first bytes already tell `PLOG`, `GET` and a TLS record apart. |
| The library's `net.Conn` as it is | Its `Close` waits for the peer's close message, and the transport closes dead links while it holds its mutex. Ours closes the socket first. |

**The outer certificate is not verified.** The inner TLS pins the node's key, and the outer layer carries only what plain TCP shows to everybody. A check would lock out a truck whose clock
has reset, which has no root certificates, or whose firewall inspects TLS. The certificate of an `https://` proxy is verified, because its password depends on it.

**The wire form of the address is `[URL]:443`.** A process of version 2 refuses a whole member list or address record that has anything but `host:port`, so one `wss://` address would have stopped
every old follower. It accepts any text as a host, though. A follower and a leaf of 5ff527e followed such a list and matched in `verify`, and that release's `ping` reported `no such host` for the one address.

**`HTTPS_PROXY` is a second route, and `dial_proxy` the only one.** Most programs send everything to the proxy of that variable. Here an upgrade would then have moved a site's feeds through a proxy that was meant
for `apt`, and cut a truck off from its depot's LAN. So the direct dial starts first, and the winner starts first next time. A refusal on an address that was last reached directly returns at once,
because clients use it to detect an exited leader. Voters ignore the variable. The cost: a firewall that accepts every connection and then drops it wins the race, and needs `dial_proxy`.

**`netcheck` sends a link query and no hello.** A hello with the node's key would be refused as a duplicate of the running node, or replace its connection. To see whether a quorum is behind a relay,
it asks to rotate a random key, which a voter refuses with a signature only after a read round.

## Figures

The tester's scripts, with tinyproxy 1.11 and HAProxy 2.6, and one run each on a busy machine:

| The leaf's only way out | Before | Time until it has the latest write |
|---|---|---|
| A CONNECT proxy, for one leaf by `HTTPS_PROXY` and one by `dial_proxy` | Never | 0.9 s |
| Port 443, TLS terminated | Never | 0.4 s |
| Port 443, passed through after a ClientHello | Never | 0.8 s |

The throughput of a WebSocket was not measured. Its dialer masks and copies every byte through a buffer of 4 KB, so it is meant for trucks and not for the links between sites.

## Wrong guesses

- A token dropped the feed server flag of its seeds, so a truck that could reach only a feed server tried only the voters. The test with a real balancer found it.
