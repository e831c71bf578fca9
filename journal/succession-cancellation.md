# Cancelling an interrupted recovery
Area: consensus

## The problem

An independent model tester interrupted `recover` after one voter had retired, and started the absent voters, which elected a leader.
The retired voter said to run the command again, and the command said that the cluster needed no recovery. The voter stayed out for good.

## Options

| Option | Why not, or at what cost |
|---|---|
| The retired voter resumes once it sees a leader. | Its endorsement stays valid. A command that still runs can complete the plan, and the voter then belongs to two clusters. |
| A successor of all voters supersedes the plan. | It is safe, but needs every voter, and ends every lease and watch of a working cluster. |
| The operator erases the retired voter. | It spends one of the tolerated disks, and copies all data. It remains the fallback, and the command now names the nodes. |
| A participant that has not retired refuses the plan for good. | Chosen. The plan needs that participant's endorsement, so it can never complete. |

The refusal is an empty file with the plan's ID, so the record keeps its format. A node signs one only while it has a leader.

## What the model shows

`models/succession` has two more scenarios, with 13,748 and 57,804 states, and the invariant that no endorser of a complete plan runs in its parent. Each of these variants breaks it:

- A participant resumes with no refusal, or the refusal is not durable.
- A node that has retired for a later plan refuses an earlier one. It does not remember that it has endorsed that one.
- A participant resumes from a plan that supersedes another. The earlier plan may be complete, and its participants are not recorded. So a recovery that was interrupted twice cannot be cancelled.

The model has no disks. A participant that endorsed and was then erased can still refuse, just as it can endorse a second plan.

**Tests.** `TestRecoverCancelsAPlanOnceTheAbsentVotersHaveReturned`, `TestOnlyAParticipantsRefusalCancelsItsPlan`.
