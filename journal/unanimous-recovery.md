# A recovery waits for every voter that is not known to be lost
Area: consensus

## The problem

Without a verified majority, any five of seven voters with data elected a leader after 3 s. If two of them had old disks, the two absent voters could hold the only copies of a write.
On real processes, with 2 or 3 old disks and the holders down, a read returned the overwritten value, also after the holders had returned.
An earlier entry of this journal called that unfixable. It was right that no rule can both resume and be safe there, and wrong to choose resuming.

## Options

| Option | Result |
|---|---|
| A majority plus one (version 2) | Tolerates 1 old disk. The model loses a write with 2, after 27,301 states for 5 voters and 159,080 for 7. |
| A quorum of six | Moves the limit to 2 old disks, and still needs an operator when two voters are down. |
| Witnesses: persisted high-water marks, followers or relays | Refuted by reading. In `two_old_disks.txt` no reachable node has received a message since the write, so every witness is in the same state with and without it. Witnesses could detect some old disks, but never justify resuming. One in the write path is just another voter. |
| Every voter for the votes only, or for the acknowledgements only | Each loses a write in the model, after 25,652 and 31,623 states. |
| **Every voter that is not known to be lost, for both** | Chosen. |

The model is exhaustive and safe for 3 voters with 1 bad disk, 5 with 2 (all kinds of fault, reads and liveness; up to 34 million states), 7 with 3 (reverted, erased or declared;
6.5 million), and for growth from 3 to 5 with 1. Changes between 5, 6 and 7 voters were [searched later](voter-replacement.md#checks). Eight voters were not modelled.
The checks are named `unanimous-*` and `large-unanimous-*`.

## The cost

Two rows of [the table](../docs/recovery.md#why-a-reboot-matters) used to resume by themselves, and now wait: one voter down with 3 to 6 rebooted, and two down with 2 to 5 rebooted.
A hung disk counts as down. The write path is unchanged, because a verified majority is tested first.

## What no rule can fix

If all four holders of a write return old or empty, the seven voters have the same disks and messages as in a run without that write. The promise for that run is that writes resume.
The same holds for a majority of any former list, with images from its time. The checks `unanimous-limit-*` show both, so the manual states them as an assumption.

## Declarations

An admin declares voters lost by name, and each counts as one bad disk.

- **It lives in the memory of each voter, and is not passed on.** Voters could spread it in their reports, as they did the forced flag. That needs a new wire field, and a voter
  that was cut off could bring an ended declaration back. The command has to reach every remaining voter anyway, to see whether a declaration is enough.
- **It does not reuse the forced flag,** because a candidate of version 2 would take that for the permission to use a bare majority.
- **It ends with the next commit, by term.** Ending it when the commit index rises would be too early, since waiting voters copy committed entries from each other.
- **It skips no terms.** Within the promise a majority remembers its terms.

## What went wrong on the way

- The first status named every voter that was copying as awaited. With one hung disk it listed all seven, because the others tried in turns to copy from it.
  A voter is now awaited only after 3 s without a healthy report.
- The explorer's 2,000 walks passed with the prototype, but 1,500 passed with the old rule too. A loss needs an image, a bare majority, two old disks and a partition in that order.
  `TestWalksWithBadMinority` builds that sequence and draws the rest.
