# Wrong exit codes and misread arguments in the CLI
Area: operation

**Found by** an independent model tester. The tests are in `cmd/peerlog`.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| An interrupted `watch --limit` exited with 0. | Every signal counted as the normal end. | It does so only with no bound. | `TestInterruptedWatchFailsOnlyIfItHasABound` |
| `--at-index 020` read index 16. | pflag infers the base. | Every integer flag is decimal. | `TestIndexFlagsAreDecimal` |
| `put --lease` and `txn` exited with 4 for a missing lease. | Only the `lease` commands mapped that error. | They exit with 3. | `TestMissingLeaseOfAWriteExitsWith3` |
| `lock --json` and `claim --json` altered a guard that is not UTF-8. | JSON strings cannot hold it. | They print `guard_base64`. | `TestLockJSONKeepsANameThatIsNotUTF8` |
| SIGTERM did not end a command with a full pipe. | The write blocked. | A client command exits 10 s after a signal at the latest. | `TestSignalEndsACommandWithAFullOutputPipe` |
| `lock` exited with 1 if its command exited with 0 after SIGTERM. | `exec.Cmd.Run` returns the context's error in place of success. | The exit code comes from the command's wait status. | None for the exit code 0 |
| Without a quorum, `lock --wait 1s` waited for the whole retry timeout. | The timer started after the lease was granted. | It starts before the grant. | None without a quorum |

The tester's reproductions of the last two, which are not in the repository, pass on real processes.
