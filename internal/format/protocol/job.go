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

// From version 4 on, a claim can take several requests with one ID, which differ only in the two fields below.
// An older node refuses a KindClaim that has either, instead of ignoring it.

// GetStartKey returns the key at which a KindClaim or KindMoveDeadJobs starts in its queue, or "". A KindClaim that has
// one does not fail after too many skipped jobs. Its result then has More, and the next start key as its only key.
func (r *Request) GetStartKey() string { return r.Name }

// SetStartKey sets the result of GetStartKey.
func (r *Request) SetStartKey(key string) { r.Name = key }

// IsLastAttempt reports whether a conditional KindClaim uses up its ID also if the queue is empty.
func (r *Request) IsLastAttempt() bool { return r.IncludeKeys }

// SetLastAttempt sets the result of IsLastAttempt.
func (r *Request) SetLastAttempt(isLast bool) { r.IncludeKeys = isLast }

// IsClaimStep reports whether r is a KindClaim that needs version 4.
func (r *Request) IsClaimStep() bool {
	return r.Kind == KindClaim && (r.GetStartKey() != "" || r.IsLastAttempt())
}
