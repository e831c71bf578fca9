package protocol

// DelayedJobPrefix and the key of a job form the key that holds the job during its delay.
const DelayedJobPrefix = "peerlog-delayed/"

// The requests of job queues, besides KindClaim. Both are of version 3.
const (
	// KindDelayJob attaches a job to a new lease of TTL, whose end puts it into its queue. Txn is one put. That either
	// creates DelayedJobPrefix+Name for the new job Name, or with no Name keeps the value of a claimed key whose create
	// index is Index. Response.Txn has not succeeded if the job's keys exist, or if the claim has ended.
	KindDelayJob RequestKind = 26
	// KindMoveDeadJobs moves the first jobs of a queue to Prefixes[2], if they have had Index attempts.
	// Its Prefixes and Index are those of the KindClaim that has asked for it.
	KindMoveDeadJobs RequestKind = 27
)

// IsForJobs reports whether requests of kind k change the keys of a job queue.
func (k RequestKind) IsForJobs() bool {
	return k == KindClaim || k == KindDelayJob || k == KindMoveDeadJobs
}
