# `join` and `key rotate` failed once the voters that the device knew were gone
Area: operation

**Found by** an independent model tester. A token for 7 days was in an image, and the voters were then replaced one by one. No truck could join, although the relay was the same.

**Cause.** A device accepts a verdict only from a voter of its seeds or its cache, and never followed [the voter links](voter-links.md).

**Fix.** After an attempt with no verdict, the device asks the same node for the links from its voters on, verifies them, and repeats its request for the new voters. A voter gives them only for a valid token or member key.
Attaching the links to the verdict would save that query. But a rotation could then apply although its device cannot verify the result, which would strand the device.

**Cost.** One more query for every fourth failed attempt. The node that the device reaches and a voter need version 4.

**The first version failed after any succession,** as a second model tester showed, because the device verified the links with its configured cluster ID. The reply now names the ID.

**Tests.** `TestTokenOutlastsTheVotersThatItNames` and `TestDeviceFollowsTheLinksOfASuccessor`.
