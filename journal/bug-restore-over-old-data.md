# A restore that was copied over old data left every voter waiting
Area: backup

**Found by** an independent model tester, from reports of etcd's users. After `cp -r restored/. cluster/` each voter took the mix of
old and restored files for damage, moved it aside and waited for peers.

**Cause.** Both had the same file names, and the copy also replaced `owner.json`.

**Fix.** A restore writes a whole data directory as `data/restored/`, and the first start moves its replica into place. A copy over old
data replaces nothing, so the voter exits with the name of the old cluster, and both remain intact.

**Cost.** Only this release starts the voters that this release has restored.

**Test.** `TestRestoreCopiedOverOldDataChangesNeither`.
