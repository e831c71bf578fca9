# Voter links
Area: consensus

## Problem

Trust came from the applied member list alone, and the seeds counted only until that list first changed. Directed runs with real processes
showed four consequences in the released version:

- A voter that missed an addition refused the new voter. With 7 voters, a healthy majority acknowledged nothing until the other three were restarted.
- A follower, leaf or relay that was off while all voters were replaced never returned, even with current seeds.
- The last `member remove` of a key rotation locked out the admin who ran it.
- A removed voter whose peers had moved ran on, and advised `restore` beside a healthy cluster.

The random fault tests missed all four. They never replaced every voter while a node was off, and each new process got current seeds.

## Options

None of the rejected options was built. The reasons are arguments, except where the model is named.

| Option | Why not |
|---|---|
| Always trust the seeds | A removed voter stays in every config file, so its stolen key would be admitted for ever. |
| Fetch the list from any peer that claims a higher version | The claim has no proof, and the stalled majority has no leader to confirm it. |
| A majority of the previous voters signs | In the model, the survivors of a removal can then commit but cannot sign, so no further voter change is possible. |
| Only the leader collects the link | In the model, the link is lost with the leader, and the stall remains. |
| Sign the whole member list | Every added truck would need a round of signatures, and a removed voter would be sent all grants as proof of its removal. |
| Put addresses in the link | A moved voter would need a new link. Signed address records already exist, so they travel beside the links, and only to members. |

The choice: half of the previous voters sign only the keys, and the next voter change logs the link.

## One mechanism for signatures and for links

A fingerprint of a link covers its signatures. Each hello lists the sender's fingerprints, and each end sends the links that the other lacks. So a
link with one more signature is simply a new link, and the voters need no separate protocol to collect signatures. The ordinary handshake
gains no round trip. Only an unknown voter costs one, when the acceptor asks it for links.

A voter keeps partial signatures only for a change that it has applied itself. One compromised key could otherwise fill that slot with its own proposal. Nothing is lost
by this: each voter sends its signature when it applies the change, so the running voter that applied it first receives all of them.

The signatures also tell a removed voter when it may stop. A majority of the new list among the signers means that the change is complete, whoever delivers the link.

## The client's cache

A cache in the user's cache directory does not exist for a service with no home, and collects one file for each test cluster. The file is
beside the key instead. A key in a shared directory would let another user plant a list of voters there, so the file is signed with the client's own key,
which replaces both a checksum and a check of the owner. The client does not cache the whole member list, because names and grants must come from the cluster.

## Wrong guesses

- **A relay's refusal seemed enough to stop a removed truck.** But the unit does not restart a removed node, so one compromised relay could have stopped a whole fleet
  for good. Ignoring relays left relay-only trucks running. The relay now fetches a voter's signed refusal.
- **Hiding a leaf unless its prefixes and the client's cover one another** passed its own tests and failed the `grants` scenario, whose client reads two of a
  leaf's prefixes and one other. Any overlap is too weak, since all trucks may hold `maps/`. A leaf with a partial overlap is now hidden only if another leaf serves that client strictly more.
- **Filtering address lookups seemed to hide the trucks.** Two other paths leaked too. A relay's refusal said whether a truck was online. A hello could
  carry an old, unverified record of any key, and the reply was the newest one.
- **Telling a removed relay to stop is not enough**, because it may be the reason for the removal. Both ends close its circuits.

## Measurements

One run on loopback with real processes, on a busy 32-core machine: three voters, a relay, a follower and two leaves, with every voter replaced as in the runbook.

| Step | Time |
|---|---|
| `peerlog member remove` of a voter | 100 to 104 ms |
| From then until that voter's exit | 70 to 330 ms |
| `peerlog get` by a client with the founding seeds and no cache, through the relay | 321 ms |
| `peerlog wait` for a relay-only leaf that was off throughout and a follower with an empty disk, both with the founding seeds | 294 ms |
| From the start of a removed voter until its exit | 3.0 s |

With the client's check of the voter version removed, `TestClientIgnoresFoundersThatReturnWithOldDisks` fails. With the wait for the new majority removed,
`TestVoterRemovalReturnsOnlyOnceTheNewListCanElect` fails (`go test ./internal/testkit/simulation -run NAME`).
