# `recover` overlooked running nodes with newer data
Area: consensus

**Found by** an independent model tester, in four forms. In each the command neither refused nor named the node.

| Node | Cause | Fix | Test |
|---|---|---|---|
| A leaf, after the voters had rebooted | Leaves were known only from reports that travel through the feed, and an unverified voter feeds nobody. | The survey asks the leaves itself for up to 5 s, and the proposal lists the silent ones. | `TestRecoverAsksALeafThatHasNoUpstream` |
| A leaf within the source's uncommitted tail | Log indexes were compared, which a later leader reuses. | Above the committed index the leaf's term decides. A leaf there that does not answer counts as newer. | `TestLeafWithinTheUncommittedTailIsComparedByItsTerm` |
| A relay with a revocation | List versions were compared, and the source's log ended with another change of the same version. | A different list of a later term is the newer one. | `TestRelayOfALaterTermOutranksAnUncommittedMemberChange` |
| The voter with the newest log, which ended with its own removal | It was no participant, and only a backup was compared with the logs. | Every log is compared with the source's. The error names `--members-from`, with which that voter becomes the source. | `TestNewestLogThatEndsWithItsOwnRemovalIsNotDroppedSilently` |

**Cost.** A survey before a succession can take 5 s longer if leaves are offline.
