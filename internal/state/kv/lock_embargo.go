package kv

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/consumergroup"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// The writes that a succession loses may have granted any lock, whose holder relies on it for one more TTL. The
// successor knows neither its name nor its holder, so it grants no lock at all for the longest TTL that a lock has had.
// That embargo is a lease with no key, so it follows the cluster clock, and an admin can read and revoke it.
// See journal/lost-locks.md.

// nonMemberKey has no private key. It owns the embargo, which so only a member that may write every key can use.
var nonMemberKey = identity.Key(sha256.Sum256([]byte("peerlog: no member")))

// loadEmbargo returns the embargo that is in force, or nil. isSuccessor reports whether the last restore of the
// history was a succession.
func loadEmbargo(source view) (embargo *lease, isSuccessor bool, err error) {
	embargo = &lease{}
	isSuccessor, err = readSystemValue(source, []byte{tagSuccession}, func(decoder *wire.Decoder) {
		embargo.id = int64(decoder.ReadUint())
	})
	if !isSuccessor || err != nil {
		return nil, false, err
	}
	exists, err := readSystemValue(source, makeLeaseKey(embargo.id), embargo.decode)
	if !exists || err != nil || embargo.owner != nonMemberKey { // a member may choose the ID once it is free
		return nil, true, err
	}
	return embargo, true, nil
}

// recordSuccession starts an embargo of at least minEmbargo unless that is 0. It follows the extension of the
// parent's leases, which restarts an unfinished embargo.
func (lt *leaseTable) recordSuccession(logIndex uint64, minEmbargo time.Duration) error {
	unfinished, _, err := loadEmbargo(lt.overlay)
	var id int64
	switch {
	case err != nil:
	case minEmbargo > 0:
		id, err = lt.startEmbargo(unfinished, int64(logIndex), minEmbargo)
	case unfinished != nil:
		id = unfinished.id
	}
	lt.putSystemNumber(uint64(id), tagSuccession)
	return err
}

// startEmbargo replaces unfinished, which may be nil, by a lease with the first free ID from id on. It returns that ID.
func (lt *leaseTable) startEmbargo(unfinished *lease, id int64, minTTL time.Duration) (int64, error) {
	longestTTL, err := lt.findLongestLockTTL()
	if err != nil {
		return 0, err
	}
	ttl := min(max(minTTL, longestTTL), MaxLeaseTTL)
	if unfinished != nil {
		ttl = max(ttl, unfinished.ttl)
		if err := lt.revokeLease(unfinished.id, nil); err != nil {
			return 0, err
		}
	}
	for ; ; id++ {
		_, exists, err := lt.overlay.Get(makeLeaseKey(id), systemKeysQuery)
		if err != nil {
			return 0, err
		}
		if !exists {
			break
		}
	}
	lt.extendLease(&lease{id: id, owner: nonMemberKey, ttl: ttl}, lt.state.Position().ClusterTime+LeaseSlack)
	return id, lt.quotas.countKey(makeLeaseKey(id), nonMemberKey, 1)
}

// findLongestLockTTL also searches the live contenders and claims, which a leader of version 2 has not recorded.
func (lt *leaseTable) findLongestLockTTL() (time.Duration, error) {
	recorded, err := readSystemNumber(lt.overlay, tagLongestLockTTL)
	if err != nil {
		return 0, err
	}
	attachmentKeys, err := lt.listSystemKeys([]byte{tagAttachment}, []byte{tagAttachment + 1}, math.MaxInt)
	if err != nil {
		return 0, err
	}
	longestTTL := time.Duration(recorded)
	for _, attachmentKey := range attachmentKeys {
		id := int64(getKeyNumber(attachmentKey))
		isLockOrClaim, err := keepsLeaseByDefault(lt.overlay, attachmentKey[taggedKeyBytes:], id)
		if err != nil {
			return 0, err
		}
		if !isLockOrClaim {
			continue
		}
		holder, err := loadLease(lt.overlay, id, nil)
		if err != nil {
			return 0, err
		}
		if longestTTL, err = lt.raiseLockTTL(longestTTL, holder); err != nil {
			return 0, err
		}
	}
	return longestTTL, nil
}

// raiseLockTTL returns the TTL of holder if that is above longestTTL, unless it only measures the delay of a job.
func (lt *leaseTable) raiseLockTTL(longestTTL time.Duration, holder *lease) (time.Duration, error) {
	if holder.ttl <= longestTTL {
		return longestTTL, nil
	}
	defer lt.overlay.work.suspendBudget()() // the limits of a lease bound these reads
	if isDelay, err := lt.claims.isDelayLease(holder.id); isDelay || err != nil {
		return longestTTL, err
	}
	return holder.ttl, nil
}

// listLockLeases appends the lease of each put in txn that may take a lock: a leased put of a key that a compare of
// txn or enclosing covers, or of a contender's key. It ignores the result of the compares, because clientv3 adopts an
// existing key if they fail. A partition of a consumer group is no lock: each commit of its owner is guarded.
func listLockLeases(ids []int64, txn *protocol.Txn, enclosing []protocol.Compare) []int64 {
	for _, branch := range [...][]protocol.Operation{txn.Then, txn.Else} {
		for index := range branch {
			operation := &branch[index]
			coversKey := func(compare protocol.Compare) bool { return compare.Contains(operation.Key) }
			switch {
			case operation.Kind == protocol.OperationTxn:
				ids = listLockLeases(ids, operation.Txn, slices.Concat(enclosing, txn.Compares))
			case operation.Kind != protocol.OperationPut || operation.Lease == 0 || slices.Contains(ids, operation.Lease):
			case bytes.HasPrefix(operation.Key, []byte(consumergroup.RootPrefix)):
			case slices.ContainsFunc(txn.Compares, coversKey), slices.ContainsFunc(enclosing, coversKey),
				isGeneratedContenderKey(operation.Key, operation.Lease):
				ids = append(ids, operation.Lease)
			}
		}
	}
	return ids
}

// checkLocksPermitted refuses a lock or a claim on the leases ids during an embargo, and on a lease of the parent
// cluster, whose holder has lost its position in the queue and cannot renew.
func (lt *leaseTable) checkLocksPermitted(ids ...int64) error {
	if len(ids) == 0 {
		return nil
	}
	embargo, isSuccessor, err := loadEmbargo(lt.overlay)
	if !isSuccessor || err != nil {
		return err
	}
	restoreTime, err := lt.getRestoreTime()
	if err != nil {
		return err
	}
	for _, id := range ids {
		used := lease{id: id}
		exists, err := readSystemValue(lt.overlay, makeLeaseKey(id), used.decode)
		if err != nil {
			return err
		}
		if exists && used.isRestored(restoreTime) {
			return newRestoredLeaseError(id)
		}
	}
	if embargo == nil {
		return nil
	}
	return protocol.NewEmbargoError(embargo.id, max(embargo.deadline-lt.now, time.Second).Round(time.Second))
}

// recordLockTTLs follows a write that has taken a lock or a claim on the leases ids.
func (lt *leaseTable) recordLockTTLs(ids ...int64) error {
	for _, id := range ids {
		used := lease{id: id}
		if _, err := readSystemValue(lt.overlay, makeLeaseKey(id), used.decode); err != nil {
			return err
		}
		longestTTL, err := readSystemNumber(lt.overlay, tagLongestLockTTL)
		if err != nil {
			return err
		}
		ttl, err := lt.raiseLockTTL(time.Duration(longestTTL), &used)
		if err != nil {
			return err
		}
		if uint64(ttl) > longestTTL {
			lt.putSystemNumber(uint64(ttl), tagLongestLockTTL)
		}
	}
	return nil
}
