package kv

import (
	"bytes"
	"cmp"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// A delayed job is a claim whose lease nobody renews. So it enters its queue as a claimed job returns, and quotas and
// backups need no further rule. But its TTL is not that of a lock, and a put of its key changes the job.

func validateDelay(request *protocol.Request) error {
	txn := request.Txn
	if txn == nil || len(txn.Compares) > 0 || len(txn.Then) != 1 || len(txn.Else) > 0 || request.Lease != 0 {
		return protocol.Errorf(protocol.CodeInvalidArgument, "a delay needs a transaction of one put, and no lease")
	}
	put := &txn.Then[0]
	isNewJob := request.Name != "" && string(put.Key) == protocol.DelayedJobPrefix+request.Name && !put.KeepValue
	isRetry := request.Name == "" && put.KeepValue
	switch {
	case request.TTL <= 0:
		return protocol.Errorf(protocol.CodeInvalidArgument, "the delay is %v, expected a positive duration", request.TTL)
	case put.Kind != protocol.OperationPut || put.KeepLease || !isNewJob && !isRetry:
		return protocol.Errorf(protocol.CodeInvalidArgument, "a delay needs the key of a new job or of a claim")
	}
	return nil
}

func (a *Access) authorizeDelay(request *protocol.Request) error {
	for _, key := range [...][]byte{[]byte(request.Name), request.Txn.Then[0].Key} {
		if keys := (protocol.KeyRange{Key: key}); len(key) > 0 {
			if err := cmp.Or(a.checkWrite(keys), a.CheckRead(keys)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *claimTable) checkJobVersion() error {
	if c.ClusterVersion() >= version.V3 {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnsupported, "the cluster is at version %d, and delays and dead letters "+
		"need version %d; upgrade every voter", c.ClusterVersion(), version.V3)
}

// delayJob executes KindDelayJob with the new lease id.
func (t *txnExecution) delayJob(request *protocol.Request, id int64) (*protocol.Response, error) {
	if err := t.evaluator.claims.checkJobVersion(); err != nil {
		return nil, err
	}
	put := request.Txn.Then[0]
	put.Lease = id
	isPermitted, err := t.canDelay(request, put.Key)
	if err != nil || !isPermitted {
		return &protocol.Response{Txn: &protocol.TxnResult{}}, err
	}
	response, err := t.run(&protocol.Txn{Then: []protocol.Operation{put}})
	if err != nil {
		return nil, err
	}
	if request.Name != "" {
		t.evaluator.attributor.annotate(put.Key, record.Annotation{Purpose: record.PurposeClaim})
		job := record.KeyValue{Key: []byte(request.Name), Value: put.Value}
		return response, t.evaluator.claims.recordDelay(id, put.Key, job)
	}
	// The put has moved the claim to the lease id, unless its job has a newer claim.
	jobKey, latest, err := t.evaluator.claims.findClaimedJob(id, put.Key)
	switch {
	case err != nil:
		return nil, err
	case jobKey == nil || latest.supersededIndex != 0: // the job cannot return, and its key would block the newer one
		return response, t.evaluator.claims.expireDelay(id)
	}
	latest.isDelayed = true
	t.evaluator.claims.putLatestClaim(jobKey, latest)
	return response, nil
}

// recordDelay records that holderKey, on the lease id, has a new job.
func (c *claimTable) recordDelay(id int64, holderKey []byte, job record.KeyValue) error {
	latest, err := c.loadLatestClaim(job.Key)
	if err != nil {
		return err
	}
	isNextJob := latest.getHeldState() == jobClaimed && c.ClusterVersion() >= version.V4
	return c.recordClaim(id, holderKey, job, latestClaim{isDelayed: true, isNextJob: isNextJob})
}

// canDelay reports whether key is the claim that request names, or whether its new job would replace no other.
func (t *txnExecution) canDelay(request *protocol.Request, key []byte) (bool, error) {
	stored, exists, err := t.source.Get(key, userKeysQuery)
	switch {
	case err != nil:
		return false, err
	case request.Name != "":
		return t.canAddDelayedJob([]byte(request.Name), &stored, exists)
	case stored.Lease == 0 || stored.CreateIndex != request.Index:
		return false, nil
	default:
		return hasClaim(t.source, stored.Lease, key)
	}
}

// canAddDelayedJob reports false only if jobKey is queued, or will be. holder is the key that would hold it.
func (t *txnExecution) canAddDelayedJob(jobKey []byte, holder *record.KeyValue, hasHolder bool) (bool, error) {
	state, err := t.evaluator.claims.getJobState(jobKey)
	if err != nil || state == jobQueued || state == jobDelayed {
		return false, err
	}
	if !hasHolder {
		return true, nil
	}
	if holder.Lease != 0 {
		former, err := loadLease(t.source, holder.Lease, nil)
		if err != nil {
			return false, err
		}
		if former.deadline <= max(t.evaluator.now, 1) {
			return false, protocol.Errorf(protocol.CodeOverloaded, "the former delay of the job %q is about to end", jobKey)
		}
	}
	return false, protocol.Errorf(protocol.CodeInvalidArgument,
		"the key %q exists and holds no delayed job; delete it first", protocol.DelayedJobPrefix+string(jobKey))
}

// updateDelayedJob follows the put of holder. If that key holds a job which no worker has had, the job gets its value.
func (t *txnExecution) updateDelayedJob(holder *record.KeyValue) error {
	if holder.Lease == 0 || !bytes.HasPrefix(holder.Key, []byte(protocol.DelayedJobPrefix)) {
		return nil
	}
	claims := t.evaluator.claims
	defer claims.overlay.work.suspendBudget()() // the limit on the bytes of a lease bounds these reads
	jobKey, latest, err := claims.findClaimedJob(holder.Lease, holder.Key)
	if jobKey == nil || latest.attemptCount > 0 || err != nil {
		return err
	}
	if err := t.access.checkWrite(protocol.KeyRange{Key: jobKey}); err != nil {
		return err
	}
	stored, _, err := claims.overlay.Get(latest.recordKey, systemQuery)
	if err != nil {
		return err
	}
	delay, err := loadLease(claims.overlay, holder.Lease, nil)
	if err != nil {
		return err
	}
	delay.attachedBytes -= getReturnBytes(holder.Key, stored.Value)
	claims.leases.putLease(delay)
	return claims.recordClaim(holder.Lease, holder.Key, record.KeyValue{Key: jobKey, Value: holder.Value}, latest)
}

// findClaimedJob returns a nil jobKey unless claimedKey is on the lease id, and is the latest claim of a job.
func (c *claimTable) findClaimedJob(id int64, claimedKey []byte) (jobKey []byte, latest latestClaim, err error) {
	stored, isFound, err := c.overlay.Get(makeClaimKey(id, claimedKey), systemQuery)
	if !isFound {
		return nil, latest, err
	}
	jobKey = readClaimRecord(wire.NewDecoder(stored.Value)).Key
	if latest, err = c.loadClaimOfRecord(jobKey, stored.Key); latest.recordKey == nil {
		return nil, latestClaim{}, err
	}
	return jobKey, latest, err
}

// isDelayLease reports whether the lease id has nothing but a delayed job, which its end would release early.
func (c *claimTable) isDelayLease(id int64) (bool, error) {
	keys, err := listAttachedKeys(c.overlay, id)
	if len(keys) != 1 || err != nil {
		return false, err
	}
	_, latest, err := c.findClaimedJob(id, keys[0])
	return latest.isDelayed, err
}

// endSupersededDelay follows the put that supersedes the job of latest. Its key would otherwise block the job's
// successors for the rest of the delay.
func (c *claimTable) endSupersededDelay(latest latestClaim) error {
	if !latest.isDelayed {
		return nil
	}
	id := int64(getKeyNumber(latest.recordKey))
	if isDelay, err := c.isDelayLease(id); !isDelay {
		return err
	}
	return c.expireDelay(id)
}

// expireDelay makes the next call of Expire end the lease id.
func (c *claimTable) expireDelay(id int64) error {
	holder, err := loadLease(c.overlay, id, nil)
	if err == nil {
		c.moveDeadlineToNow(holder)
		c.leases.putLease(holder)
	}
	return err
}

// moveDeadlineToNow leaves it to the caller to store holder. It also raises an earlier deadline, which Expire may have
// passed while the jobs of holder lacked space.
func (c *claimTable) moveDeadlineToNow(holder *lease) {
	c.cancelExpiry(makeLeaseKey(holder.id), holder.deadline)
	holder.deadline = max(c.now, 1)
	c.scheduleExpiry(makeLeaseKey(holder.id), holder.deadline)
}
