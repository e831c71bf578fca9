# A deploy gave no way back after a lost key, and deleted `ReadWritePaths=`
Area: operation

**Found by** an independent model tester, who followed the manual. After a rotation or a join, the only copy of a key is on the data disk. With a new disk, the deploy failed with a missing file, and the join with a name that exists.
And each deploy replaced the unit, with the line that the manual asks for if `data_dir` is elsewhere.

**Cause.** The manual's row for a new disk assumed a key on the workstation. `install.sh` owns the unit, and the manual named no other place for that line.

**Fix.** Both errors now name the steps: new keys, which an admin sets with `member update --key`. The join prints the whole commands. No step can go without an admin, because a token must not take over an existing name.
`install.sh` moves each `ReadWritePaths=` of the installed unit into a drop-in, and the manual names `systemctl edit`.

**Cost.** None.

**Tests.** `TestDeployKeepsWritablePathsAndExplainsALostKey` and `TestJoinAfterTheLossOfADiskNamesTheCommandsThatAdmitIt`. No real systemd ran.
