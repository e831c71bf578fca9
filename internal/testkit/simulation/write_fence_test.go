package simulation

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// requireLaterPutWins delays a put of first beyond its timeout and beyond a put of the client that getSecond returns.
// The old leader gets the delayed put only after it has become the leader again.
func requireLaterPutWins(
	t *testing.T, c *cluster, first *siteClient, firstID, secondID client.RequestID, getSecond func() *siteClient,
) {
	_, err := first.Put(t.Context(), "route", nil)
	require.NoError(t, err)
	time.Sleep(3 * time.Second) // a new client can begin in a tunnel, which the block of the direct link would miss
	oldLeader := c.getLeader()
	heal := c.network.block([]*host{first.host}, getHosts(oldLeader))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = first.Put(ctx, "route", []byte("first"), firstID)
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	require.NoError(t, c.admin.MoveLeader(t.Context(), exclude(c.listVoters(), oldLeader)[0].name))
	_, err = getSecond().Put(t.Context(), "route", []byte("second"), secondID)
	require.NoError(t, err)
	require.NoError(t, c.admin.MoveLeader(t.Context(), oldLeader.name))
	heal()
	time.Sleep(3 * time.Second)

	route, err := c.admin.Get(t.Context(), "route")
	require.NoError(t, err)
	require.Equal(t, "second", string(route.Value))
}

func TestTimedOutWriteCannotOverwriteTheNextWriteOfItsClient(t *testing.T) {
	for _, ids := range [][2]client.RequestID{{"first", ""}, {"", "second"}, {"first", "second"}} {
		t.Run(string(ids[0]+","+ids[1]), func(t *testing.T) {
			runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
				writer := c.openClient("writer", "B", c.clientConfig)
				requireLaterPutWins(t, c, writer, ids[0], ids[1], func() *siteClient { return writer })
			})
		})
	}
}

// lingeringConn sends nothing once isClosing is set, so that its node does not drop the write of a closed connection.
type lingeringConn struct {
	net.Conn
	isClosing *atomic.Bool
}

func (c *lingeringConn) Write(data []byte) (int, error) {
	if c.isClosing.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

func (c *lingeringConn) Close() error {
	if c.isClosing.Load() {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

// requireNextProcessWins ends a client with an abandoned put, before the put of the client that getSecond returns.
// config is that of the commands of a script.
func requireNextProcessWins(t *testing.T, getSecond func(c *cluster, config client.Config) *siteClient) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		config := c.clientConfig
		config.SharesWriteFence, config.PeerCacheFile = true, filepath.Join(c.directory, "script.peers")
		concurrent, firstHost := c.openClient("concurrent", "B", config), c.network.addHost("first", "B")
		var isClosing atomic.Bool
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := firstHost.simulated.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			t.Cleanup(func() { conn.Close() })
			return &lingeringConn{Conn: conn, isClosing: &isClosing}, nil
		}
		first, err := client.New(config)
		require.NoError(t, err)
		defer first.Close()
		requireLaterPutWins(t, c, &siteClient{first, firstHost}, "first", "second", func() *siteClient {
			isClosing.Store(true)
			require.NoError(t, first.Close())
			return getSecond(c, config)
		})
		_, err = concurrent.Put(t.Context(), "route", nil)
		require.NoError(t, err)
	})
}

func TestSharedFenceCoversTheNextClientAndRefusesNoLiveWrite(t *testing.T) {
	requireNextProcessWins(t, func(c *cluster, config client.Config) *siteClient {
		return c.openClient("second", "B", config)
	})
}

func TestCommandOfVersion2ExcludesTheAbandonedWriteOfANewerOne(t *testing.T) {
	requireNextProcessWins(t, func(c *cluster, config client.Config) *siteClient {
		// Such a command reads only this file, and raises only the shared fence. So does a client that has no other.
		content, err := os.ReadFile(config.PeerCacheFile + ".fence")
		require.NoError(t, err)
		config.PeerCacheFile += ".old"
		require.NoError(t, os.WriteFile(config.PeerCacheFile+".fence", bytes.TrimSpace(content), 0o600))
		return c.openClient("second", "B", config)
	})
}

func TestTimedOutRevocationCannotEndARenewedLease(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		holder := c.openClient("holder", "B", c.clientConfig)
		lease, err := holder.GrantLease(t.Context(), time.Minute)
		require.NoError(t, err)
		oldLeader := c.getLeader()
		heal := c.network.block([]*host{holder.host}, getHosts(oldLeader))
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, holder.RevokeLease(ctx, lease.ID), client.ErrUnknownOutcome)
		require.NoError(t, c.admin.MoveLeader(t.Context(), exclude(c.listVoters(), oldLeader)[0].name))
		_, err = holder.RenewLease(t.Context(), lease.ID)
		require.NoError(t, err)
		require.NoError(t, c.admin.MoveLeader(t.Context(), oldLeader.name))
		heal()
		time.Sleep(3 * time.Second)

		_, err = holder.GetLease(t.Context(), lease.ID)
		require.NoError(t, err)
	})
}
