# A large log mount accepted more values than the state's disk could hold
Area: storage

**Found by** an independent model tester. With a state disk of 64 MiB and a log mount of 256 MiB, the leader accepted 264 MB of live values.
Cleaning then filled the state's disk, and puts stayed refused after every large key was deleted, and after a restart.

**Cause.** A value stays in the log until cleaning copies it to the state's disk. The headroom of that disk did not count those values.

**Fix.** If the log has its own file system, the log that cleaning has not released counts against the state's headroom.
Space counts as low once that takes half of the headroom, so cleaning releases the log before overwritten values cause a refusal.

**Cost.** With a small state disk, cleaning runs earlier and reads at past indexes reach back less far. A node with one disk is unchanged.
Later fixes [count only the live values](bug-log-mount-shrinks-history-window.md), and [free a state disk that is already full](bug-full-state-disk.md).

**Test.** `TestHeadroomCountsValuesThatMustMoveToTheStateDisk`. On the same real mounts, the leader now accepts 55 MB, and puts resume after deletes.
