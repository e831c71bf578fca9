package kv

import (
	"bytes"

	"github.com/delvane/peerlog/internal/format/record"
)

// A worker may schedule the next job of the key that it has claimed. The claimed job must still return, so from cluster
// version 4 on such a delay has a latestClaim of its own, the next job. Its end counts as a put of the key: it replaces
// a job that has returned, and supersedes one that is still claimed.

func makeNextJobKey(jobKey []byte) []byte { return append([]byte{tagNextJob}, jobKey...) }

// makeStorageKey returns the system key of c, which is a claim of jobKey.
func (c latestClaim) makeStorageKey(jobKey []byte) []byte {
	if c.isNextJob {
		return makeNextJobKey(jobKey)
	}
	return makeLatestClaimKey(jobKey)
}

func (c *claimTable) loadNextJob(jobKey []byte) (latestClaim, error) {
	next, err := c.loadClaimAt(makeNextJobKey, jobKey)
	next.isNextJob = true
	return next, err
}

// loadClaimOfRecord returns the latest claim or the next job of jobKey, whichever has recordKey, or the zero value.
func (c *claimTable) loadClaimOfRecord(jobKey, recordKey []byte) (latestClaim, error) {
	found, err := c.loadLatestClaim(jobKey)
	if err == nil && !bytes.Equal(found.recordKey, recordKey) {
		found, err = c.loadNextJob(jobKey)
	}
	if err != nil || !bytes.Equal(found.recordKey, recordKey) {
		return latestClaim{}, err
	}
	return found, nil
}

// supersedeNextJob precedes a member's put of jobKey at logIndex.
func (c *claimTable) supersedeNextJob(jobKey []byte, logIndex uint64) error {
	next, err := c.loadNextJob(jobKey)
	if err != nil {
		return err
	}
	return c.supersedeHeldJob(jobKey, next, logIndex)
}

// replaceReturnedJob precedes a member's put of previous at logIndex. Only a returned job is queued beside a next job.
func (c *claimTable) replaceReturnedJob(previous *record.KeyValue, logIndex uint64) error {
	wasReturned, err := c.forgetAttempts(previous)
	if !wasReturned || err != nil {
		return err
	}
	defer c.overlay.work.suspendBudget()() // the limits on changes bound these reads
	return c.supersedeNextJob(previous.Key, logIndex)
}

// prepareNextJob precedes the put of job at the end of its delay, and gives it the indexes that follow its key's.
func (c *claimTable) prepareNextJob(job *record.KeyValue) error {
	previous, exists, err := c.overlay.Get(job.Key, userKeysQuery)
	if err != nil {
		return err
	}
	if !exists {
		latest, err := c.loadLatestClaim(job.Key)
		if err != nil {
			return err
		}
		return c.supersedeHeldJob(job.Key, latest, c.logIndex)
	}
	job.CreateIndex, job.Version = previous.CreateIndex, previous.Version+1
	if _, err := c.forgetAttempts(&previous); err != nil {
		return err
	}
	return c.leases.moveAttachment(job.Key, previous.Lease, 0, nil)
}
