# The write fence must not refuse pending writes
Area: clients

**Problem.** The [fence](bug-late-write.md) makes the leader refuse each attempt below the highest epoch that it has seen. It cannot tell an abandoned attempt from a pending one.
That starved healthy writes in two ways.

- All commands of a key shared one fence, so [one process kept overtaking another](bug-shared-fence-starves-write.md).
- Under 2% packet loss, a client copies small writes through a tunnel, and sends large ones only on the direct link. With one timeout every 30 ms, a copy with the next epoch
  overtook each put of 1 MB, which the leader refused after its whole upload. In 5 runs all such puts failed within 8 s, and the upload was 43 to 57 times the values.
  A node has one fence for its etcd callers, so one of them starved another in 5 of 7 runs.

**Rules.** A fence belongs to one process. Within it, no attempt takes a faster path than a pending attempt that has a lower epoch and only one path.

A process that ends after an unknown outcome leaves a file with its fence. The next raises that fence with a no-op before its first write, which costs one commit.
The client counts its single-path attempts below the current epoch, and sends no copy while there is one. A small first attempt is not counted, so it can be refused once. Its retry is counted.

| Option | Verdict |
|---|---|
| Pause the copies while an older single-path attempt is pending | Chosen. Nothing changes on the wire or in the log. |
| Send the list of pending writes with each epoch, and log it | Exact, and the copies would continue. It needs a new field, new replicated state, and the chosen rule anyway below cluster version 3. Not built. |
| Retry a refused write with an epoch far ahead | It still uploads twice, and on arrival refuses every other write in flight. Not built. |
| One fence for each large write | An attempt carries one fence, so it could not also exclude the abandoned small writes. |
| One fence for each etcd connection | A JSON caller needs a new connection after each timeout. It also leaves the Go client's case. |

**Result** on real processes, with 2% loss and a timeout every 30 ms:

| Caller | Before | After |
|---|---|---|
| Go client, puts of 1 MB | All failed | 79 of 79; p50 140 ms, against 117 ms with no timeouts; the upload is 1.0 times the values |
| etcd caller of a follower | The eighth put failed | 55 of 55 and 59 of 59; medians of 0.20 and 0.17 s |

**Cost.** For the rest of a large upload after a timeout, small writes wait behind it, as with `loss_remedy = "none"`.

**Commands of version 2.** They read one file, and can raise only the fence that they share. So a newer command's abandoned write could apply after theirs. Writing that file is not enough,
because the leader checks only the fence of the attempt. A command's own fence is now *linked*, which the top bits of its ID say: the leader takes the shared epoch for its minimum.
The command writes its epoch to the old file too, with a mark that keeps newer commands from raising the shared fence, so only an old command can make a live one send its write again.
A leader of version 2 knows no link. The only attempt that it lets an old command exclude is one with the shared fence. So a command whose first write finds a cluster version below 3
sends the shared fence for its whole life, and records it under an *alias*, with which its successor raises the same fence after any upgrade. Such commands can starve each other as those of version 2 do.
At first they kept their own fences to avoid that delay, and an old command's write could be overwritten.

At first the newer command replaced the old file by a rename, one fsync after it had read it. That dropped the fence of an old command that exited with 5 at the same time, in 1 of 48 such pairs on real processes.
Version 2 takes no lock, so the newer command now changes the file through the descriptor that it has read, and a concurrent rename wins. No fence was dropped in 192 pairs.

**Limits.** A member change, and a renewal after an abandoned revocation, pass the leader's queue with a higher epoch. Each can still make it refuse the queued writes once.

**A misleading message.** Nine runs of the history checker had 784 timeouts that quoted a fence refusal, although the resent write had only waited for a slow leader.
An error now quotes a refusal only if the next attempt is under 250 ms old.

**A wrong guess.** The first simulation test passed without the fix, until its client also had healthy small writes, from before the first timeout.

**Tests.** `fence_starvation_test.go` and `write_fence_test.go` in the simulation, and `fence_test.go` in `rpc`.
