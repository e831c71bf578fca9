# Repeated renewals made a shortage of CPU worse, and leases ended
Area: locks

**Found by** an independent model tester. One run with 5,000 leases of 5 s on 30 clients was short of CPU, and lost 4,678 at a leader's kill.

**How it showed again.** With seven voters, the clients and a userspace network on two shared cores, the same run lost 2,837 leases at the kill, and others lost most
with no kill. The clients counted their attempts in one such run:

| In 2 s | First attempts | Retries | [Repetitions](bug-renewal-behind-own-traffic.md) | Tunnels opened |
|---|---|---|---|---|
| The leases start | 2,361 | 122 | 1,930 | 97 |
| | 4,593 | 624 | 4,381 | 398 |
| The leader has changed | 4,338 | 5,121 | 9,008 | 278 |

**Cause.** Sixteen calls in flight count as a backlog, and the renewals themselves were those calls. Once they took 200 ms, each was sent twice, and after a change of the leader
four times. In other runs, elections then followed each other, and no write succeeded for over 4 s. A client ends its lease after 4.5 s.

**Fix.** A client has at most 16 repetitions in flight. In two runs they were then about a third of the first attempts.
One that the first attempt has overtaken counts for 200 ms more. The others wait for their turn, so that many leases behind a slow upload are all renewed.

**Left.** Those two runs still lost about 2,600 leases, at a load average of 130, during gaps of 4.7 s. The machine was too noisy to show whether the fix saves leases.
A client that suspects its path also opens six tunnels and closes them at the next pong, about once a second on such a machine. That load has no limit.

**Test.** `TestLateRenewalsAreNotAllRepeated`: 500 late renewals took 1,000 attempts, and now take fewer than 550.
