package kv

// jobState says where the job of a key is. A delay is stored as a claim, but no worker holds its job.
type jobState uint8

const (
	jobAbsent jobState = iota
	jobQueued
	jobClaimed
	jobDelayed
	// jobSuperseded is a claimed or delayed job that returns only if the put of its key is withdrawn.
	jobSuperseded
)

// getHeldState returns the state of the job that the lease of c holds.
func (c latestClaim) getHeldState() jobState {
	switch {
	case c.recordKey == nil:
		return jobAbsent
	case c.supersededIndex != 0:
		return jobSuperseded
	case c.isDelayed:
		return jobDelayed
	default:
		return jobClaimed
	}
}

// getJobState returns jobQueued if jobKey exists, and otherwise the state of the job that may return to it.
func (c *claimTable) getJobState(jobKey []byte) (jobState, error) {
	isQueued, err := keyExists(c.overlay, jobKey)
	if isQueued || err != nil {
		return jobQueued, err
	}
	next, err := c.loadNextJob(jobKey)
	if next.recordKey != nil && next.supersededIndex == 0 || err != nil {
		return jobDelayed, err
	}
	latest, err := c.loadLatestClaim(jobKey)
	return latest.getHeldState(), err
}
