# `recover --add-voters` did not check the space of the new voters
Area: consensus

**Found by** the author of [the check for the other voters](bug-recover-without-space.md), which left these out.

**How it showed.** The command retired a working voter. The successor's first start needs every voter, so one that could not store its copy kept the cluster down.

**Cause.** A voter with no data admits only its seeds, so it answered no query of the command.

**Fix.** A participating voter is one of those seeds. It asks the new voters on behalf of the command, which then applies the same check as to any other voter, before it retires anything.

**Option that lost.** The command could connect with the new voter's own key. It has that key only if it has generated it.

**Cost.** One new recovery message. Participants of protocol version 3 refuse it, and the new voters then stay unchecked.

**Test.** `TestRecoverRetiresNothingIfANewVoterLacksSpace`.
