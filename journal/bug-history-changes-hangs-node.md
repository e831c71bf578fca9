# A huge `history_changes` passed validation, and the node never started
Area: clients

**Found by** an independent model tester. With a value of 300,000,000, the node reopened its storage for ever.

**Cause.** The configuration checked only the sign. The store enforced the limit of 268,435,456, and its errors count as storage failures.

**Fix.** The configuration refuses a value above `store.MaxHistoryChanges`, and names the setting.

**Test.** `TestLoadConfigNamesTheProblem`.
