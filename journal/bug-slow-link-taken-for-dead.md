# A slow link was taken for a dead one
Area: transport

**Found by** four independent model testers, on links of 96 to 512 kbit/s.

**Symptom.** A read of 100 KB never succeeded, an upload restarted without end, and one 60 KB value stopped a leaf's feed for good.
So did a long member list, and a snapshot on a link that reset every 15 s.

**Causes.** Timeouts counted whole frames of 32 KiB, and the join's covered its whole reply. A sender's pings waited behind its own data. Each voter was asked
for its own copy of the member list. A snapshot resumed only after a chunk of 1 MiB.

**Fix.** The socket times the parts of each TLS record. A record that arrives slowly is progress for every stream of its connection, and the receiver
reports it with receipts. Counting all bytes instead would let a peer's pings hide a one-way failure. Only one member list is downloaded at a time, and the
chunks of snapshots and watches start at 32 KiB.

**Left.** A single message that needs longer than its connection lasts has [its own entry](bug-message-outlasts-connection.md). An abandoned response is not cancelled, though a slow link no longer causes one.

**Cost.** One message kind in protocol version 2. A connection that dies within a slow transfer is reported as stalled up to 500 ms later.
It is closed after the same silence as before.

**Tests.** `TestClientFinishesLargeTransfersOnASlowLink`, `TestNewClientDownloadsOneMemberList`, `TestWatchCatchesUpOnASlowLinkThatResets` and
`TestLeafCatchesUpOnASlowLink` in the simulation.
