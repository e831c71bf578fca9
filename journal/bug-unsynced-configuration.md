# A power loss emptied new configuration files and the installed executable
Area: operation

**Found by** an independent model tester, who cut the power of an ext4 disk 6 s after `init`, `restore`, `member add --dir` and a deploy.

**Cause.** Nothing synced those files or their directories. `install.sh` synced only the data's file system.

**Fix.** Config files, keys and their directories are synced before a command reports them. `install.sh` syncs each file under a
temporary name and then renames it, so a power loss during a deploy also leaves a whole key.

**Cost.** A few more syncs for each member that `init` writes.

**Tests.** `TestSaveFailsIfTheFileCannotBeSynced` and `TestDeploySyncsEachFileBeforeItGetsItsName`. They show the syncs, and cut no power.
