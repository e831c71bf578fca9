# `restore --from-node` omitted a survivor's last writes
Area: backup

**Found by** an independent model tester, in two forms. In both the command exited with 0, and the restored key had its earlier value.

**A zeroed last sector on a follower.** On the disk, that equals a write which was never synced. I had taken this for undecidable, but the follower's marker names its last synced entry,
and lasts until the machine reboots. `restore` now treats a log that ends before the marker as damaged, and needs `--accept-damage`. For a voter it uses the marker's commit index.

After a reboot no fix exists without a second sync for each write. The machine that lost power before the sync and the one whose sector was zeroed afterwards then have the same bytes.

**A follower that was added while the survivor was offline.** No surviving file has its address: I tried the admin's peer cache, which holds only voters and relays.
That cache does hold the newest version of the member list that the admin's client has loaded. If the survivor lacks that version, `restore` now states the loss, and it also compares the followers in the admin's seeds.
A node that no reachable list and no configuration names cannot be found.

**Tests.** `TestRestoreRefusesAFollowerWhoseLastSectorIsZero`, `TestRestoreStatesThatTheClientHasSeenALaterMemberList`.
