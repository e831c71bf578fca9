package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
)

func TestForcedMemberChangeNeedsVersion2(t *testing.T) {
	for isForced, expected := range map[bool]version.Protocol{false: version.V1, true: version.V2} {
		request := &Request{Kind: KindChangeMembers, MemberChange: &MemberChange{Remove: []string{"a"}, Force: isForced}}
		require.Equal(t, expected, request.GetMinVersion())
		decoded, err := DecodeRequest(AppendRequest(nil, request))
		require.NoError(t, err)
		require.Equal(t, isForced, decoded.MemberChange.Force)
	}
}
