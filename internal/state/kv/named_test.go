package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestNoIDAppliesTwiceUnderEvictionAndLeaderChanges(t *testing.T) {
	type attempt struct {
		caller identity.Key
		name   string
	}
	const maxNamedRequests = 1200
	for seed := range uint64(2) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		f.startLeader(maxNamedRequests)
		var sent []attempt
		applied := map[attempt]uint64{}
		var uncommitted []attempt
		replayCount, tooOldCount := 0, 0
		for step := range uint64(20_000) {
			now := time.Duration(step) * 5 * time.Millisecond
			f.evaluator.SetClusterTime(now)
			next := attempt{caller: []identity.Key{truckKey, truckKey, truckKey, truck2Key}[random.IntN(4)]}
			switch choice := random.IntN(5); {
			case choice == 0 && len(sent) > 0:
				next = sent[random.IntN(len(sent))]
			case choice < 3:
				skew := time.Duration(random.IntN(4000)-2000) * time.Millisecond
				next.name = makeTimedName(wallEpoch.Add(now+skew), step)
			case next.caller == truckKey:
				next.name = protocol.FormatSequenceName("outbox", step+1+random.Uint64N(50))
			default:
				continue
			}
			sent = append(sent, next)
			logIndex := f.evaluator.logIndex
			response, err := f.putNamed(next.caller, next.name)
			switch first := applied[next]; {
			case err != nil:
				require.Equal(t, protocol.CodeRequestIDExpired, protocol.GetCode(err), "%v", err)
				require.Equal(t, logIndex, f.evaluator.logIndex)
				tooOldCount++
			case first != 0:
				require.Equal(t, first, response.LogIndex, "seed %d: %s applied twice", seed, next.name)
				replayCount++
			default:
				require.Equal(t, logIndex+1, response.LogIndex, "seed %d: %s was taken for another", seed, next.name)
				applied[next], uncommitted = response.LogIndex, append(uncommitted, next)
			}
			switch choice := random.IntN(400); {
			case choice == 0:
				for _, lost := range uncommitted {
					delete(applied, lost)
				}
				uncommitted = nil
				f.startLeader(maxNamedRequests)
			case choice < 10:
				f.advanceClock(now)
				uncommitted = nil
			}
		}
		require.Greater(t, min(replayCount, tooOldCount), 500)
		require.Greater(t, len(applied), 12_000)
		require.LessOrEqual(t, f.getHeld(tagTimed, truckKey)+f.getHeld(tagTimed, truck2Key), int64(2*maxNamedRequests+1))
		f.requireExactCounts(tagTimed, tagProducer, tagSequenced)
	}
}

func TestBusyMemberEvictsOnlyItsOwnTimedIDs(t *testing.T) {
	f := newFixture(t)
	f.startLeader(200)
	light := makeTimedName(wallEpoch, 0)
	f.requireNamedCode(0, truck2Key, light)
	f.requireNamedCode(0, truckKey, light)
	for number := range uint64(2000) {
		f.evaluator.SetClusterTime(time.Duration(number) * time.Second)
		f.requireNamedCode(0, truckKey, makeTimedName(f.evaluator.getWallTime(), number+1))
	}
	f.requireNamedCode(protocol.CodeRequestIDExpired, truckKey, light)
	for number := range uint64(2*200/busyScopeDivisor + 1) {
		f.requireNamedCode(0, truckKey, makeTimedName(f.evaluator.getWallTime().Add(time.Minute), number+1))
	}
	ahead := makeTimedName(f.evaluator.getWallTime().Add(time.Minute), 0)
	f.requireNamedCode(protocol.CodeQuotaExceeded, truckKey, ahead)
	f.requireNamedCode(0, truck2Key, ahead)
	f.finishExpiry(namedRetention - time.Second)
	response, err := f.putNamed(truck2Key, light)
	require.NoError(t, err)
	require.True(t, response.IsReplay)
	f.finishExpiry(2 * namedRetention)
	require.Zero(t, f.getHeld(tagTimed, truckKey)+f.getHeld(tagTimed, truck2Key))
	f.requireExactCounts(tagTimed)
}

func TestProducerRetriesAfterAWeekAndNeverAfterItsExpiry(t *testing.T) {
	const count, week = 3000, 7 * 24 * time.Hour
	for _, name := range []string{"outbox", makeTimedName(wallEpoch, 0)} {
		f := newFixture(t)
		f.startLeader(10_000)
		getID := func(sequence uint64) string { return protocol.FormatSequenceName(name, sequence) }
		f.requireNamedCode(0, truckKey, getID(1_000_000))
		for sequence := range uint64(count) {
			f.requireNamedCode(0, truckKey, getID(sequence+1))
		}
		require.EqualValues(t, 1+count+1, f.evaluator.logIndex, "an early number hides no lower one")
		f.finishExpiry(week)
		require.EqualValues(t, minProducerOutcomes, f.getHeld(tagSequenced, truckKey))
		response, err := f.putNamed(truckKey, getID(count-1000))
		require.NoError(t, err)
		require.True(t, response.IsReplay)
		f.requireNamedCode(protocol.CodeRequestIDExpired, truckKey, getID(1))

		f.finishExpiry(week + producerRetention + 1)
		require.Zero(t, f.getHeld(tagSequenced, truckKey))
		f.requireNamedCode(protocol.CodeRequestIDExpired, truckKey, getID(1_000_000))
		if name == "outbox" {
			f.requireNamedCode(0, truckKey, getID(1_000_001))
		} else {
			f.requireNamedCode(protocol.CodeRequestIDExpired, truckKey, getID(1_000_001))
			require.Zero(t, f.getHeld(tagProducer, truckKey))
		}
		f.requireExactCounts(tagProducer, tagSequenced)
	}
}

func TestWindowFreesItsQuota(t *testing.T) {
	f := newFixture(t)
	getID := func(number int) string { return protocol.FormatWindowName(fmt.Sprint("job-", number), time.Minute) }
	require.Equal(t, 3, f.fillShare(truckKey, func(number int) *protocol.Request {
		return makeNamedPut(truckKey, getID(number))
	}))
	f.advanceClock(time.Minute)
	f.requireNamedCode(protocol.CodeQuotaExceeded, truckKey, getID(3))
	f.advanceClock(time.Minute + 1)
	f.requireNamedCode(0, truckKey, getID(3))
}

func TestMalformedReservedNamesAreRefused(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{
		"peerlog:sequence:0:a", "peerlog:sequence:1:", "peerlog:sequence:a:1", "peerlog:sequence:-1:a",
		"peerlog:window:1s:a", "peerlog:window:25h:a", "peerlog:window:60:a", "peerlog:window:1m",
	} {
		f.requireNamedCode(protocol.CodeInvalidArgument, truckKey, name)
	}
}

func TestEvictionWorkDoesNotGrowWithTheUnappliedWrites(t *testing.T) {
	f := newFixture(t)
	f.startLeader(minProducerOutcomes * 3 / 4) // near its share, so each write evicts
	measureWork := func(first, count uint64) int64 {
		before := f.evaluator.GetWork()
		for sequence := first; sequence < first+count; sequence++ {
			f.requireNamedCode(0, truckKey, protocol.FormatSequenceName("outbox", sequence))
		}
		return f.evaluator.GetWork() - before
	}
	measureWork(1, 2000)
	f.commit()
	early := measureWork(2001, 100)
	measureWork(2101, 3000)
	require.Less(t, measureWork(5101, 100), 2*early)
	f.requireExactCounts(tagSequenced)
}
