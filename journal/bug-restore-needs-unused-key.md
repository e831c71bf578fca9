# `restore --from-node` failed without the client's key file
Area: backup

**Found by** an independent model tester. The command exited with 1 if `$PEERLOG_CONFIG` named a configuration whose key file was missing.

**Cause.** The [check of the relays](bug-restore-flags-skip-relay-check.md) required every key, even in a cluster with no relay.

**Fix.** It skips a key that it cannot load. It fails only if there are relays and no key loads, and then names the flags that avoid the check.

**Test.** `TestRestoreSkipsAClientConfigWithNoKeyFile`.
