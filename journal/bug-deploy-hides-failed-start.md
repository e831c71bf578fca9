# `deploy.sh` reported success for a node that exited at once
Area: operation

**Found by** an independent model tester. After a truck's key was changed as the help showed, the node exited because its data belonged
to the old key, and the script printed `started`. Another tester ended a node with a SIGHUP in its first 10 ms, as a network hook's reload can.

**Cause.** With `Type=exec`, systemd counts a node as started, and accepts a reload, from the exec on. No page described a key change.

**Fix.** The unit has `Type=notify`, and the node reports once it has opened its ports and tried its storage. `install.sh` exits with 3
if the start fails, and refuses a new key without `--replace-data`. The runbook has the procedure. A reload waits for the start.

**Left.** A SIGHUP that is sent directly, before the Go runtime has run `main`, still ends the process. The unit then restarts it.
No real systemd has run the new unit.

**Tests.** `TestDeployFailsIfTheNodeExitsAtOnce`, and "Change a node's key" in `TestDeploymentAndRunbook`.
