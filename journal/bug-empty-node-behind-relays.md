# An empty node that reached only relays never adopted a succession
Area: consensus

**Found by** an independent model tester, in [the final check](final-check.md#what-it-found). An erased leaf never rejoined after two successions.

**Cause.** A node without a member list adopts a chain on the word of a seed voter or follower, or if one of its seed voters has endorsed the first step. Its seeds had all joined later.
It could reach them only through a relay, and a relay opens no circuit for a process with another cluster ID. The relay's own word must not count.

**Fix.** Before the chain, a relay now sends the address records of its voters. A voter signs its record for its cluster ID, which is a digest of the last plan and so of the whole chain.
The record of a seed is therefore that seed's word, and the relay cannot forge it.

**Cost.** One more handshake frame of protocol version 4, only from a relay of a successor to a process that is not in it, or that asks for links.

**Test.** `TestEmptyNodeBehindARelayAdoptsOnlyWhatItsSeedVoterHasAdopted`.
