package kv

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// LeaseSource is the part of the store that lease reads use. Each read sees one state.
type LeaseSource interface {
	keyScanner
	ReadSystem(ranges ...store.SystemRange) ([][]record.KeyValue, store.Position, error)
	GetPositionAge() time.Duration
}

// GetLease answers KindGetLease. It lists only the keys that access may read.
func GetLease(source LeaseSource, id int64, includeKeys bool, access *Access) (*protocol.Response, error) {
	ranges := []store.SystemRange{{Prefix: makeLeaseKey(id)}, {Prefix: []byte{tagLeaseTransfer}}}
	if includeKeys {
		ranges = append(ranges, store.SystemRange{Prefix: makeAttachmentKey(id, nil), KeysOnly: true})
	}
	// The logged cluster time trails the leader's clock by up to one interval, and by more while nothing is applied.
	clockLag := max(ClockInterval, source.GetPositionAge())
	results, position, err := source.ReadSystem(ranges...)
	if err != nil {
		return nil, err
	}
	if len(results[0]) == 0 {
		return nil, newLeaseNotFoundError(id)
	}
	found := &lease{id: id}
	if err := decodeSystemValue(results[0][0], found.decode); err != nil {
		return nil, err
	}
	if found.hasEnded() {
		return nil, newLeaseNotFoundError(id)
	}
	rotations, err := decodeRotations(results[1])
	if err != nil {
		return nil, err
	}
	if err := access.checkLeaseOwner(found, rotations); err != nil {
		return nil, err
	}
	remaining := found.deadline - LeaseSlack - (position.ClusterTime + clockLag)
	result := &protocol.Lease{
		ID:        id,
		TTL:       found.ttl,
		Remaining: min(max(remaining, 0), found.ttl),
		Owner:     rotations.getCurrentKey(found.owner, access.members),
	}
	if includeKeys {
		for _, attachment := range results[2] {
			key := attachment.Key[taggedKeyBytes:]
			if access.CheckRead(protocol.KeyRange{Key: key}) == nil {
				result.Keys = append(result.Keys, key)
			}
		}
	}
	return &protocol.Response{LogIndex: position.LogIndex, Lease: result}, nil
}

// ListLeases answers KindListLeases with the IDs of the leases that access may use.
func ListLeases(source LeaseSource, access *Access) (*protocol.Response, error) {
	ranges, err := selectLeaseRanges(source, access)
	if err != nil {
		return nil, err
	}
	endedRange := store.SystemRange{Prefix: makeOwnerPrefix(endedOwner), KeysOnly: true}
	results, position, err := source.ReadSystem(append(ranges, endedRange)...)
	if err != nil {
		return nil, err
	}
	hasEnded := map[int64]bool{}
	for _, ended := range results[len(ranges)] {
		_, id := parseOwnerKey(ended.Key)
		hasEnded[id] = true
	}
	response := &protocol.Response{LogIndex: position.LogIndex}
	for _, listed := range results[:len(ranges)] {
		response.Leases = slices.Grow(response.Leases, len(listed))
		for index := range listed {
			key := listed[index].Key // either kind ends with the ID
			if id := int64(binary.BigEndian.Uint64(key[len(key)-8:])); !hasEnded[id] {
				response.Leases = append(response.Leases, id)
			}
		}
	}
	slices.SortFunc(response.Leases, func(a, b int64) int { return cmp.Compare(uint64(a), uint64(b)) })
	return response, nil
}

// selectLeaseRanges returns the ranges that have one 'l' or 'I' key for each lease that access may use.
func selectLeaseRanges(source LeaseSource, access *Access) ([]store.SystemRange, error) {
	if access.mayWriteEveryKey() {
		return []store.SystemRange{{Prefix: []byte{tagLease}, KeysOnly: true}}, nil
	}
	// A transfer that ends after this read leaves its leases with the current key, which every result covers.
	stored, _, err := source.ReadSystem(store.SystemRange{Prefix: []byte{tagLeaseTransfer}})
	if err != nil {
		return nil, err
	}
	rotations, err := decodeRotations(stored[0])
	if err != nil {
		return nil, err
	}
	hasIndex, err := hasCompleteLeaseIndex(source)
	switch {
	case err != nil:
		return nil, err
	case !hasIndex:
		return []store.SystemRange{{Prefix: []byte{tagLease}, Filter: func(stored record.KeyValue) bool {
			var owner identity.Key
			copy(owner[:], stored.Value) // the first field of the record
			return access.mayUseLease(owner, rotations)
		}}}, nil
	case access.Caller.IsZero() && access.Sender.Role.IsFullReplica(): // it may use the leases of any former node too
		return []store.SystemRange{{Prefix: []byte{tagLeaseOwner}, KeysOnly: true, Filter: func(stored record.KeyValue) bool {
			owner, _ := parseOwnerKey(stored.Key)
			return access.mayUseLease(owner, rotations)
		}}}, nil
	}
	ranges := []store.SystemRange{{Prefix: makeOwnerPrefix(access.Principal.Key), KeysOnly: true}}
	for former := range rotations {
		if former != access.Principal.Key && access.mayUseLease(former, rotations) {
			ranges = append(ranges, store.SystemRange{Prefix: makeOwnerPrefix(former), KeysOnly: true})
		}
	}
	return ranges, nil
}

// decodeRotations takes the result of a read of the leaseTransfer, which is empty if none is running.
func decodeRotations(stored []record.KeyValue) (keyRotations, error) {
	if len(stored) == 0 {
		return nil, nil
	}
	var transfer leaseTransfer
	err := decodeSystemValue(stored[0], transfer.decode)
	return transfer.rotations, err
}
