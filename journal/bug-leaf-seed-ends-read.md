# A leaf among the seeds ended a read that a voter could answer
Area: clients

**Found by** `TestDataDirectoriesOfEachReleaseOpenWhole`, whose `lease get` failed once on a busy machine with "this node holds no leases". Its client has a leaf as a seed.

**Cause.** While no voter is usable, a read goes to any seed. If the leaf's connection was ready first, it got the read, and its refusal was final.

**Fix.** That refusal is final only from the leaf that the caller has chosen. Otherwise the client tries again elsewhere. Skipping such leaves instead would not have worked,
because the client learns the roles only with the first member list.

**Test.** `TestOnlyAChosenLeafEndsAReadOfDataThatItLacks`, which delays the voters and fails without the fix.
