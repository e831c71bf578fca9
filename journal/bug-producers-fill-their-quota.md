# 3,200 producers filled the quota of sequence IDs for 30 days
Area: writes

**Found by** an independent model tester. After 3.2 million writes of many producers, every write with a sequence ID was refused, and a leaf's outbox stopped behind the first such write.

**Cause.** Only the writing producer was ever shrunk, and never below 1,024 outcomes. The quota holds that many for 3,900 producers, and admits 100,000.

**Fix.** A write whose producer has nothing to spare shrinks another, if its member is near its share or the quota is 15/16 full. It reads the next 16 producers, and halves the one that has written least recently, down to 16 outcomes.
Unless the quota is nearly full, the victim's member must be near its share too, so one member cannot evict the outcomes of the others. An evicted number is refused as too old, as before.

**Cost.** Under that pressure a producer remembers fewer than 1,024 numbers, and a write reads up to 16 records for each 256 outcomes that it frees. Otherwise it reads two more counts.

**Tests.** `TestManyProducersOfOneMemberEvictOnlyItsOwnOutcomes` and `TestProducersOfManyMembersShareTheQuota`.
