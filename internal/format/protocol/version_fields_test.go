package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
)

func TestOrderingFieldsReachOnlyReadersOfVersion2(t *testing.T) {
	id, read := RequestID{Name: "name"}, ReadOptions{Local: true, MinIndex: 1}
	request := &Request{Kind: KindListLeases, ID: id, Read: read}
	request.ID.Call, request.Read.MinRaftIndex, request.Read.MaxWait = 2, 3, 4
	require.Equal(t, AppendRequestHeader(nil, version.V1, id, Origin{}, read),
		AppendRequestHeader(nil, version.V1, request.ID, Origin{}, request.Read))
	request.ID.IsOrdered, request.ID.Predecessor = true, 5
	require.Equal(t, version.V2, request.GetMinVersion())
	decodedRequest, err := DecodeRequest(AppendRequest(nil, request))
	require.NoError(t, err)
	require.Equal(t, request, decodedRequest)

	response := &Response{LogIndex: 1, RaftIndex: 2, IsReplay: true}
	behind := &Error{Code: CodeBehind, Message: "m", Index: 3, LogIndex: 1, RaftIndex: 2}
	for readerVersion, expected := range map[version.Protocol]struct {
		response *Response
		err      *Error
	}{
		version.V1: {response: &Response{LogIndex: 1}, err: &Error{Code: CodeUnavailable, Message: "m"}},
		version.V2: {response: response, err: behind},
	} {
		decodedResponse, err := DecodeResponse(AppendResponse(nil, readerVersion, response))
		require.NoError(t, err)
		require.Equal(t, expected.response, decodedResponse)
		decodedError, err := DecodeError(AppendError(nil, readerVersion, behind))
		require.NoError(t, err)
		require.Equal(t, expected.err, decodedError)
	}
}
