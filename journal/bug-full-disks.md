# Full disks could not be freed
Area: storage

**Found by** two independent model testers and a model review. One writer filled every voter at once, and no delete, read or backup worked. By
reading, a full key index failed a committed entry on every replica.

**Cause.** Nothing refused a put, and freeing the log needed space.

**Fix.** Puts are refused unless a majority has room, and a reserve file lets a node free its log. A full index refuses new keys. A disk quota counts
as a full disk. See [disk-space](disk-space.md).

**Cost.** The margin and the reserve take space, and the leader polls each voter's free space.

**Tests.** `TestFullVotersRefusePutsAndFreeThemselves`, `TestFullDiskFreesItsOverwrittenLog`, `TestVotersThatExceedADiskQuotaFreeTheirLogs` and
`TestFullIndexRefusesOnlyNewKeys`.
