// Package simulation tests whole clusters under seeded faults, in one process and
// in the fake time of testing/synctest. The nodes and clients are the real ones;
// only the network and the disks are simulated. Package history judges what the
// clients saw.
//
// A seed fixes the cluster's settings and the faults with their times. It does not
// fix the order of goroutines or the product's own random choices, so a failing
// seed may need several runs to fail again.
//
// # Running it
//
//	go test ./internal/testkit/simulation                # the scripts, and 4 seeds a core, up to 32
//	go test ./internal/testkit/simulation -run Seeds -seed-count 5000 -timeout 0 -v
//	go test ./internal/testkit/simulation -run Seeds -seed 17 -v   # one seed, with the logs of its nodes
//
// A seed simulates about 20 s. Without -run, each test gets its own process, and so does each seed unless -seed names
// it. These flags help with a failure, which may need -count 100 to recur:
//
//   - "-first-seed N", "-seed-count N": The range of seeds. Each runs in its own process, GOMAXPROCS at a time.
//   - "-seed N": One seed in the test's own process, as a debugger or a profile needs.
//   - "-fault TEXT": Begins each schedule with a fault whose name contains TEXT. Repeat it with -seed.
//   - -artifacts: Keeps the full output of each failing seed under _artifacts.
//   - -failfast: Starts no seed after a failure.
//
// # One seed
//
// The cluster has seven voters in three sites (five or three in two seeds of five), two followers, a leaf and a relay.
// The seed also draws the retention, the sync delay, the compression and other settings. Logs are 32 to 256 KiB, so a
// few writes cause compactions and snapshots.
//
// There are three episodes of one to seven overlapping faults. After each, a write must succeed within 15 s, and every
// replica must answer reads and have the same state hash, and every removed voter must have exited. Any faults can
// share an episode.
//
//   - Process: kill of a few or most nodes, relay loss, graceful stop, pause of all I/O.
//   - Power: loss on one node, a minority, a site, a majority or all, with torn and dropped unsynced data.
//   - Network: minority, site, random, one-way, partial and flapping partitions; slow links; delayed appends to one
//     site with delayed acknowledgements; resets and black holes; roaming.
//   - Disk: slow, hung, full, failed fsync, a changed byte.
//   - Lost data: empty or old disks on up to all voters, a permit that is delivered again, a move to another machine
//     and back to the first marker, reboots during a repair, loss of the disks that a bare quorum needed.
//   - Voters: addition, removal and replacement, between three and eight voters; a change that a minority misses.
//   - Lasting outages: a minority is dead, has hung disks or is partly cut off until the others have acknowledged a
//     write.
//   - Leadership: handovers, an aborted handover, a deposed leader that leads again, a leader with slow timers, many
//     short outages of voters.
//   - Timed crashes: right after an acknowledgement or an election; at a file operation of a recovery, a compaction or
//     a snapshot install.
//   - Members: a leader that has just installed a snapshot, a change of the leaf's prefixes, withdrawal of a grant.
//
// The checks cover these promises of docs/guarantees.md:
//
//   - P1, P2, P3: Package history checks puts, compare-and-swaps, and linearizable, local and bounded-staleness reads.
//     They go through Go clients, through the etcd listeners, and as single attempts to one node. No read sees part of
//     a transaction.
//   - P3, one client: A client of a follower and a client of the leaf mix writes, watch events, and reads of keys,
//     leases and members. No read is older than anything that its client had observed.
//   - P4: A minority acknowledges nothing, and refuses within 1 s if no other fault overlaps. A write that is reported
//     as not applied never appears.
//   - P5: Each named request is repeated, and returns its first result. No write takes effect twice.
//   - P6: A graceful stop takes at most 10 s. No goroutine outlives the run.
//   - P7: The checks of P1 to P3 under lost disks. A node reports damage only if a fault caused it.
//   - P8: A non-member and a client outside its grant are refused. A watch gets no write after a withdrawal, and ends.
//   - P9: history checks watches, leases, lease reads, the outcomes of lock calls and fencing tokens.
//   - Elections: No term is won twice, before its winner has synced it, or with a log that lacks a committed entry.
//
// # Faults beyond the tolerance
//
// The oracle holds the cluster to the safety and liveness conditions of docs/consensus.md. It derives the state of each
// voter from the injected faults and from the marker files, not from what the voter reports.
//
//   - Safety is always checked. It requires at most one undetected old disk in a quorum, so one voter of an episode may
//     get such disks. Any number of others get empty disks, or old ones with a marker that exposes them.
//   - Liveness is checked whenever the intact voters are a quorum of every voter list that may be in effect, also
//     during a lasting outage, whose voters are declared lost if a write fails.
//   - If they are not a quorum for 10 s, a simulated operator returns the lost disks. The run then continues, and must
//     find every write that was acknowledged.
//
// # Scripts
//
// A script is a test that takes whole nodes through one fixed sequence of faults, with no workload. runScript starts
// its cluster, and lost_disks_test.go has examples. Write one for each defect that a seed finds.
//
// # Limits
//
//   - All nodes share one clock, so there are no wall-clock jumps and no drift of lease clocks.
//   - A process cannot be paused. The substitutes are a pause of its I/O, and a leader whose Raft timers run five times
//     slower.
//   - Computation and disk reads take no time. Only links can be overloaded, and a data race between goroutines rarely
//     shows without -race.
//   - Watches, leases and locks use only the Go client. How late a lease ends is not checked.
package simulation
