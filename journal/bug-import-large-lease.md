# The import from etcd refused a lease with over 10,000 keys
Area: backup

**Found by** an independent tester of the operator's tools.

**Cause.** The import applied the default `max_changed_keys`, which `restore` cannot change.

**Fix.** The import keeps such a lease, as an upgrade does. The limit of about 15 MiB on the revocation of one lease still
applies.

**Test.** `TestImportKeepsALeaseAboveTheKeyLimit`.
