package relay

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// Whole relayed connections are tested in package transport.
func TestCircuitLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := identity.Key{1}, identity.Key{2}
		endpoint, err := transport.New(transport.Config{
			PrivateKey: identity.GeneratePrivateKey(), Role: membership.RoleRelay, ListenAddress: "127.0.0.1:0",
			Seeds: []transport.Seed{{Key: source, Role: membership.RoleLeaf}, {Key: target, Role: membership.RoleVoter}},
		})
		require.NoError(t, err)
		defer endpoint.Close()
		_, err = New(endpoint, Config{MaxCircuitsPerKey: -1})
		require.ErrorContains(t, err, "must not be negative")
		server, err := New(endpoint, Config{MaxCircuitsPerKey: 1})
		require.NoError(t, err)
		defer server.Close()
		join := func(token transport.Token) net.Conn {
			outer, inner := net.Pipe()
			go func() { assert.NoError(t, server.JoinCircuit(token, inner)) }()
			synctest.Wait()
			return outer
		}
		requireClosedAfter := func(conn net.Conn, expected time.Duration) {
			startTime := time.Now()
			_, err := conn.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
			require.Equal(t, expected, time.Since(startTime))
			synctest.Wait()
		}

		_, _, err = server.OpenCircuit(source, identity.Key{3})
		require.ErrorIs(t, err, transport.ErrUnreachable)

		sourceToken, targetToken, err := server.OpenCircuit(source, target)
		require.NoError(t, err)
		_, _, err = server.OpenCircuit(source, target)
		require.ErrorIs(t, err, transport.ErrRelayLimit)
		unanswered := join(sourceToken)
		require.Error(t, server.JoinCircuit(sourceToken, nil), "a token works once")
		requireClosedAfter(unanswered, joinTimeout)
		require.Error(t, server.JoinCircuit(targetToken, nil), "expired")

		sourceToken, targetToken, err = server.OpenCircuit(source, target)
		require.NoError(t, err)
		left, right := join(sourceToken), join(targetToken)
		_, err = left.Write([]byte("bytes"))
		require.NoError(t, err)
		received := make([]byte, 5)
		_, err = io.ReadFull(right, received)
		require.NoError(t, err)
		require.Equal(t, "bytes", string(received))
		requireClosedAfter(left, progressTimeout)
		require.Empty(t, server.accounts)
		require.Empty(t, server.circuits)
	})
}
