package kv

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// A claim moves a job from its queue to a key of a lease. The end of that lease deletes the key, which would lose the
// job of a worker that crashed. So the claim also stores the job in a system key, from which it returns to the queue.

// maxSkippedJobs bounds the keys of a queue that one request skips.
const maxSkippedJobs = 1024

var userKeysQuery = store.Query{KeysOnly: true}

func makeClaimKey(id int64, key []byte) []byte { return makeSystemKey(tagClaim, uint64(id), key) }

// makeLatestClaimKey returns the key whose value is the key of the newest claim record of jobKey. No lease has ID 0.
func makeLatestClaimKey(jobKey []byte) []byte { return makeClaimKey(0, jobKey) }

// getReturnBytes returns what the return of the job in the claim record value adds to a revocation of key.
func getReturnBytes(key, value []byte) uint64 {
	job := readClaimRecord(wire.NewDecoder(value))
	byteCount := len(value) + len(key) + len(job.Key) + 2*taggedKeyBytes + 3*keyValueOverhead
	if job.Lease != 0 { // its attachment, the mark of that, and its lease
		byteCount += 2*(len(job.Key)+taggedKeyBytes) + maxLeaseRecordBytes + 3*keyValueOverhead
	}
	return uint64(byteCount)
}

// validateClaim takes a KindClaim or a KindMoveDeadJobs.
func validateClaim(request *protocol.Request) error {
	prefixes, isClaim := request.Prefixes, request.Kind == protocol.KindClaim
	hasDeadLetters := len(prefixes) == 3 && prefixes[2] != ""
	switch {
	case len(prefixes) < 2 || len(prefixes) > 3 || (isClaim && request.Lease == 0 && request.TTL <= 0):
		return protocol.Errorf(protocol.CodeInvalidArgument, "a claim needs two prefixes, and a lease or a positive TTL")
	case hasDeadLetters != (request.Index > 0) || (!isClaim && !hasDeadLetters):
		return protocol.Errorf(protocol.CodeInvalidArgument, "a limit on attempts and a dead-letter prefix need each other")
	case request.GetStartKey() != "" && !strings.HasPrefix(request.GetStartKey(), prefixes[0]):
		return protocol.Errorf(protocol.CodeInvalidArgument, "the start key is outside the queue %q", prefixes[0])
	case hasDeadLetters && len(prefixes[2]) > maxDeadKeyBytes:
		return protocol.Errorf(protocol.CodeTooLarge,
			"the dead-letter prefix has %d bytes, above the limit of %d", len(prefixes[2]), maxDeadKeyBytes)
	}
	names := [...]string{"queue", "claim", "dead-letter"}
	for index, prefix := range prefixes {
		for earlierIndex, earlier := range prefixes[:index] {
			if strings.HasPrefix(earlier, prefix) || strings.HasPrefix(prefix, earlier) {
				return protocol.Errorf(protocol.CodeInvalidArgument,
					"the %s prefix %q and the %s prefix %q overlap", names[earlierIndex], earlier, names[index], prefix)
			}
		}
	}
	return cmp.Or(
		ValidateRange(protocol.KeyRange{Key: []byte(prefixes[0])}),
		ValidateRange(protocol.KeyRange{Key: []byte(prefixes[1])}))
}

func (a *Access) authorizeClaim(request *protocol.Request) error {
	for _, prefix := range request.Prefixes {
		keys := protocol.NewPrefixRange([]byte(prefix))
		if err := cmp.Or(a.CheckRead(keys), a.checkWrite(keys)); err != nil {
			return err
		}
	}
	return nil
}

// claim moves the first job of the queue of request to the lease id. The result has its new key, or none.
func (t *txnExecution) claim(request *protocol.Request, id int64) (*protocol.Response, error) {
	if _, err := loadLease(t.source, id, t.access); err != nil {
		return nil, err
	}
	if request.Index > 0 {
		if err := t.evaluator.claims.checkJobVersion(); err != nil {
			return nil, err
		}
	}
	job, claimedKey, err := t.findFirstJob(request)
	if err != nil {
		return nil, err
	}
	if claimedKey == nil && job.Key != nil {
		next := protocol.OperationResult{More: true, KeyValues: []record.KeyValue{{Key: job.Key}}}
		return &protocol.Response{Txn: &protocol.TxnResult{Results: []protocol.OperationResult{next}}}, nil
	}
	if claimedKey == nil {
		isFinal := !request.IsConditional || request.IsLastAttempt()
		return &protocol.Response{Txn: &protocol.TxnResult{Succeeded: isFinal}}, nil
	}
	attemptCount, err := t.evaluator.claims.countAttempts(&job)
	if err != nil {
		return nil, err
	}
	if request.Index > 0 && attemptCount >= request.Index {
		return &protocol.Response{Txn: &protocol.TxnResult{Results: []protocol.OperationResult{{}}}}, nil
	}
	if err := t.evaluator.leases.checkLocksPermitted(id); err != nil {
		return nil, err
	}
	if err := t.evaluator.leases.recordLockTTLs(id); err != nil {
		return nil, err
	}
	if job.Lease, err = t.evaluator.claims.getLeaseToKeep(&job); err != nil {
		return nil, err
	}
	claimed := protocol.KeyRange{Key: claimedKey}
	response, err := t.run(&protocol.Txn{Then: []protocol.Operation{
		{Kind: protocol.OperationDelete, KeyRange: protocol.KeyRange{Key: job.Key}},
		{Kind: protocol.OperationPut, KeyRange: claimed, Value: job.Value, Lease: id},
		{Kind: protocol.OperationRange, KeyRange: claimed},
	}})
	if err != nil {
		return nil, err
	}
	response.Txn.Results = response.Txn.Results[2:]
	response.Txn.Results[0].Count = attemptCount + 1
	t.evaluator.attributor.annotate(job.Key, record.Annotation{Purpose: record.PurposeDequeue})
	t.evaluator.attributor.annotate(claimedKey, record.Annotation{Purpose: record.PurposeClaim})
	return response, t.evaluator.claims.recordClaim(id, claimedKey, job, latestClaim{attemptCount: attemptCount + 1})
}

// findFirstJob skips a job that was enqueued again while it is claimed, because its claim would replace that one.
// It also skips a job whose claimed key or value is too large, and returns that as the error if it finds no other job.
// If request has a start key and skips maxSkippedJobs, claimedKey is nil, and job has the next key of the queue.
func (t *txnExecution) findFirstJob(request *protocol.Request) (job record.KeyValue, claimedKey []byte, err error) {
	queue, claims := []byte(request.Prefixes[0]), []byte(request.Prefixes[1])
	keys, canResume := protocol.NewPrefixRange(queue), request.GetStartKey() != ""
	if canResume {
		keys.Key = []byte(request.GetStartKey())
	}
	var visitErr, oversizedErr error
	skippedCount := 0
	err = scanRange(t.source, keys, userKeysQuery, func(queued record.KeyValue) bool {
		if skippedCount == maxSkippedJobs {
			job.Key, oversizedErr = bytes.Clone(queued.Key), nil
			return false
		}
		candidate := slices.Concat(claims, queued.Key[len(queue):])
		isClaimed := false
		sizeErr := ValidateRange(protocol.KeyRange{Key: candidate})
		if sizeErr == nil {
			isClaimed, visitErr = keyExists(t.source, candidate)
		}
		if sizeErr == nil && visitErr == nil && !isClaimed {
			// Other writes wait meanwhile, so the value of a job is read only once it is known to fit.
			var valueLength int
			_, _, visitErr = t.source.Get(queued.Key, store.Query{KeysOnly: true, ValueLength: &valueLength})
			resultBytes := getSize(&record.KeyValue{Key: candidate}) + valueLength
			if visitErr != nil {
				return false
			}
			if resultBytes <= t.remainingBytes {
				job, _, visitErr = t.source.Get(queued.Key, store.Query{})
				claimedKey, oversizedErr = candidate, nil
				return false
			}
			sizeErr = protocol.Errorf(protocol.CodeTooLarge,
				"its result of %d bytes is above the limit of %d bytes", resultBytes, t.remainingBytes)
		}
		if sizeErr != nil && oversizedErr == nil {
			oversizedErr = protocol.Errorf(protocol.GetCode(sizeErr),
				"cannot claim the job whose key begins with %.100q under %q: %v", queued.Key, claims, sizeErr)
		}
		if skippedCount++; skippedCount == maxSkippedJobs && !canResume {
			visitErr = protocol.Errorf(protocol.CodeTooLarge,
				"the first %d keys of the queue %q also exist under %q; a claim skips no more", skippedCount, queue, claims)
		}
		return visitErr == nil
	})
	return job, claimedKey, cmp.Or(err, oversizedErr, visitErr)
}

func keyExists(source view, key []byte) (bool, error) {
	_, exists, err := source.Get(key, userKeysQuery)
	return exists, err
}

func hasClaim(source view, id int64, key []byte) (bool, error) {
	_, exists, err := source.Get(makeClaimKey(id, key), store.Query{Space: store.SpaceSystem, KeysOnly: true})
	return exists, err
}

// claimTable records which lease has claimed each job, and returns the jobs of a lease that ends.
type claimTable struct {
	*batchBuilder
	leases *leaseTable

	mayHaveClaims *bool // nil until known; false saves a lookup for each new key
}

// recordClaim makes claimedKey the latest claim of job, with the other fields of latest.
func (c *claimTable) recordClaim(id int64, claimedKey []byte, job record.KeyValue, latest latestClaim) error {
	value := encodeClaimRecord(&job)
	holder, err := loadLease(c.overlay, id, nil)
	if err != nil {
		return err
	}
	if err := holder.reserveBytes(getReturnBytes(claimedKey, value)); err != nil {
		return err
	}
	c.leases.putLease(holder)
	latest.recordKey = makeClaimKey(id, claimedKey)
	c.putSystem(latest.recordKey, value)
	c.putLatestClaim(job.Key, latest)
	return nil
}

// deleteClaim deletes the claim record stored, and returns its job. latest is the zero value
// if the job's key was enqueued and claimed again since, under another prefix.
func (c *claimTable) deleteClaim(stored record.KeyValue) (job record.KeyValue, latest latestClaim, err error) {
	err = decodeSystemValue(stored, func(decoder *wire.Decoder) { job = readClaimRecord(decoder) })
	if err != nil {
		return job, latestClaim{}, err
	}
	if latest, err = c.loadClaimOfRecord(job.Key, stored.Key); err != nil {
		return job, latestClaim{}, err
	}
	c.deleteSystem(stored.Key)
	if latest.recordKey != nil {
		c.deleteSystem(latest.makeStorageKey(job.Key))
	}
	return job, latest, nil
}

// moveClaim moves the claim record of key, if it has one, from holder to the lease targetID, whose end then returns
// the job. It only deletes the record if targetID is 0 or the job has a newer claim. The caller stores holder.
func (c *claimTable) moveClaim(holder *lease, key []byte, targetID int64) error {
	if holder.attachedBytes == 0 { // a record counts toward it
		return nil
	}
	if targetID != 0 { // the record is written again, so the limits on changes bound this read
		defer c.overlay.work.suspendBudget()()
	}
	stored, isFound, err := c.overlay.Get(makeClaimKey(holder.id, key), systemQuery)
	if !isFound {
		return err
	}
	holder.attachedBytes -= getReturnBytes(key, stored.Value)
	job, latest, err := c.deleteClaim(stored)
	// A cancelled delay would use its quota, possibly for years.
	if holder.hasEnded() || latest.isDelayed && holder.attachedBytes == 0 {
		c.moveDeadlineToNow(holder)
	}
	if err != nil || latest.recordKey == nil || targetID == 0 {
		return err
	}
	latest.isDelayed = false
	return c.recordClaim(targetID, key, job, latest)
}

// returnJobs puts the jobs that the lease id has claimed back into their queues, at the current log index.
// A job whose key was enqueued again since does not return, whatever became of the newer job.
func (c *claimTable) returnJobs(id int64) error {
	var records []record.KeyValue
	err := scanSystemPrefix(c.overlay, makeClaimKey(id, nil), systemQuery, func(stored record.KeyValue) bool {
		records = append(records, stored)
		return true
	})
	if err != nil {
		return err
	}
	for _, stored := range records {
		job, claim, err := c.deleteClaim(stored)
		if err != nil {
			return err
		}
		job.CreateIndex, job.ModIndex, job.Version = c.logIndex, c.logIndex, 1
		exists, err := keyExists(c.overlay, job.Key)
		if err != nil {
			return err
		}
		// A restore ends several leases at one log index, which holds at most one change of a key.
		latest := c.overlay.getSpace(false).find(job.Key)
		isCurrent := claim.recordKey != nil && claim.supersededIndex == 0
		mayReturn := isCurrent && (!exists || claim.isNextJob) && (latest == nil || latest.ModIndex != c.logIndex)
		if mayReturn && claim.isNextJob {
			if err := c.prepareNextJob(&job); err != nil {
				return err
			}
		}
		if mayReturn {
			if mayReturn, err = c.attachReturningJob(&job, id); err != nil {
				return err
			}
		}
		if mayReturn {
			c.addChange(record.KindPut, job)
			if claim.attemptCount > 0 && c.ClusterVersion() >= version.V3 {
				c.putLatestClaim(job.Key, latestClaim{attemptCount: claim.attemptCount})
			}
		}
		c.attributor.hasReturnedJob = true
	}
	return nil
}
