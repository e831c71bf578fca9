// Package simulation tests whole clusters under seeded faults, in one process and
// in the fake time of testing/synctest. The nodes and clients are the real ones;
// only the network and the disks are simulated. Package history judges what the
// clients saw. docs/simulation.md lists the faults, the checks and the flags.
//
// A seed fixes the cluster's settings and the faults with their times. It does not
// fix the order of goroutines or the product's own random choices, so a failing
// seed may need several runs to fail again.
package simulation
