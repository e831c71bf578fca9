# `restore --from-node` omitted a survivor's last writes
Area: backup

**Found by** an independent model tester, in two forms. In both the command exited with 0, and the restored key had its earlier value.

**A zeroed last sector on a follower.** On the disk, that equals a write which was never synced. I had taken this for undecidable, but the follower's marker names its last synced entry,
and lasts until the machine reboots. `restore` now treats a log that ends before the marker as damaged, and needs `--accept-damage`.

A second tester then passed that check in two ways. `backup --from-node` did not make it, and `sudo` looked for the marker in the directory of root.
Every command that opens a stopped node now makes the one check, and searches the marker directories of all users. For a voter it uses the marker's last entry, since that may be acknowledged too.

**After a reboot** I had claimed that no fix exists without a second sync for each write. That holds only for the last moment before a power loss. A survivor is idle by definition,
so a voter or follower now records the end of its log in `log-end.json` once that has not changed for a second, and when it stops. A busy node writes nothing. The record never moves back, so a start on the damaged log keeps the evidence.

What remains needs both a power loss within 2 s of the node's last write, and the later loss of that very sector. The machine whose sync never finished has the same bytes then, and only a second sync before each acknowledgement could differ.

**A follower that was added while the survivor was offline.** The first fix only stated the loss, because the admin's peer cache held only voters and relays.
That cache now also keeps the addresses of up to 1,024 followers, from `member add`, `status`, `wait` and `backup`. Earlier releases ignore those entries.
`restore` asks these followers if the cache is newer than the survivor's list, and also the followers in the admin's seeds.
A follower that another admin has added since, and that no relay, survivor or configuration names, has no address to which a question could go. If the cache shows a later list, the command says so.

**Cost.** One small file write after each burst of writes, and one more request in `member add` of a follower.

**Tests.** `TestRestoreRefusesAFollowerWhoseLastSectorIsZero`, `TestRestoreComparesAFollowerThatOnlyTheAdminKnows`, `TestRestoreStatesThatTheClientHasSeenALaterMemberList`.
