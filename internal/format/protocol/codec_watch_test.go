package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
)

func TestStampsReachOnlyReadersOfVersion2(t *testing.T) {
	stamped, plain := &WatchResponse{}, &WatchResponse{}
	first, second := record.Stamp{Writer: "a", UnixMillis: 5}, record.Stamp{Writer: "b", UnixMillis: 5}
	for _, stamp := range []record.Stamp{{}, first, first, second, {}} {
		change := record.Change{Kind: record.KindEvent}
		stamped.Events = append(stamped.Events, WatchEvent{Change: change, Stamp: stamp})
		plain.Events = append(plain.Events, WatchEvent{Change: change})
	}
	decoded, err := DecodeWatchResponse(AppendWatchResponse(nil, version.V2, stamped))
	require.NoError(t, err)
	require.Equal(t, stamped, decoded)
	require.Equal(t, AppendWatchResponse(nil, version.V1, plain), AppendWatchResponse(nil, version.V1, stamped))
}

func TestWatchByTimeNeedsVersion2(t *testing.T) {
	request := &WatchRequest{KeyRange: NewPrefixRange(nil), IncludeMemberChanges: true}
	require.Equal(t, version.V1, request.GetMinVersion())
	require.Equal(t,
		AppendWatchRequest(nil, version.V1, &WatchRequest{KeyRange: request.KeyRange}),
		AppendWatchRequest(nil, version.V1, request))
	request.SinceUnixMillis = 5
	require.Equal(t, version.V2, request.GetMinVersion())
	decoded, err := DecodeWatchRequest(AppendWatchRequest(nil, version.V2, request))
	require.NoError(t, err)
	require.Equal(t, request, decoded)
}
