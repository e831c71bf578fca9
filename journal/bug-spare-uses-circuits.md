# Lease holders use twice as many relay circuits
Area: transport

**Fixed** by the [send window](send-window.md), with which renewals share the connection. The test is `TestRepeatedRenewalsNeedNoFurtherConnection`.

**Found by** an independent model tester. With seven voters behind one relay, 24 lease holders that shared a key used up its 256 circuits, and a further client failed. Before, 34 worked.

**Cause.** A client [opens its spare transport at its first renewal](bug-client-spare-opens-late.md), and that connects to every voter. The fix stays, because a lost lock is worse than a refused connection.

**A failed attempt.** Of the voters behind a relay, the spare transport connected only to the leader and one other, which took 9 circuits instead of 14.
A second tester then lost a lease of 5 s in 4 of 8 runs with leader changes and an upload, and in none of 8 without that change. The likely cause is the handshake
with the new leader on the saturated link. The circuits also still ran out, with 30 holders, or with 24 after two leader changes. So the change was undone.
