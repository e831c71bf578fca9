# A transfer fails on a slow link that is alive
Area: transport

**Fixed** by the [send window](send-window.md). The tests are in `shared_link_test.go`. The rest describes the earlier code.

**Found by** an independent model tester, with no fault. The model that wrote the cases found the failed reads.
A write ends with an unknown outcome, and a read with `gave up after 5s`. No result was wrong.

| Transfer | Link | Its queue | Failed, with 3 or 7 voters | With 1 voter |
|---|---|---|---|---|
| 1,500 puts of 400 bytes | 256 kbit/s | 1 s | 10 of 18 | 0 of 8 |
| One put of 800 KB | 256 kbit/s | 500 ms | 3 of 20 | Not run |
| One put of 300 KB | 256 kbit/s | 2 s | 12 of 12 | 6 of 12 |
| One read of 400 KB | 128 kbit/s | 500 ms | At least 6 of 12 | 3 of 8 |

The last two rows come from an overloaded machine. On the link of the second row, a plain TCP upload never paused for over 0.6 s.
With one voter and a `retry_timeout` of an hour, none of 8 reads of the last row ended within 60 s. With a queue of 100 ms, 7 of 8 took about 35 s.

**Likely cause.** A retransmission or a queued ping makes the link look silent. The client then repeats the request, on a new connection or through
a tunnel on the same uplink, while the first copy still drains. That first failure starts the retry timeout, and the progress of the next attempt does not stop it.
So any further pause ends the request once 5 s have passed.

**Attempts,** each with the 12 puts of the third row and 3 voters. None was kept.

| Change | Failed | Why it was not kept |
|---|---|---|
| Writes stay for 5 s on a path that had a slow transfer | 12 of 12 | It did not help. |
| Each progress of a slow transfer stops the retry timeout | 1 of 12 | By the code, a message that starts again with each connection would then never fail. It also visits every pending call on each tick. |
| Both | 2 of 12 | The same. |

**Left to try.** The retry timeout could restart only when an attempt gets further than every earlier one, as it does for a resumed response.
That needs receipts with a byte count. The client could also pace its upload, which might help [its leases](bug-small-messages-cost-lock.md) too.
