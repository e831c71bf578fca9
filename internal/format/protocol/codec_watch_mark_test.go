package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
)

func TestOnlyAnOfflineNodeMarksItsProgressForVersion2(t *testing.T) {
	current := &WatchResponse{LogIndex: 5}
	lagging := &WatchResponse{LogIndex: 5, IsStale: true}
	offline := &WatchResponse{LogIndex: 5, IsStale: true, IsOffline: true}
	for _, response := range []*WatchResponse{current, lagging, offline} {
		decoded, err := DecodeWatchResponse(AppendWatchResponse(nil, version.V3, response))
		require.NoError(t, err)
		require.Equal(t, response, decoded)
	}
	unmarked := AppendWatchResponse(nil, version.V2, current)
	require.Equal(t, unmarked, AppendWatchResponse(nil, version.V2, lagging))
	require.Equal(t, append(unmarked, 1), AppendWatchResponse(nil, version.V2, offline))
}
