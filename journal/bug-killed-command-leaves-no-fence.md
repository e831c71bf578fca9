# A killed command left no fence
Area: writes

**Found by** an independent model tester. The network delayed a `peerlog put`, SIGKILL ended the command, and the put then overwrote that of the next command.

**Cause.** A command saved its [fence](write-fence.md) only when it closed its client.

**Fix.** Before its first write, a command creates, locks and syncs a file with the ID of its fence, and it deletes that file when it closes. A file with no lock is that of a killed process.
Its last epoch is unknown, so the next command raises that fence to an epoch that no process reaches. The file expires an hour after a command has first found it unlocked, because its own age is that of the process.

The file has a new name. An earlier release would take a file with the old name for that of an ended process, and copy the final epoch to the fence that all commands share.

**Cost.** Each command that writes syncs one file and its directory. The command after a kill needs one more commit. Below cluster version 3 a command sends the shared fence, so a kill is not covered there.

**Tests.** `TestWriteOfAKilledCommandCannotOverwriteThatOfTheNext` and `TestOnlyTheFenceOfAKilledProcessIsRaised`.
