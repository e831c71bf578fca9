# A connection continues on a new socket
Area: transport

## Problem

A message that takes longer than a socket lasts never arrived. Version 2 kept the chunks of an interrupted message, and offered their hashes on the next stream.
Each attempt was executed again, so that failed if the value changed, within a transaction, and on sockets that carried under 40 KB. Backups and the backfill did not have it.
It needed code in the client, the server, the feed and the framing.

## Options

| Option | For | Against |
|---|---|---|
| Extend the chunk offers | No change to the transport | It cannot help a value that changes, and each user needs its own code. |
| Resume the bytes beneath TLS, with a token | No handshake. A prototype passed the cases on direct TCP. | The token travels in plaintext, through relays too. Whoever sees it first can take the socket's place, or end the connection. Preventing that takes a challenge, and so a round trip. Relays, dial-backs, admission and removal each need a second path. |
| **Resume the multiplexer's bytes above TLS, after an ordinary handshake** | Both ends prove their keys again. The dial race, relays, admission and removal apply unchanged, and either end may dial. | Three round trips and about 4 KB, as for any new connection. An incomplete record is sent again, but the [send window](send-window.md) keeps records short. |

The last won. The hello names a session ID from the TLS exporter of the first socket. The acceptor looks for it only among the connections of that key and boot ID,
so the ID alone resumes and ends nothing.

## Which connections wait

A connection that waits delays whoever could use another peer. So only one with a transfer waits, and a refused dial ends it.

A fast transfer resumes after a reset, but not after silence or an address change. Its window can hold 4 MiB, which would block a new path of 128 kbit/s for four minutes.
So roaming and failover on fast links take the same steps as before.

Two voters never resume. They detect a crash by closed connections, and have a second path instead. A voter whose sockets end within one event cannot backfill it,
which is a [limit of its link](../docs/sizing.md#links).

## Races

- The old socket can deliver buffered bytes after the offer. The reader skips them on the new one.
- A pong beyond the offered offset would make the peer discard bytes that it must send again. So an end closes its socket before it reads the offset.
- If both ends dial, each could close the socket that the other has chosen. The lower key refuses the other's offer while its own is in flight.
- A resumed connection can deliver an abandoned write. The [write fence](write-fence.md) refuses it, as it does on any slow path.

## Results

On real processes, each of these failed before and passes now, in one or two runs: a read of 400 KB on sockets that end after 25 KB; a read and a transaction whose value is replaced at each break;
a backup on sockets that end after 200 KB; and four reads of 400 KB from seven voters at 128 kbit/s with a reset every 15 s, in under 46 s.

The chunk offers are deleted for requests and watches, where an offer from a peer of version 2 is ignored. We deleted them from the feed too, and had to put them back:
without them `TestMajorityResumesAfterACopyOnATruckLink` fails, because a voter copies from another voter. They also keep a leaf of version 2 catching up.
That attempt showed that a leaf left its upstream during each resumption, because the connection counted as stalled.
