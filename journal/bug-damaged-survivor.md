# A survivor with one damaged byte cannot be restored from

**Open.** The case is `restore_of_damaged_survivor`.

**Found by** an independent model tester. The only surviving voter was started, as the manual says, and moved its replica to `damaged/`.
`restore --from-node` then said that the source holds no data, although ten later writes were intact there.

**Cause.** A salvage copies old entries only beside a state that a peer has sent. With no peer there is none.

**Failed attempt.** A build whose restore opened the replica in `damaged/` failed at the record's checksum, also if later puts had replaced the damaged value.
The record is after the checkpoint, and nothing tells what it changed, so no exact state follows from the later entries.

**Left to try.** The restore could replay the damaged log, and name the entries that it lacks. The state would then be one that never existed, so that needs a flag.
