package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

func TestSourceAndHoldersSupplyTheSuccessorsTerm(t *testing.T) {
	source, holder, other := identity.Key{1}, identity.Key{2}, identity.Key{3}
	plan := succession.Plan{Term: 7, Participants: voterchain.Keys{source}, HistoryHolders: voterchain.Keys{holder}}
	require.Zero(t, (&Record{}).FindSuppliedTerm(source))
	require.EqualValues(t, 7, (&Record{RetiredFor: &plan}).FindSuppliedTerm(source))
	adopted := &Record{Adopted: succession.Chain{{Plan: plan}}}
	require.EqualValues(t, 7, adopted.FindSuppliedTerm(source))
	require.EqualValues(t, 7, adopted.FindSuppliedTerm(holder))
	require.Zero(t, adopted.FindSuppliedTerm(other))
}
