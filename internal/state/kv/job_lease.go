package kv

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// A claim detaches its job from any lease. If that is the lease of a put with a TTL, the claim's record keeps the ID,
// and the job returns with that lease, or not at all if it has ended. Any other job returns with no lease.
//
//	claim record: [0 | lease of the job] | key of the job | value of the job
//
// The first part needs cluster version 4. No key is empty, so no key's length is 0.

// maxLeaseRecordBytes bounds the key and the value of a lease.
const maxLeaseRecordBytes = 80

func encodeClaimRecord(job *record.KeyValue) (value []byte) {
	if job.Lease != 0 {
		value = wire.AppendInt([]byte{0}, job.Lease)
	}
	return append(wire.AppendBytes(value, job.Key), job.Value...)
}

func readClaimRecord(decoder *wire.Decoder) (job record.KeyValue) {
	if job.Key = decoder.ReadBytes(); len(job.Key) == 0 {
		job.Lease = decoder.ReadInt()
		job.Key = decoder.ReadBytes()
	}
	job.Value = decoder.ReadRaw(uint64(decoder.Len()))
	return job
}

// markTTLKey gives the attachment of key a value, which says that the lease id is only the TTL of that key.
func (lt *leaseTable) markTTLKey(id int64, key []byte) {
	lt.putSystem(makeAttachmentKey(id, key), []byte{1})
}

// getLeaseToKeep returns the lease with which job, which is about to be claimed, must return, or 0.
func (c *claimTable) getLeaseToKeep(job *record.KeyValue) (int64, error) {
	if job.Lease == 0 || c.ClusterVersion() < version.V4 {
		return 0, nil
	}
	attachment, _, err := c.overlay.Get(makeAttachmentKey(job.Lease, job.Key), systemQuery)
	if len(attachment.Value) == 0 {
		return 0, err
	}
	return job.Lease, nil
}

// attachReturningJob attaches job to its lease, while the lease claimID ends. It reports false if the job has expired.
// The end of a lease cannot be refused, so a job whose lease has no room for it returns without one.
func (c *claimTable) attachReturningJob(job *record.KeyValue, claimID int64) (mayReturn bool, err error) {
	if job.Lease == 0 {
		return true, nil
	}
	if job.Lease == claimID || slices.Contains(c.leases.endingIDs, job.Lease) {
		return false, nil
	}
	own, err := loadLease(c.overlay, job.Lease, nil)
	if protocol.GetCode(err) == protocol.CodeLeaseNotFound || err == nil && own.hasEnded() {
		return false, nil
	}
	if err == nil {
		err = c.leases.moveAttachment(job.Key, 0, job.Lease, nil)
	}
	if err == nil {
		c.leases.markTTLKey(job.Lease, job.Key)
	}
	if protocol.GetCode(err) == protocol.CodeTooLarge {
		job.Lease, err = 0, nil
	}
	return err == nil, err
}
