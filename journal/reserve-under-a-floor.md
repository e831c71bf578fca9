# The reserve of a voter that waits for a lower retention
Area: storage

## Problem

A node released `RESERVE` as soon as its disk was full, because it could always delete old log at once. With a
[retention floor](retention-floor.md), a voter can delete nothing until an admin lowers the retention, and the space went
to the next writer. Cleaning then could not copy the live values of the oldest segment, so a lower retention freed nothing.

Two runs with seven voter processes showed it. The small disks were tmpfs of 64 MiB, with 6.4 MB of live values in the
oldest segments. All voters were killed and restarted before `peerlog retention set 12MB`. The times are of one run each.

| Fault | Before | After |
|---|---|---|
| Another program takes the free space of four voters twice a second, and stops before the command | No put within 20 s | Puts resume and all voters catch up in 0.8 s |
| Two voters fill their disks with puts that the other five commit | Neither catches up within 20 s | Both catch up in 1.9 s |

## Decision

- A voter that obeys the floor skips maintenance while its disk is full and a round could free nothing.
- After each round it allocates the reserve again.
- After a failed append it allocates only the cleaning share: the largest segment, a checkpoint and 256 KiB.
  The rest is for the entries of elections, deletes, member changes and the floor.
- A voter whose log has stopped asks its peers for the floor before it reopens its storage, and keeps the answer.

## Alternatives

| Option | Why not |
|---|---|
| Never release the reserve for an append | Four full voters could not append the entry that lowers the retention. |
| Release it in steps until nothing is left | A voter that lags receives committed puts without end, so it still loses all of it. |
| Drop the appends that a majority has committed | The voter cannot tell whether the next quorum needs it. |

## Wrong guesses

- The first cleaning share covered only the oldest segment. That one had 256 KiB, and the next ones 512 KiB.
- The floor from a peer's report seemed to reach a full voter. On real processes the leader's first append ended each
  instance after about 100 ms, before a round of maintenance. The simulated network did not show that.
- A pass of cleaning counted dropped segments as free before their removal had ended. It now waits for them if space is low.
- Cleaning followed the lower retention before its floor was committed, and copied values whose segments had to stay.
  With little free space it now stops at the floor.

## Limits

A program that writes during a round can still take the released space. That left one of four voters full in one of
three runs. Puts that a leader has appended but not
committed precede the floor entry, and can exceed the appends' share.
In both cases the voter waits until space is added.
