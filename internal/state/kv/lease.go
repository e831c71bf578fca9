package kv

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

const (
	// MaxLeaseTTL keeps deadlines far from overflow.
	MaxLeaseTTL = 100 * 365 * 24 * time.Hour
	maxLeases   = 1_000_000
	// maxAttachedBytes guarantees that one batch can hold a lease's revocation.
	maxAttachedBytes = maxEffectBytes - 1<<20
)

type lease struct {
	id            int64
	owner         identity.Key
	ttl, deadline time.Duration
	attachedBytes uint64
}

func makeLeaseKey(id int64) []byte { return makeSystemKey(tagLease, uint64(id), nil) }

func makeAttachmentKey(id int64, key []byte) []byte {
	return makeSystemKey(tagAttachment, uint64(id), key)
}

// isContenderKey reports whether key is NAME/LEASE, the key with which the lease id holds or awaits a lock.
func isContenderKey(key []byte, id int64) bool {
	var buffer [18]byte
	return bytes.HasSuffix(key, strconv.AppendInt(append(buffer[:0], '/'), id, 16))
}

// isGeneratedContenderKey is isContenderKey for an ID that the cluster chose. An ID that the caller chose, such as 7,
// may end a key such as truck/7 by coincidence.
func isGeneratedContenderKey(key []byte, id int64) bool {
	return id >= protocol.MinRandomLeaseID && isContenderKey(key, id)
}

// keepsLeaseByDefault reports whether a put with no lease leaves key attached to the lease id. Without its lease, the
// key of a lock would block that lock forever, and a claimed job would never return.
func keepsLeaseByDefault(source view, key []byte, id int64) (bool, error) {
	if isGeneratedContenderKey(key, id) {
		return true, nil
	}
	return hasClaim(source, id, key)
}

func newLeaseNotFoundError(id int64) error {
	return protocol.Errorf(protocol.CodeLeaseNotFound, "lease %x has expired or does not exist", id)
}

func (l *lease) decode(decoder *wire.Decoder) {
	decoder.ReadFixed(l.owner[:])
	l.ttl, l.deadline = time.Duration(decoder.ReadUint()), time.Duration(decoder.ReadUint())
	l.attachedBytes = decoder.ReadUint()
}

// leaseTable grants, renews and revokes leases, and tracks the keys that are attached to them.
type leaseTable struct {
	*batchBuilder
	quotas *quotaLedger
	claims *claimTable

	restoreTime *time.Duration // nil until getRestoreTime has read it
	// sweepQueue is the rest of the leaseSweep, once a step has used the index.
	sweepQueue ownerQueue
	// backlog is nil unless the last call of Expire has left due keys.
	backlog   *expiryBacklog
	postponed postponedExpiries
	// endingIDs are the leases that a restore ends at one log index.
	endingIDs []int64
}

func (lt *leaseTable) putLease(l *lease) {
	value := append(make([]byte, 0, 64), l.owner[:]...)
	value = wire.AppendUint(wire.AppendUint(value, uint64(l.ttl)), uint64(l.deadline))
	lt.putSystem(makeLeaseKey(l.id), wire.AppendUint(value, l.attachedBytes))
}

// loadLease reads a lease that access may use. A nil access is the leader itself.
func loadLease(source view, id int64, access *Access) (*lease, error) {
	loaded := &lease{id: id}
	found, err := readSystemValue(source, makeLeaseKey(id), loaded.decode)
	switch {
	case err != nil:
		return nil, err
	case !found:
		return nil, newLeaseNotFoundError(id)
	case access == nil:
		return loaded, nil
	case loaded.hasEnded():
		return nil, newLeaseNotFoundError(id)
	case loaded.owner == importedOwner:
		// Another member's key on the lease would keep its holder from renewing it.
		return loaded, access.checkLeaseKeys(source, loaded)
	case access.members.FindByKey(loaded.owner) != nil:
		return loaded, access.checkLeaseOwner(loaded, nil)
	}
	var transfer leaseTransfer
	if _, err := readSystemValue(source, []byte{tagLeaseTransfer}, transfer.decode); err != nil {
		return nil, err
	}
	return loaded, access.checkLeaseOwner(loaded, transfer.rotations)
}

// loadLeaseToControl is loadLease for a renewal or revocation, which affect every key of the lease.
func (lt *leaseTable) loadLeaseToControl(id int64, access *Access) (*lease, error) {
	loaded, err := loadLease(lt.overlay, id, access)
	if err != nil || access == nil {
		return loaded, err
	}
	return loaded, access.checkLeaseKeys(lt.overlay, loaded)
}

func (lt *leaseTable) grantLease(id int64, ttl time.Duration, access *Access) (*protocol.Lease, error) {
	// A random ID cannot collide with one that an earlier leader or history handed out.
	id = cmp.Or(id, rand.Int64()|protocol.MinRandomLeaseID)
	granted := &lease{id: id, owner: access.Principal.Key, ttl: max(ttl, protocol.MinLeaseTTL)}
	existing := lease{id: id}
	exists, err := readSystemValue(lt.overlay, makeLeaseKey(id), existing.decode)
	if exists && err == nil {
		err = lt.newLeaseIDInUseError(&existing)
	}
	if err != nil {
		return nil, err
	}
	if err := lt.quotas.acquire(leaseQuota, makeLeaseKey(granted.id), granted.owner, access); err != nil {
		return nil, err
	}
	restoreTime, err := lt.getRestoreTime()
	if err != nil {
		return nil, err
	}
	// restoreTime is at most 1 ns later. The lease must not appear to be a restored one.
	lt.extendLease(granted, max(lt.now+LeaseSlack, restoreTime))
	return granted.describeRenewal(), nil
}

func (lt *leaseTable) renewLease(id int64, access *Access) (*protocol.Lease, error) {
	renewed, err := lt.loadLeaseToControl(id, access)
	if err != nil {
		return nil, err
	}
	if !lt.isCovered(renewed) {
		lt.cancelExpiry(makeLeaseKey(id), renewed.deadline)
		lt.extendLease(renewed, lt.now+LeaseSlack)
	}
	return renewed.describeRenewal(), nil
}

func (lt *leaseTable) extendLease(l *lease, start time.Duration) {
	l.deadline = start + l.ttl
	lt.putLease(l)
	lt.scheduleExpiry(makeLeaseKey(l.id), l.deadline)
}

// revokeLease deletes a lease and, at one log index, its keys. Its claimed jobs return to their queues,
// or once there is space for them.
func (lt *leaseTable) revokeLease(id int64, access *Access) error {
	revoked, err := lt.loadLeaseToControl(id, access)
	if err != nil {
		return err
	}
	keys, err := listAttachedKeys(lt.overlay, id)
	if err != nil {
		return err
	}
	if lt.lacksSpaceForJobs(revoked, keys) {
		return lt.endWithoutJobs(revoked, keys)
	}
	if len(keys) > 0 {
		lt.logIndex++
		if err := lt.claims.returnJobs(id); err != nil {
			return err
		}
	}
	for _, key := range keys {
		if err := lt.deleteAttachedKey(id, key); err != nil {
			return err
		}
	}
	lt.deleteSystem(makeLeaseKey(id))
	lt.cancelExpiry(makeLeaseKey(id), revoked.deadline)
	return lt.quotas.release(makeLeaseKey(id), revoked.owner)
}

func listAttachedKeys(source view, id int64) (keys [][]byte, err error) {
	err = scanSystemPrefix(source, makeAttachmentKey(id, nil), systemKeysQuery, func(keyValue record.KeyValue) bool {
		keys = append(keys, keyValue.Key[taggedKeyBytes:])
		return true
	})
	return keys, err
}

// reserveBytes adds to the size of the lease's revocation.
func (l *lease) reserveBytes(byteCount uint64) error {
	l.attachedBytes += byteCount
	if l.attachedBytes > maxAttachedBytes {
		return protocol.Errorf(protocol.CodeTooLarge,
			"the keys of lease %x are at the limit of %d bytes; use another lease", l.id, maxAttachedBytes)
	}
	return nil
}

// getRevocationBytes returns what an attached key adds to the revocation of its lease.
func getRevocationBytes(key []byte) uint64 {
	return uint64(2*(len(key)+keyValueOverhead) + taggedKeyBytes)
}

// moveAttachment detaches key from the lease from and attaches it to the lease to. 0 is no lease.
func (lt *leaseTable) moveAttachment(key []byte, from, to int64, access *Access) error {
	if from == to {
		return nil
	}
	revocationBytes := getRevocationBytes(key)
	if to != 0 {
		target, err := loadLease(lt.overlay, to, access)
		if err != nil {
			return err
		}
		if err := lt.checkLeaseKeyCount(target); err != nil {
			return err
		}
		if err := target.reserveBytes(revocationBytes); err != nil {
			return err
		}
		lt.putLease(target)
		lt.putSystem(makeAttachmentKey(to, key), nil)
	}
	if from != 0 {
		source, err := loadLease(lt.overlay, from, nil)
		if err != nil {
			return err
		}
		source.attachedBytes -= revocationBytes
		if err := lt.claims.moveClaim(source, key, to); err != nil {
			return err
		}
		lt.putLease(source)
		lt.deleteSystem(makeAttachmentKey(from, key))
	}
	return nil
}

// hasLeases reports whether any lease exists.
func (lt *leaseTable) hasLeases() (bool, error) {
	count, err := readSystemNumber(lt.overlay, tagCount, tagLease)
	return count > 0, err
}
