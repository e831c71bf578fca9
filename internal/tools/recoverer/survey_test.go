package recoverer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/recovery"
	"github.com/delvane/peerlog/internal/server/fleet"
)

func TestAppliedLogIndexOfVersion3IsInferred(t *testing.T) {
	survey, _ := newSurvey(t, 3)
	for number, appliedIndex := range []uint64{10, 9, 9} { // each log ends at 10
		survey.Reports[identity.Key{byte(number + 1)}].HeldRanges = []recovery.IndexRange{{ThroughIndex: appliedIndex}}
	}
	survey.View = &fleet.View{Nodes: []*fleet.Node{{Key: identity.Key{2}, LogIndex: 48}}}
	survey.inferAppliedLogIndexes()
	for number, expected := range []uint64{50, 48, 0} {
		require.Equal(t, expected, survey.Reports[identity.Key{byte(number + 1)}].AppliedLogIndex)
	}
}

func TestSurveyWaitsForANodeThatRestartsAfterAnAdoption(t *testing.T) {
	survey, _ := newSurvey(t, 3)
	adopters := map[identity.Key]bool{}
	require.False(t, survey.awaitsAdoption(adopters, 0))
	survey.Failures[identity.Key{4}] = transport.ErrOtherSuccession
	require.True(t, survey.awaitsAdoption(adopters, 0))
	require.False(t, survey.awaitsAdoption(adopters, maxAdoptionWaits))
	survey.Failures[identity.Key{4}] = transport.ErrUnreachable
	require.True(t, survey.awaitsAdoption(adopters, maxAdoptionWaits))
	require.False(t, survey.awaitsAdoption(adopters, maxRestartWaits))
}
