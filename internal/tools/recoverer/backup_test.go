package recoverer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

func TestBackupGoesOnlyToVotersOfItsVersion(t *testing.T) {
	survey, options := newSurvey(t, 2)
	p := &proposer{Proposal: &Proposal{survey: survey}, options: options}
	p.plan.Participants = []identity.Key{{1}, {2}}
	readers, err := p.listBackupReaders(version.V3, version.V3)
	require.NoError(t, err)
	require.Len(t, readers, 2)
	_, err = p.listBackupReaders(version.V4, version.V3)
	require.ErrorContains(t, err, "Upgrade one of them: voter-1, voter-2")

	survey.Reports[identity.Key{2}].Storage = &recovery.Storage{}
	readers, err = p.listBackupReaders(version.V4, version.V3)
	require.NoError(t, err)
	require.Equal(t, []identity.Key{{2}}, readers)
	_, err = p.listBackupReaders(version.V4, version.V4)
	require.ErrorContains(t, err, "which these voters cannot run: voter-1.")
}

func TestEntriesWithoutWritesAreNoLossOfEvents(t *testing.T) {
	check := func(holderOldestLogIndex uint64) error {
		survey, options := newSurvey(t, 1)
		voter := survey.Reports[identity.Key{1}]
		voter.HeldRanges = []recovery.IndexRange{{ThroughIndex: 10}}
		voter.Storage = &recovery.Storage{HoldsMissingEvents: true, OldestLogIndex: 2}
		survey.Reports[depotKey] = &recovery.Report{
			LogIndex: 50, AppliedLogIndex: 50, HeldRanges: []recovery.IndexRange{{AfterIndex: 2, ThroughIndex: 9}},
			Storage: &recovery.Storage{HoldsMissingEvents: true, OldestLogIndex: holderOldestLogIndex},
		}
		p := &proposer{Proposal: &Proposal{survey: survey}, options: options}
		unsupplied := p.addHistoryHolders([]identity.Key{depotKey}, []recovery.IndexRange{{ThroughIndex: 12}})
		return p.checkNoOlderEvents(unsupplied)
	}
	require.NoError(t, check(2))
	require.ErrorContains(t, check(3), "cannot copy from these nodes: voter-1.")
}
