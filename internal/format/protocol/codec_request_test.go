package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

func TestRequestDecoderBoundsStringsByTheRequestSize(t *testing.T) {
	for prefix, expectedCode := range map[string]Code{"": CodeInvalidArgument, "ab/": 0} {
		members := slices.Repeat([]membership.Member{{Read: slices.Repeat([]string{prefix}, 1000)}}, 100)
		for _, request := range []*Request{
			{Kind: KindGetStateHash, Prefixes: slices.Repeat([]string{prefix}, 100_000)},
			{Kind: KindChangeMembers, MemberChange: &MemberChange{Add: members}},
		} {
			_, err := DecodeRequestBody(AppendRequestBody(nil, request), RequestID{}, Origin{}, ReadOptions{})
			require.Equal(t, expectedCode, GetCode(err), "kind %d, prefix %q", request.Kind, prefix)
		}
	}
}
