package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestRecoverGrantIsEncodedAsAWritePrefix(t *testing.T) {
	voter := Member{Name: "voter", Key: identity.Key{1}, Role: RoleVoter}
	for _, write := range []Prefixes{nil, {"a/"}} {
		granted := Member{Name: "safe", Key: identity.Key{2}, Role: RoleClient, Write: write, Recover: true}
		list, err := NewList([]Member{voter, granted})
		require.NoError(t, err)
		decoded, err := DecodeList(list.Append(nil))
		require.NoError(t, err)
		require.Equal(t, granted, *decoded.FindByName("safe"))

		// This is the member as a node of version 2 holds it.
		stored := Member{Name: "safe", Key: granted.Key, Role: RoleClient, Write: append(write, recoverMarker)}
		require.Equal(t, AppendMembers(nil, []Member{stored}), AppendMembers(nil, []Member{granted}))
		require.ErrorContains(t, ValidateMembers([]Member{stored}), "is reserved")
	}
	voter.Recover = true
	require.ErrorContains(t, ValidateMembers([]Member{voter}), "only a client")
}
