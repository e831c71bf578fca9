# An imported value above 20 MiB broke every backup
Area: backup

**Found by** an independent model tester. `restore --from-etcd` accepted a value of 25 MB, and each later `backup` failed.

**Cause.** A chunk of a snapshot is bounded for values of at most 16 MiB. Every write respects that, but the import did not check it.

**Fix.** The import fails, and names the key and the limit. If such a value has been imported already, delete it.

**Cost.** Values from 16 to 20 MiB are refused too.

**Test.** `TestImportRefusesAValueThatNoBackupCanHold`.
