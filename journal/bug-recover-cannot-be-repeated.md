# Three recoveries that ended with no working cluster
Area: backup

**Found by** an independent model tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a new voter was lost during the first start, a repeated `recover --add-voters` failed with "have the same key". | The other new voter was a survivor by then, and was added twice. | A new voter that the cluster has already is skipped. If it is absent, the error says what to do. | `TestNewVoterOfAnInterruptedGrowthIsAddedOnce` |
| `recover --from --as-voter` made a second "succession 1", which no client or leaf adopted. | Empty voters know no succession, and `--as-voter` dropped the admin's peer cache. | The command reads the chain from that cache. Without one it refuses a backup whose member list version shows a succession that it lacks. | `TestRecoverFromABackupContinuesTheSuccessorOfThePeerCache` |
| A restored cluster waited for ever for `vacant-...`. | A vacant seat counted as a founding voter. | `restore` refuses that list, and asks for `--members`. | `TestRestoredMembersHaveNoVacantSeat` |

A backup does not hold the chain. So if no node and no cache knows the succession, only `restore` can use that backup.
A fourth case, a voter that stayed retired, has [its own entry](succession-cancellation.md).
