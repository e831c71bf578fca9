# One client's local reads went backwards
Area: clients

**Found by** an independent model review and a model tester. A local read on a lagging follower was older than the same client's transaction result,
read of leases or watch event.

**Cause.** Only reads of keys raised the client's minimum index, and leases change with no log index.

**Fix.** Every result and event raises it, and reads of leases and members carry a Raft index too. See [client-order](client-order.md#reads).

**Cost.** A client whose follower goes offline just after its write gets `ErrBehind` until that follower returns.

**Tests.** `TestLocalReadReflectsEarlierReadInWriteTransaction`, `TestLocalLeaseReadReflectsEarlierResults` and
`TestLocalReadReflectsEarlierWatchEvent`.

**On real processes.** A proxy cut a follower off from three voters. A Go client of that follower made 16 local reads after each of a transaction,
a list of the leases, a list of the members and a watch event. All 64 went backwards in the first release, and none did without the cut.
With the fix none went backwards or failed.
