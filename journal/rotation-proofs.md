# A rotated key carries the signature of the former one
Area: operation

**Problem.** A rotation destroyed the former private key, but two parties can still know only that key: a truck whose only path is the rotated depot, and a cluster that was recovered to an earlier state.
Neither could learn of the new key.

**Decision.** When a rotation begins, the current key signs the next one. The key file keeps the last eight such signatures, which are the rotation proof.

| Option | Why it lost |
|---|---|
| Keep the former private key on the device | A thief of the device would get a key that a recovery or an admin can make valid again, with no way to limit its use. |
| Show the dialer a voter's verdict on the rotation | This was the plan, because a thief of the former key can sign a proof too. But the dialer trusts that key already, so the thief needs no proof. A verdict would also need the voter links, which a token's holder lacks. |
| Let the dialer trust the new key | The trust would outlast the former key, and the feed, the gateway and the seeds all name the upstream by the key in the member list. |
| A frame in the handshake | It costs a round trip, and a join would need its own copy. |

**A dialer treats the follower as the holder of the former key.** The proof is in the follower's certificate. The connection carries the member list with the new key, and that list ends it.
Only a follower is accepted in this way, so no two processes act as one voter. `recover` pins exact keys, because its survey reads several lists and would count one follower twice.

**A refused device repeats its rotation.** Its request has the proof in place of the former key's signature. The first design stopped there, and had a hole: if an admin gives a member its former key again,
the revoked device would take the member back. So the cluster records each key that it has replaced, and repeats only a rotation that its own history lacks.
An independent model tester found two ways around that: a dialer accepted the revoked follower under the key that was given back, and a backup's state lacks the record although the newest member list is used.
That fix moved the record out of the path of a restore, which the same tester then showed. A restore and a succession now record each key that their member list has replaced; see `TestKeyThatWasReplacedAfterTheRestoredStateIsNeverAMemberAgain`.
So a member change now refuses a key that a device has rotated. The admin gives the member a new key instead.

**Cost.** A rotated follower's certificate grows by 96 bytes for each rotation, up to eight. Each rotation leaves one system key of 33 bytes, which never expires.

**Open.**
- After a recovery the former key is valid until the device connects, and a thief who rotates it first wins. No fix exists, because the recovered state has no trace of the rotation.
- A rotation under an earlier release, and `member update --key`, leave no proof.
- A leader of an earlier release records no replaced key.
- A device that knows none of the voters of a successor gets no verdict until its seeds are updated.
