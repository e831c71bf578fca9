# A burst of small writes fails on a slow link that is alive

**Open.** It has no test, and no fix has been tried.

**Found by** an independent model tester, with 1,500 asynchronous puts of 400 bytes at 256 kbit/s and a link queue of 1 s. In 10 of 18 runs, hundreds of them
ended with an unknown outcome after 5 s. No outcome was wrong, and 250 puts or 1 Mbit/s showed nothing.

**Likely cause.** The burst overflows the link's queue, and the silence timeout closes the connection. Each new connection sends the whole backlog again while the retry timeout runs.

**Left to try.** The client could pace its upload, which might also help [its leases](bug-small-messages-cost-lock.md).
