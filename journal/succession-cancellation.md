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

`models/succession` has scenarios with cancellations, and the invariant that no endorser of a complete plan runs in its parent. Each of these variants breaks it:

- A participant resumes with no refusal, or the refusal is not durable.
- A node that has retired for a later plan refuses an earlier one. It does not remember that it has endorsed that one.
- A participant resumes from a plan that supersedes another. The earlier plan may be complete.

The model has no disks. A participant that endorsed and was then erased can still refuse, just as it can endorse a second plan.

## Two more cases

At first a recovery could not be cancelled once it was interrupted twice, or once every participant had retired. Both had one cause: a node did not record what it had signed, so it had to assume the worst.

A node now lists each plan in the file `succession.endorsed` before it signs it. It resumes with a refusal of each listed plan, and itself refuses the one for which it has retired.
A participant signs only after the restart that follows its retirement, which is most of the time in which a command can be interrupted. Until then its list is empty, so it resumes with no refusal, and can then refuse for the others.
Only a key with the recover grant may ask for that, because no refusal shows that the cluster has a leader.

The model now has the retirement and the signature as two steps, and a third scenario with three plans. The three have 12,876, 62,349 and 67,912 states. A node that needs a refusal of only its last plan breaks the invariant.

**What cannot be cancelled** is a plan that every participant has signed. The command may have all signatures, and the nodes cannot tell a dead command from a paused one, so that plan is a successor.
Neither can the second retirement of a node of protocol version 3, which has recorded nothing. A node that is downgraded and upgraded again within one retirement may have signed without a record, so do not cancel then.

**Tests.** `TestRecoverCancelsAPlanOnceTheAbsentVotersHaveReturned`, `TestRecoverCancelsARecoveryThatWasInterruptedTwice`, `TestRecoverCancelsAPlanThatEveryParticipantHasRetiredForButNotSigned`, `TestOnlyAParticipantsRefusalCancelsItsPlan`.
