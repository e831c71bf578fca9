# The leader does not guess what a key or a transaction is for
Area: backup

Three mechanisms inferred a caller's intent from a shape, and each had collected special cases.

## Locks in a restore

**Problem.** A restore had to recognize locks, to invalidate their tokens. It used the form `NAME/LEASE`, a pattern for npm's elections, and three marks that recorded how a key had been created.
Six bugs came from it, such as [deleted data](bug-restore-deletes-unmarked-keys.md) and [a kept election](bug-restore-keeps-npm-election.md). It still missed npm's lock,
npm's elections in some namespaces, and claims. On real processes, a write that an old candidate's key guarded applied after the restore, although its lease was revoked after the backup.

**Decision.** Every leased key that survives gets new create and mod indexes, in the old order. No old token then holds, whatever the key is for.
Only a lease whose ID the cluster chose, and which has a key `NAME/LEASE`, still ends at once, because no other key has that form by chance.
A successor cluster ends no lease, since the old holders keep running, and gives each its whole TTL.

| Option | Why it lost |
|---|---|
| More patterns | Any leased key can be a lock. |
| End every lease | It deletes data that has a long TTL. |
| New indexes for every key | It rewrites the whole store. A key with no lease has no holder that a restore can depose. |

**Cost.** The leased values are loaded and written once more. A lock of any other form is taken until its lease ends or its holder tries to renew it. That is permitted, because that lease has not ended.

## npm's lock

**Problem.** To [exclude npm's lock](bug-plain-key-lock.md), the leader failed the compare of "create this key, empty and leased, if it is missing" while a lock of that name had a contender.
The same transaction records a processed message. With the lock `msg-1` held, it reported that the missing key `msg-1` existed, so the program skipped the message. etcd succeeds.

**Decision.** It is an error, `Aborted`, which claims nothing about the key. The reverse is refused too: a join that would not wait for npm's holder, as that of clientv3's `Mutex`.
Letting both succeed, as etcd does, gives two holders.

**Cost.** An empty leased key with the name of a lock makes a `Mutex` fail, visibly. npm's `acquire` throws a gRPC error instead of `EtcdLockFailedError` in this one case.

## Request IDs of member commands

**Problem.** `member add --file` and `member update` sent the difference that they had computed, so a repetition had another payload.
[A marker, a second attempt and an ignored conflict](bug-member-update-replay-count.md) hid that, and the command exited with 0 for the ID of a `put`.

**Decision.** The request carries a digest of the command's input, from before any key is generated, and the ID covers only that. It travels in a field that version 2 decodes.

**Cost.** A repetition no longer knows how many members the first command changed, and prints the version of its list instead. A leader of version 2 also hashes the difference,
so a repetition under it, or across its upgrade, can exit with 6. It never applies twice.
