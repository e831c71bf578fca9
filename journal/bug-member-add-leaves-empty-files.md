# An interrupted `member add` left an empty key or configuration file
Area: operation

**Found by** an independent model tester. After a kill or a full disk, the repetition failed on the empty key, or kept the empty configuration and exited with 0.

**Cause.** Both files were created under their final names and then written. `recover --add-voters` used the same functions.

**Fix.** A key file is linked into place as in `join`, and a generated configuration is renamed into place.

**Cost.** A key cannot be generated on a file system without hard links, such as FAT. Generated configurations have the mode 0644 whatever the umask; they hold no secret.

**Tests.** `TestMemberAddIsRepeatedAfterAFailedWrite`.
