// Package background limits the work that competes with a node's writes: cleaning, checkpoints, state hashes,
// backups and backfill. It measures the duration of each step, which covers both its CPU and its disk time,
// so the work slows down when either is busy. See journal/background-work.md.
//
// While the node has writes, checkpoints, cleaning and comparisons get a quarter of one core's time, and verify,
// backups and backfill half. The pauses shrink as a job nears its deadline, where it gets several cores. After 250 ms
// without a write, the work makes no pauses and uses up to a quarter of the cores. A snapshot for a node that is
// catching up is outside the budget.
package background
