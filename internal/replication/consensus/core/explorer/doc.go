// Package explorer checks the real core.Machine and core.Storage under combined faults: exhaustively
// within bounds for small clusters, and by seeded random walks for large ones. It has only tests.
//
// An execution is a setup and a list of steps, and replays exactly. A failure prints both as a trace, which
// -trace replays. The traces in testdata are regression tests.
//
//	step_test.go         the steps, and the text of a trace
//	world_test.go        the cluster, and what each step does to it
//	network_test.go      cuts, filters and delays
//	history_test.go      the oracles for acknowledged writes and linearizable reads
//	local_reads_test.go  the oracle for local reads
//	tolerance_test.go    which faults docs/consensus.md promises to tolerate
//	liveness_test.go     when writes must resume
//	walk_test.go         the random walks
//	replacement_test.go  the replacement of dead voters
//	search_test.go       the exhaustive search
//	trace_test.go        shrinking and replaying a failure
package explorer
