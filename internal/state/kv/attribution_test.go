package kv

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

var sampleWallTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func (f *fixture) setWallTime(now time.Time) {
	f.evaluator.getWallTime = func() time.Time { return now }
}

// commitAndDecode applies the current batch and returns it as a reader of the log sees it.
func (f *fixture) commitAndDecode() (*record.Batch, record.Attribution) {
	f.finishBatch()
	batch, err := record.Decode(f.unapplied[0].Encode(record.CompressionS2))
	require.NoError(f.t, err)
	f.applyOldestBatch()
	spans, err := batch.DecodeAttribution()
	require.NoError(f.t, err)
	return batch, spans
}

func TestEachLogIndexNamesItsWriter(t *testing.T) {
	f := newFixture(t)
	f.setWallTime(sampleWallTime)
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 5, TTL: time.Second})
	_, spans := f.commitAndDecode()
	require.Empty(t, spans, "a batch with no log index pays nothing")

	f.mustEvaluate(makeTxn(makeLeasedPut("a", 5)))
	f.requireRefusal(protocol.CodeLeaseNotFound, makeTxn(makePut("b", ""), makeLeasedPut("c", 6)))
	f.evaluator.SetClusterTime(time.Minute)
	_, err := f.evaluator.Expire(time.Minute)
	require.NoError(t, err)
	for _, caller := range []identity.Key{truckKey, {}} { // with a certificate, and on loopback
		request := makeTxn(makePut("inbox/a", ""))
		request.Origin = protocol.Origin{Forwarded: true, Key: caller}
		access, err := NewAccess(f.replica.Members(), identity.Key{2}, request.Origin)
		require.NoError(t, err)
		_, err = f.evaluator.Evaluate(&Write{Request: request, Access: access})
		require.NoError(t, err)
	}
	batch, spans := f.commitAndDecode()
	require.EqualValues(t, 5, batch.LastLogIndex)
	for offset, writer := range []string{"admin", record.ClusterWriter, "truck", "voter2"} {
		expected := record.Stamp{Writer: writer, UnixMillis: sampleWallTime.UnixMilli()}
		require.Equal(t, expected, spans.Find(uint64(2+offset)).Stamp)
	}
	for _, key := range f.listKeys(store.SpaceSystem) {
		require.NotEqualValues(t, record.AttributionTag, key[0], "the attribution must store nothing")
	}
}

func TestClockRunEndsAtAStepBackAndAtALeaderChange(t *testing.T) {
	f := newFixture(t)
	getRunBase := func(offset time.Duration) uint64 {
		f.setWallTime(sampleWallTime.Add(offset))
		f.mustEvaluate(makeTxn(makePut("a", "")))
		_, spans := f.commitAndDecode()
		return spans[0].ClockRunBase
	}
	require.Equal(t, []uint64{1, 1, 3, 3}, []uint64{getRunBase(0), getRunBase(time.Hour), getRunBase(0), getRunBase(0)})
	f.changeLeader()
	require.EqualValues(t, 5, getRunBase(time.Hour))
}

func TestMemberChangeIsAnEventOfItsAdmin(t *testing.T) {
	f := newFixture(t)
	widened := *f.replica.Members().FindByName("truck")
	widened.Read = membership.AllPrefixes
	change := &protocol.MemberChange{Remove: []string{"truck2"}, Update: []membership.Member{widened}}
	response := f.mustEvaluate(&protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: change})
	before := f.replica.Members()
	batch, spans := f.commitAndDecode()
	require.Equal(t, "admin", spans.Find(response.LogIndex).Writer)
	var diffs []membership.Diff
	for _, event := range batch.Changes {
		if event.IsMemberChange() {
			require.Equal(t, response.LogIndex, event.ModIndex)
			diff, err := membership.DecodeDiff(event.Value)
			require.NoError(t, err)
			diffs = append(diffs, diff)
		}
	}
	expected := []membership.Diff{
		{Before: before.FindByName("truck2")},
		{Before: before.FindByName("truck"), After: &widened},
	}
	require.Equal(t, expected, diffs)
}

func makeTimedRequest(created time.Time) *protocol.Request {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(created.UnixMilli())<<16|0x7000)
	id[8] = 0x80
	return withID(protocol.RequestID{Name: id.String()}, makeTxn(makePut("a", "1")))
}

func TestClockThatWasAheadBlocksNoLaterUUID(t *testing.T) {
	f := newFixture(t)
	clusterTime := time.Duration(0)
	writeAndExpire := func(wallTime time.Time) {
		f.setWallTime(wallTime)
		f.mustEvaluate(makeTimedRequest(wallTime))
		clusterTime += namedRetention + 1
		f.setWallTime(wallTime.Add(namedRetention))
		f.advanceClock(clusterTime)
	}
	wrongTime := sampleWallTime.AddDate(5, 0, 0)
	for day := range 20 {
		writeAndExpire(wrongTime.AddDate(0, 0, day))
	}
	for day := range 20 {
		writeAndExpire(sampleWallTime.AddDate(0, 0, day))
	}
	for _, forgotten := range []time.Time{wrongTime, wrongTime.AddDate(0, 0, 7), sampleWallTime.AddDate(0, 0, 7)} {
		f.setWallTime(forgotten)
		f.requireRefusal(protocol.CodeRequestIDExpired, makeTimedRequest(forgotten))
	}
}

func TestForgottenTimesStayBoundedAndComplete(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var times forgottenTimes
	var added []uint64
	for range 500 {
		millis := 1 + random.Uint64N(1<<(10+random.IntN(30)))
		if !times.contains(millis) {
			times = times.add(millis, random.Uint64N(1<<40))
		}
		added = append(added, millis)
		var decoded forgottenTimes
		require.NoError(t, decodeSystemValue(record.KeyValue{Value: times.encode()}, decoded.decode))
		require.Equal(t, times, decoded)
		require.LessOrEqual(t, len(times), maxForgottenRanges)
		for _, earlier := range added {
			require.True(t, times.contains(earlier))
		}
	}
}
