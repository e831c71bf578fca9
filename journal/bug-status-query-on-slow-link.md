# On a slow link, a read of the log blames a running voter
Area: operation

**Fixed** by the [send window](send-window.md) and its limit on handshakes. Six of six reads then succeeded. The rest describes the earlier code.

**Found by** an independent model tester. One of seven voters was dead, all had the same retention, and the client had a link of 64 kbit/s with a queue of 500 ms.
`peerlog log read` printed the retained event, and exited with 1 after 32 to 46 s in 2 of 2 runs:
`voter-2 has not told whether a silent voter has the part before it: gave up after 5s: node voter-2 does not respond`.
If the dead voter had the longest log, the error named a running voter instead of it. No event was lost or wrong.

The read succeeds at 128 and 256 kbit/s. It also succeeds with a build from before [the status queries](bug-voter-search-gives-up.md) of the search for a silent holder, so this is a regression.

**Likely cause.** It is that of [other transfers on a slow link](bug-burst-on-slow-link.md). A retransmission makes a connection look silent, as one error
says: `peer is silent: nothing received for 2.275s`. That starts the client's retry timeout of 5 s, which ends the query before its own timeout of 20 s.

**Attempts.** None. Ignoring a failed query would bring back a false report of a compaction, which is worse.

**Left to try.** The query could ask for the voter's log report alone instead of its whole status, or retry until its own timeout.
