package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func (f *fixture) putSequence(caller identity.Key, producerName string, count uint64) {
	for sequence := range count {
		f.requireNamedCode(0, caller, protocol.FormatSequenceName(producerName, sequence+1))
	}
	f.commit()
}

func TestManyProducersOfOneMemberEvictOnlyItsOwnOutcomes(t *testing.T) {
	const producerCount, outcomeCount = 40, 200
	f := newFixture(t)
	f.startLeader(1000)
	f.putSequence(truck2Key, "light", outcomeCount)
	for number := range producerCount {
		f.putSequence(truckKey, fmt.Sprint("process-", number), outcomeCount)
	}
	require.EqualValues(t, outcomeCount, f.getHeld(tagSequenced, truck2Key))
	logIndex := f.evaluator.logIndex
	for number := range producerCount {
		name := fmt.Sprint("process-", number)
		f.requireNamedCode(0, truckKey, protocol.FormatSequenceName(name, outcomeCount-scarceProducerOutcomes+1))
		_, err := f.putNamed(truckKey, protocol.FormatSequenceName(name, 1))
		require.Contains(t, []protocol.Code{0, protocol.CodeRequestIDExpired}, protocol.GetCode(err))
	}
	require.Equal(t, logIndex, f.evaluator.logIndex, "no retry applies again")
	f.requireExactCounts(tagProducer, tagSequenced)
}

func TestProducersOfManyMembersShareTheQuota(t *testing.T) {
	f := newFixture(t)
	f.startLeader(1000)
	var added []membership.Member
	for number := range 40 {
		added = append(added, membership.Member{
			Name: fmt.Sprint("app-", number), Key: identity.Key{0xa0, byte(number)}, Role: membership.RoleClient,
			Read: []string{""}, Write: []string{""},
		})
	}
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: &protocol.MemberChange{Add: added}})
	f.commit()
	for _, member := range added {
		f.putSequence(member.Key, "outbox", 200)
	}
	f.requireExactCounts(tagProducer, tagSequenced)
}

func TestBusyMemberMayUseAClockThatIsAhead(t *testing.T) {
	const maxNamedRequests = 200
	f := newFixture(t)
	f.startLeader(maxNamedRequests)
	var number uint64
	requireCode := func(expected protocol.Code, skew time.Duration) {
		number++
		f.requireNamedCode(expected, truckKey, makeTimedName(f.evaluator.getWallTime().Add(skew), number))
	}
	for seconds := range time.Duration(1000) {
		f.evaluator.SetClusterTime(seconds * time.Second)
		requireCode(0, 15*time.Second)
	}
	f.advanceClock(2000 * time.Second)
	for range 2*maxNamedRequests/busyScopeDivisor + 1 {
		requireCode(0, 30*time.Minute)
	}
	f.commit()
	f.startLeader(maxNamedRequests)
	f.evaluator.SetClusterTime(2000 * time.Second)
	requireCode(protocol.CodeQuotaExceeded, 30*time.Minute)
	requireCode(0, 0)
	f.evaluator.SetClusterTime(2000*time.Second + 30*time.Minute)
	requireCode(0, time.Minute)
}
