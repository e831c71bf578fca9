# The voter list did not return to its configured form
Area: consensus

**Found by** an independent model tester, in four forms.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two new voters replaced a lost site, and both standbys stayed voters. | A surplus was seen only in an even list, which two promotions between two plans skip. | A promotion records the size before it, until the list has returned to that size. | `TestStandbysLeaveForNewVotersThatArePromotedBetweenTwoPlans`, `TestTargetSizeLastsFromAPromotionUntilTheSurplusHasLeft` |
| Four voters became five, and the dead one stayed. | The same. | The same. | `TestEveryReachableListKeepsThePromises` |
| With six voters placed 3/2/1, a demoted voter never returned. | Six demote first, and the five in between gave one site a majority. | Six promote first if only that order keeps the sites balanced. | `TestReplacementAndReturn` |
| A demoted voter that only dials out never returned. | The leader could not query it. | A standby or demoted voter keeps a connection to every voter. | `TestEveryVoterReachesADemotedVoterThatOnlyDialsOut` |

The report suggested demoting standbys in pairs once the configured voters are an odd list. But five configured voters with two standbys are also what remains when an admin removes two of seven, and the runbook
promises that those standbys stay. No rule on the list alone can tell the two apart.

The first fix also recorded the size in the middle of an exchange that demotes first, so such a list of seven shrank to five. An independent model tester found that, and `TestExchangeKeepsTheSeatsOfRemovedVoters` shows it.

**Open.** If two new voters are both added before two demoted ones are removed, both standbys keep their seats, because the additions look like growth. Remove each demoted voter before you add the next.

**Cost.** One system key while the list has a surplus, and one idle connection from each candidate to each voter. A surplus that a leader of version 3 has made is still seen only in an even list.
