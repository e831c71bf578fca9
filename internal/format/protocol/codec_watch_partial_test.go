package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
)

func TestAllowsPartialIsSentOnlyFromVersion2(t *testing.T) {
	for readerVersion, expected := range map[version.Protocol]bool{version.V1: false, version.V2: true} {
		decoded, err := DecodeWatchRequest(AppendWatchRequest(nil, readerVersion, &WatchRequest{AllowsPartial: true}))
		require.NoError(t, err)
		require.Equal(t, expected, decoded.AllowsPartial)
	}
}
