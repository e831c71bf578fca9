# Founders of a grown cluster started a second history
Area: consensus

**Found by** an independent model tester, on whole nodes in the simulation.

**Symptom.** Founders that returned with empty or old disks elected a leader among themselves. Two leaders acknowledged writes under one cluster ID, and clients followed the wrong one.

**Cause.** The founding list in `members_file` stayed valid for ever, and the founders refused the newer voters as strangers.

**Fix.** A founder gets a permit that its first start deletes, so an erased founder is lost. Signed links let an old disk admit the newer voters, from which it then copies.

**Cost.** `members_file` is ignored, and the first start needs every founder. An image from the time when a cluster had one or two voters can still start a second history, as can more than one old disk in a quorum.
The case `image_of_sole_voter` shows the first limit.

**Test.** `TestFoundersWithLostDisksRejoinGrownCluster`, which fails with the patch `reusable-permit`, and `TestClientIgnoresFoundersThatReturnWithOldDisks`.
