# Slow relays
Area: transport

## Problem

With [240 full copies](time-budget.md#240-full-copies), 20 of the 48 that used only relays met the lag target, against 168 of the 192 direct ones. The nine relays carried 137 to 406 Mbit/s,
and some had over 30% steal. There were two causes. The relay of a circuit depended only on its target, so all depots of one feed server shared one relay. And a connection
was replaced only if it was silent: a depot could leave its feed server, but not the relay.

## Spreading

Voters and feed servers now register at every relay, so the dialer can choose. That also serves a node whose firewall admits only the third relay, and lets any relay
[wake](idle-leaves.md) any leaf. A dialer takes a relay in the server's site by rendezvous on its own key, which is the one at which it would register anyway.

That is a random assignment: 48 depots on nine relays have a mean of 5.3 and a deviation of 2.2, which is no better than the measured spread. A relay could report its load, but
the measured relays were slow from steal, which no count of circuits shows. So the balance comes from leaving.

## Leaving

A late ping through a circuit can mean a slow relay, a slow server or the depot's own link.

| Option | Verdict |
|---|---|
| Leave on any delay | A depot whose own link is full would move for ever. |
| Dial a second circuit and compare | It is the exact test, but a lane keeps one connection and both ends rank duplicates by the relay's key. It needs a new rule on both ends. Not built. |
| **Compare with the pings to the depot's other relay** | Chosen. That connection exists, and shares only the depot's link. |

The depot pings through its circuit every 200 ms. The time in which those are 50 ms late, and three times as late as the reference, accumulates. At 1.5 to 4.5 s it drains the
connection, and the feed resumes through the next relay. The random limit lets the first depots relieve the rest. Each relay that was left in the last 2 minutes doubles the limit,
which bounds the moves if the server is the slow one, or if a router with fair queueing hides the depot's own queue from the reference.

Leaves do not move. They put a small share of the load on a relay, their links have jitter of that size, and thousands would dial at once.

## Must the feed cross a separate machine?

No. `relay_only` stands for a network that admits only the relays' addresses. A feed server has a stable address too, so most such depots could dial it, if need be
[on port 443](restricted-networks.md). Where that is impossible, a relay on the feed server's machine forwards over loopback, and dialers now prefer a relay with the server's host.
A feed server that is itself a relay would save one copy in the kernel, but needs two roles for one key, which version 2 cannot store.

## Results

All are from simulated time, in `internal/replication/feed/relays_test.go`. **None of this has run on separate machines.**

| Case | Before | After |
|---|---|---|
| Twelve depots of one server, four relays in its site | one relay | several |
| The relay's uplink falls to 90% of the log rate | The depot stays. | It is within 250 ms again after 10 s, in 35 of 35 runs. |
| The depot's own link falls to that rate | | no handshake in 30 s |
| A leaf reaches only the third relay, in network namespaces on real processes | | synced after 1.0 s |
