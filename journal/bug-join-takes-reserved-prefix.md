# A device chose a name that gave it a prefix of peerlog, or of a removed member
Area: operation

**Found by** two independent model testers. With a token for `{name}/`, the device `peerlog-delayed` read and deleted another queue's delayed job. The device `7` read the keys of a truck that had been removed twice.

**Cause.** A join avoided only the prefixes of members and tokens, and the last prefixes of each removed name. An update recorded nothing.

**Fix.** The prefixes of delayed jobs, consumer groups and imports are reserved. The record of a name is written once, and each prefix that a later removal or an update takes gets a record of its own.
One growing list for each name would have been rewritten by every update.

**Cost.** One system key for each distinct prefix, which never expires. A prefix that a member lost under an earlier release is not known.

**Why that remainder has no fix.** The state has no record of such a prefix. The log has the old member lists only within its retention, and no key names its reader.
Refusing every prefix that already has keys would protect them, but an admin may write a truck's route before the truck joins, and the two states are the same.
An admin who knows such a prefix can record it: add any member with that prefix, and remove it again.

**Tests.** `TestJoinGetsNoPrefixOfPeerlog` and `TestJoinGetsNoPrefixThatAMemberHasHeld`.
