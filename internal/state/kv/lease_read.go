package kv

import (
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// LeaseSource is the part of the store that lease reads use. Each read sees one state.
type LeaseSource interface {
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
	mayUseAll := access.mayWriteEveryKey()
	results, position, err := source.ReadSystem(
		store.SystemRange{Prefix: []byte{tagLease}, KeysOnly: mayUseAll},
		store.SystemRange{Prefix: []byte{tagLeaseTransfer}})
	if err != nil {
		return nil, err
	}
	rotations, err := decodeRotations(results[1])
	if err != nil {
		return nil, err
	}
	response := &protocol.Response{LogIndex: position.LogIndex}
	for _, keyValue := range results[0] {
		var listed lease
		if !mayUseAll {
			if err := decodeSystemValue(keyValue, listed.decode); err != nil {
				return nil, err
			}
		}
		if mayUseAll || access.mayUseLease(listed.owner, rotations) {
			response.Leases = append(response.Leases, int64(getKeyNumber(keyValue.Key)))
		}
	}
	return response, nil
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
