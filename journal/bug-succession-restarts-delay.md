# A succession restarted the delay of every scheduled job
Area: locks

**Found by** two independent model testers. A delay of 40 s took 71 s with a succession at 30 s.

**Cause.** A succession gives each lease its whole TTL, because its holder may rely on a lost renewal, and a delay is a lease.

**Fix.** A delay keeps its deadline, since nobody renews it.

**Cost.** A succession reads the keys of each lease. A key of `put --ttl` still gets one more TTL, as the manual says, because nothing tells its lease from one that is renewed.

**Test.** `TestSuccessionKeepsTheRestOfADelay`.

A lease that had ended on full disks, and whose jobs waited for space, also got its whole TTL, as an independent model tester found. `TestSuccessionKeepsAnEndedLeaseDue` shows that.
