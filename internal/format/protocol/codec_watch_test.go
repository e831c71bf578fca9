package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
)

func TestAnnotationsReachOnlyReadersOfVersion3(t *testing.T) {
	annotated, stamped := &WatchResponse{}, &WatchResponse{}
	first, second := record.Stamp{Writer: "a", UnixMillis: 5}, record.Stamp{Writer: "b", UnixMillis: 5}
	for index, stamp := range []record.Stamp{{}, first, first, second, {}} {
		event := WatchEvent{Change: record.Change{Kind: record.KindEvent}, Stamp: stamp}
		stamped.Events = append(stamped.Events, event)
		event.Annotation = record.Annotation{Purpose: record.Purpose(index / 2), ClaimIndex: uint64(index / 4)}
		annotated.Events = append(annotated.Events, event)
	}
	for readerVersion, expected := range map[version.Protocol]*WatchResponse{version.V2: stamped, version.V3: annotated} {
		decoded, err := DecodeWatchResponse(AppendWatchResponse(nil, readerVersion, annotated))
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
}

func TestWatchByTimeSurvivesARoundTrip(t *testing.T) {
	request := &WatchRequest{KeyRange: NewPrefixRange(nil), IncludeMemberChanges: true, SinceUnixMillis: 5}
	decoded, err := DecodeWatchRequest(AppendWatchRequest(nil, request))
	require.NoError(t, err)
	require.Equal(t, request, decoded)
}
