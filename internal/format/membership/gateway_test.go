package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestGatewayGainsNoGrant(t *testing.T) {
	for name, testCase := range map[string]struct {
		edit       func(server, leaf *Member)
		isExpected bool
	}{
		"covered":          {edit: func(_, _ *Member) {}, isExpected: true},
		"depot":            {edit: func(server, _ *Member) { server.FeedServer = false }},
		"no grant":         {edit: func(server, _ *Member) { server.Write = nil }},
		"narrower grant":   {edit: func(server, _ *Member) { server.Write = Prefixes{"truck/7/done/"} }},
		"uncovered prefix": {edit: func(_, leaf *Member) { leaf.Write = Prefixes{"truck/7/", "maps/"} }},
		"read-only leaf":   {edit: func(_, leaf *Member) { leaf.Write = nil }},
		"client":           {edit: func(_, leaf *Member) { leaf.Role = RoleClient }},
		"admin":            {edit: func(_, leaf *Member) { leaf.Admin = true }},
	} {
		server := Member{
			Name: "feed", Key: identity.Key{1}, Role: RoleFollower, FeedServer: true, Write: Prefixes{"truck/"},
		}
		leaf := Member{
			Name: "truck", Key: identity.Key{2}, Role: RoleLeaf,
			Read: Prefixes{"truck/7/"}, Write: Prefixes{"truck/7/"},
		}
		testCase.edit(&server, &leaf)
		list, err := NewList([]Member{{Name: "voter", Key: identity.Key{3}, Role: RoleVoter}, server, leaf})
		require.NoError(t, err, name)
		require.Equal(t, testCase.isExpected, list.MayBeGateway(server.Key, leaf.Key), name)
	}
}
