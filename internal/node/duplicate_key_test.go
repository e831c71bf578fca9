package node

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/fleet"
)

func TestStatusNamesACopyOfARunningTruckOnlyToThoseWhoMayViewTheFleet(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		leaf := e.startTruck()
		startTransport := func(host, keyFile string, role membership.Role) *transport.Transport {
			privateKey, err := identity.LoadPrivateKey(keyFile)
			require.NoError(t, err)
			started, err := transport.New(transport.Config{
				PrivateKey: privateKey, ClusterID: leaf.config.ClusterID, Role: role, Seeds: e.voters[0].config.Seeds,
				Network: e.network.Host(host), Logger: slog.New(slog.DiscardHandler),
			})
			require.NoError(t, err)
			require.NoError(t, started.Start())
			t.Cleanup(func() { started.Close() })
			return started
		}
		isNamed := func(viewer *transport.Transport) bool {
			view, err := fleet.Collect(t.Context(), viewer, []identity.Key{e.voters[0].key})
			require.NoError(t, err)
			return slices.ContainsFunc(view.ListProblems(), func(problem *fleet.Node) bool {
				return strings.Contains(problem.Note, "two processes use the key of 7")
			})
		}
		require.False(t, isNamed(e.client))

		copied := startTransport("copy", leaf.config.KeyFile, membership.RoleLeaf)
		require.Eventually(t, func() bool {
			for _, voter := range e.voters {
				if stream, err := copied.OpenStream(t.Context(), voter.key, transport.StreamFleet); err == nil {
					stream.Close()
				}
			}
			return isNamed(e.client)
		}, time.Minute, time.Second)
		require.False(t, isNamed(startTransport("7-app", e.loadClientConfig("7-app").KeyFile, membership.RoleClient)))
	})
}
