package service

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/state/kv"
)

// reporterFixture records the calls that a reporter makes.
type reporterFixture struct {
	*reporter
	calls []string
}

type earlyFunc func()

func (f earlyFunc) ReceiveEarly(protocol.EntryID, *protocol.Response, error) { f() }

func newReporterFixture(t *testing.T) *reporterFixture {
	config := newVoterConfig(t)
	return &reporterFixture{reporter: newReporter(&config, newMetrics(nil))}
}

// addProposal adds a proposal with earlyCount writes that accept an early outcome, and one that does not.
func (f *reporterFixture) addProposal(name string, earlyCount int) *proposal {
	done := func(_ *protocol.Response, err error) {
		outcome := "applied"
		if err == ErrConfirmed { //nolint:errorlint // it is never wrapped
			outcome = "confirmed"
		} else if err != nil {
			outcome = fmt.Sprint(protocol.GetCode(err))
		}
		f.calls = append(f.calls, name+" "+outcome)
	}
	early := earlyFunc(func() { f.calls = append(f.calls, name+" early") })
	next := &proposal{batch: &kv.Batch{}, applied: make(chan struct{})}
	for range earlyCount {
		next.replies = append(next.replies, reply{response: &protocol.Response{}, done: done, early: early})
	}
	next.replies = append(next.replies, reply{response: &protocol.Response{}, done: done})
	f.add(next)
	return next
}

// takeCalls returns the calls since the last time, after one report.
func (f *reporterFixture) takeCalls() (calls []string) {
	f.report()
	calls, f.calls = f.calls, nil
	return calls
}

func TestNoStageWaitsForALaterStageOfAnEarlierBatch(t *testing.T) {
	f := newReporterFixture(t)
	first, second := f.addProposal("first", 1), f.addProposal("second", 1)
	require.Empty(t, f.takeCalls())
	first.RecordAppend(consensus.EntryID{Term: 1, Index: 1})
	second.RecordAppend(consensus.EntryID{Term: 1, Index: 2})
	require.Equal(t, []string{"first early", "second early"}, f.takeCalls())
	first.RecordCommit()
	second.RecordCommit()
	require.Equal(t, []string{"first confirmed", "second confirmed"}, f.takeCalls())
	require.False(t, first.isApplied())
	first.RecordResult(nil)
	require.Equal(t, []string{"first applied"}, f.takeCalls())
	require.True(t, first.isApplied())
	require.Empty(t, f.mutex.Pending(), "small batches need no other goroutine")
}

func TestUncommittedProposalIsNeverConfirmed(t *testing.T) {
	f := newReporterFixture(t)
	appended, dropped := f.addProposal("appended", 1), f.addProposal("dropped", 1)
	appended.RecordAppend(consensus.EntryID{Term: 1, Index: 1})
	appended.RecordResult(errors.New("the term has ended"))
	dropped.RecordResult(consensus.ErrNotApplied)
	unknown := fmt.Sprint("appended ", protocol.CodeUnknownOutcome)
	refused := fmt.Sprint("dropped ", protocol.CodeNotLeader)
	require.Equal(t, []string{"appended early", unknown, unknown, refused, refused}, f.takeCalls())
	require.False(t, appended.isApplied())
}

func TestLargeBatchIsReportedInTheBackgroundAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReporterFixture(t)
		for index, next := range []*proposal{f.addProposal("large", maxInlineReplies), f.addProposal("small", 1)} {
			next.RecordAppend(consensus.EntryID{Term: 1, Index: uint64(index + 1)})
			next.RecordCommit()
			next.RecordResult(nil)
		}
		require.Empty(t, f.takeCalls())
		f.close()
		f.run()
		require.Len(t, f.calls, 2*maxInlineReplies+4)
		require.Equal(t, []string{"small confirmed", "large applied", "small applied"}, f.calls[len(f.calls)-3:])
	})
}
