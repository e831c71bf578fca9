# A leaf kept a stale upstream, and followers got none
Area: feed

**Found by** an independent model tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A leaf stayed on a depot whose site was cut off, although it reached the majority. | The five attempts of a search all went to its own site. | With a stale upstream, the search goes on to every voter. | `TestLeafLeavesASiteThatIsCutOff` |
| With no relay, followers behind NAT beyond the voters' slots searched for ever. | A full upstream named vacancies that they could not reach. | After 10 s of such refusals a follower gets an extra slot, at a cost that makes it keep looking. | `TestFollowersThatReachOnlyFullVotersGetAnUpstream` |

**A failed attempt.** The first fix also counted the refusals of stale upstreams, which name no vacancies. Followers that were cut off from the voters
then exceeded their limit beside free slots, and `TestFollowersCutOffFromTheVotersFormNoCycle` failed now and then.

**Cost.** A voter other than the leader can send more than `max_children` copies while its followers cannot reach each other. With no quorum, each
search makes up to one more attempt for each voter. An upstream of the first release still refuses the extra slot.
