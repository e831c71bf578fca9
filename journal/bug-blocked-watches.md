# Blocked watches delay another watch of the same member
Area: clients

**Found by** an independent model tester. With 30 blocked loops on values of 200 KB, another watch of that member on the same leaf was 15 s late.
Three blocked loops on a leaf, or 100 on a voter, delayed nothing.

**Cause.** Each blocked watch holds one response in its member's share of the node's watch memory. Once the share is used, a response above 8 KiB
waits behind the member's other waiters, and the node disconnects a blocked receiver only after 5 s.

**Rejected.** A shorter timeout on the node would disconnect receivers on slow links.
Separate memory for small responses can be filled by blocked watches too. A client that closes its stream while its loop is blocked would
make every slow consumer download its buffered events again, and lose previous values that the history drops meanwhile.

**Fix.** A watcher keeps a response only while its stream has the credit to send it, or for 100 ms. Otherwise it drops the events, waits for the credit
with no memory, and replays them from the log. On real processes, the other watch then got each of 60 events within 3 s.

**Open.** gRPC shows no credit, so etcd watches keep the disconnect after 5 s. So does a response above the stream's window of 2 MiB.

**Tests.** `TestReceiversWithoutCreditHoldNoMemoryAndLoseNothing` and `TestBlockedWatchesDelayNoOtherWatchOfTheirMember`.
