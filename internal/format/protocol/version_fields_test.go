package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOrderingFieldsSurviveARoundTrip(t *testing.T) {
	request := &Request{
		Kind: KindListLeases,
		ID:   RequestID{Name: "name", Call: 2, IsOrdered: true, Predecessor: 5, SentAfter: 6},
		Read: ReadOptions{Local: true, MinIndex: 1, MinRaftIndex: 3, MaxWait: 4},
	}
	decodedRequest, err := DecodeRequest(AppendRequest(nil, request))
	require.NoError(t, err)
	require.Equal(t, request, decodedRequest)

	response := &Response{LogIndex: 1, RaftIndex: 2, IsReplay: true}
	decodedResponse, err := DecodeResponse(AppendResponse(nil, response))
	require.NoError(t, err)
	require.Equal(t, response, decodedResponse)

	behind := &Error{Code: CodeBehind, Message: "m", Index: 3, LogIndex: 1, RaftIndex: 2, ClusterTime: 4}
	decodedError, err := DecodeError(AppendError(nil, behind))
	require.NoError(t, err)
	require.Equal(t, behind, decodedError)
}
