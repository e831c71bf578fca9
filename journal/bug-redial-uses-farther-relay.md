# After a silent address change, a leaf sometimes dialed the farther relay
Area: transport

**Found by** a model that saw `TestLeavesResume` use 1.96 s of its limit of 2 s, instead of about 1.6 s. Three of 39 runs then had a time above 1.9 s.

**Cause.** A relay whose control connection is stalled comes last in a dial, if any other connection works. After a silent change, the leaf sometimes replaced its
connection to the farther relay first. The nearer one then counted as down.

**Fix.** A stall counts against a relay only if a working connection is older than that relay's silence.

**Cost.** If a relay fails together with the address change, its attempt holds up the next for about 0.3 s.

**Test.** `TestSilentChangeDoesNotCountAgainstTheNearerRelay`.
