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
