package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/consumergroup"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func makeTTLPut(key string, id int64, ttl time.Duration) *protocol.Request {
	request := makeLockAttempt(key, protocol.MinRandomLeaseID+id)
	request.Lease, request.TTL = protocol.MinRandomLeaseID+id, ttl
	return request
}

func TestOnlyAShortTTLOfAPutLengthensTheEmbargo(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTTLPut("marker", 1, 720*time.Hour))
	f.mustEvaluate(makeTTLPut("gate", 2, 5*time.Minute))
	f.commit()
	f.restore(newSuccession(time.Minute), f.replica.Members())
	f.requireEmbargoEnd(5 * time.Minute)
}

func TestLeaseOfATTLPutIsNoPartOfItsRequest(t *testing.T) {
	f := newFixture(t)
	id := protocol.RequestID{Name: "put-1"}
	first := f.mustEvaluate(withID(id, makeTTLPut("first", 1, time.Hour)))
	require.True(t, f.mustEvaluate(withID(id, makeTTLPut("first", 2, time.Hour))).IsReplay)
	f.requireRefusal(protocol.CodeRequestIDConflict, withID(id, makeTTLPut("first", 1, time.Minute)))
	second := f.mustEvaluate(makeTTLPut("second", 1, time.Minute))
	f.commit()
	require.Equal(t, first.Lease.ID, f.getKeyValue("first").Lease)
	require.Equal(t, second.Lease.ID, f.getKeyValue("second").Lease)
	require.NotEqual(t, first.Lease.ID, second.Lease.ID)
}

func TestEmbargoDelaysEveryConditionalTTLPutAndNoConsumerGroup(t *testing.T) {
	f := newFixture(t)
	f.restore(newSuccession(time.Minute), f.replica.Members())
	f.requireEmbargo(makeTTLPut("gate", 1, 5*time.Minute))
	f.requireEmbargo(makeTTLPut("marker", 2, 24*time.Hour))
	ownerKey := consumergroup.MakePrefix("billing", consumergroup.KindOwner) + "/0"
	require.True(t, f.mustEvaluate(makeLockAttempt(ownerKey, f.grantWithTTL(10*time.Second))).Txn.Succeeded)
}
