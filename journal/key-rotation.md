# A new key is the same member
Area: operation

**Problem.** A model tester's service held three routes on a lease of 24 hours. After `member update dispatch --key NEW`, none remained, and `undo` refused them as `lease-bound`.
`restore --members` with a regenerated key did the same. The leader compared the two lists by key, so it saw a removal. Request IDs had the same fault, which nobody had reported:
their scope is the key, so a retry that was sent with the new key applied again.

**Decision.** A member that keeps its name keeps what it owns. `--end-leases` gives the old behaviour, for a stolen key.

| What a key owns | After the change |
|---|---|
| Leases, with their locks and claims | The leader rewrites their owner and moves their counts, 256 leases in a step. Until it has finished, a system key maps the former keys to the current ones. |
| Request IDs, and their share | They stay under the member's first key, which one system key records. Their keys are digests of the scope, so they cannot move. |
| Sessions and write fences | They expire. They belong to one process, whose late writes are refused because its key is no member. |

| Option | Why it lost |
|---|---|
| Refuse the change until the operator chooses | The default must not lose data, and a device that replaces its own key has no operator. |
| Leases stay under the first key too | A follower of version 2 compares the owner with the caller's key, so it would deny the member its own leases, also new ones. |
| The first key as a field of the member | Nodes of version 2 cannot decode it, and the list grows by half. |
| Rewrite every lease in the batch of the change | No index leads from an owner to its leases, and there may be a million. |

**Limits.** Two members with one first key would get each other's results, so the leader refuses to add a member's first key under another name.

**Below cluster version 3,** a leader of version 2 may take over at any time. It ends the leases, and looks for outcomes only under the current key, whatever a newer leader has recorded.
At first only the command refused a new key then, and not with `--end-leases`, so a retry could still apply twice. Now the leader and the Go client both refuse it, for every client and leaf.
A stolen key is revoked by a removal. Only a client and a leader that both have version 2 still make the change, with the result that their own manual describes.

**Tests.** `key_rotation_test.go` in `internal/state/kv`, and `TestNewKeyKeepsTheLeasedKeysUnlessTheyAreToEnd`.
