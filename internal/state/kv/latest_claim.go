package kv

import (
	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
)

// The value of a makeLatestClaimKey has up to three parts. No system key starts with either tag.
//
//	[attemptsTag | attempt count * 2 + is delayed (8 bytes)] [supersededTag | log index (8 bytes)] [record key]
//
// The first is omitted for a first attempt, and below cluster version 3.
const (
	supersededTag = 0
	attemptsTag   = 1
)

// latestClaim is the newest claim of a job's key. It outlasts that claim while the returned job is in its queue.
type latestClaim struct {
	recordKey []byte // nil if the claim has ended
	// supersededIndex is the log index of the put that superseded the job, or 0.
	supersededIndex uint64
	// attemptCount counts the claims of the job.
	attemptCount uint64
	// isDelayed means that no worker has the job, and that the lease of recordKey only measures its delay.
	isDelayed bool
	// isNextJob means that this is stored at makeNextJobKey.
	isNextJob bool
}

// isReturned reports whether the record describes the job that is in the queue.
func (c latestClaim) isReturned() bool { return c.recordKey == nil && c.attemptCount > 0 }

func decodeLatestClaim(value []byte) (latest latestClaim) {
	if len(value) == 0 {
		return latest
	}
	latest.attemptCount = 1
	if len(value) >= taggedKeyBytes && value[0] == attemptsTag {
		number := getKeyNumber(value)
		latest.attemptCount, latest.isDelayed = number/2, number%2 == 1
		value = value[taggedKeyBytes:]
	}
	if len(value) > taggedKeyBytes && value[0] == supersededTag {
		latest.supersededIndex = getKeyNumber(value)
		value = value[taggedKeyBytes:]
	}
	if len(value) > 0 {
		latest.recordKey = value
	}
	return latest
}

func (c *claimTable) putLatestClaim(jobKey []byte, latest latestClaim) {
	value := latest.recordKey
	if latest.supersededIndex != 0 {
		value = makeSystemKey(supersededTag, latest.supersededIndex, value)
	}
	if isFirstAttempt := latest.recordKey != nil && latest.attemptCount == 1 && !latest.isDelayed; !isFirstAttempt {
		invariants.Assert(c.ClusterVersion() >= version.V3, "a leader of version 2 cannot read an attempt count")
		number := 2 * latest.attemptCount
		if latest.isDelayed {
			number++
		}
		value = makeSystemKey(attemptsTag, number, value)
	}
	c.putSystem(latest.makeStorageKey(jobKey), value)
	c.mayHaveClaims = new(true)
}

func (c *claimTable) loadLatestClaim(jobKey []byte) (latestClaim, error) {
	return c.loadClaimAt(makeLatestClaimKey, jobKey)
}

func (c *claimTable) loadClaimAt(makeKey func(jobKey []byte) []byte, jobKey []byte) (latestClaim, error) {
	if c.mayHaveClaims == nil {
		// The overlay may have the deletes of a request that is rolled back later. putLatestClaim covers its puts.
		hasClaims := false
		err := scanSystemPrefix(c.state, []byte{tagClaim}, systemKeysQuery, func(record.KeyValue) bool {
			hasClaims = true
			return false
		})
		if err != nil {
			return latestClaim{}, err
		}
		c.mayHaveClaims = new(hasClaims)
	}
	if !*c.mayHaveClaims {
		return latestClaim{}, nil
	}
	stored, _, err := c.overlay.Get(makeKey(jobKey), systemQuery)
	return decodeLatestClaim(stored.Value), err
}

// forgetAttempts precedes a put or delete of previous. If that is a returned job, the key's next job is a new one.
func (c *claimTable) forgetAttempts(previous *record.KeyValue) (wasReturned bool, err error) {
	// returnJobs puts version 1, and a restore raises that of a leased key.
	if previous.Version != 1 && previous.Lease == 0 {
		return false, nil
	}
	return c.forgetAttemptsOfKey(previous.Key)
}

func (c *claimTable) forgetAttemptsOfKey(key []byte) (wasReturned bool, err error) {
	// The limits on changes bound these lookups, so they must not use up the transaction's budget for reads.
	resumeBudget := c.overlay.work.suspendBudget()
	latest, err := c.loadLatestClaim(key)
	resumeBudget()
	if latest.isReturned() {
		c.deleteSystem(makeLatestClaimKey(key))
	}
	return latest.isReturned(), err
}
