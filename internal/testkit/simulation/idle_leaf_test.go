package simulation

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

// runWithMeteredTruck runs script with a metered leaf and a metered client of it, on another host.
func runWithMeteredTruck(t *testing.T, script func(t *testing.T, c *cluster, leaf *machine, truck *siteClient)) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read, spec.Member.Write = membership.Prefixes{leafPrefix}, membership.Prefixes{leafPrefix}
	spec.Config.Metered = true
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
		leaf, config := c.listMachines(membership.RoleLeaf)[0], c.clientConfig
		config.Node, config.Metered = leaf.name, true
		c.requirePut(registerKeys[0])
		c.requireKeyOn(registerKeys[0], leaf)
		script(t, c, leaf, c.openClient("truck", "B", config))
	})
}

// getLinkBytes returns the bytes on the open connections of leaf to the voters.
func getLinkBytes(t *testing.T, c *cluster, leaf *machine, admin *siteClient) (byteCount uint64) {
	status, err := admin.GetStatus(t.Context(), leaf.member.Key)
	require.NoError(t, err)
	var decoded node.Status
	require.NoError(t, json.Unmarshal(status.Document, &decoded))
	for _, peer := range decoded.Peers {
		for _, connection := range peer.Connections {
			if slices.ContainsFunc(c.listVoters(), func(voter *machine) bool { return voter.member.Key == peer.Key }) {
				byteCount += connection.SentBytes + connection.ReceivedBytes
			}
		}
	}
	return byteCount
}

func TestWatchOnAMeteredLeafPollsOnlyForItsMarks(t *testing.T) {
	runWithMeteredTruck(t, func(t *testing.T, c *cluster, leaf *machine, truck *siteClient) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		nextEvents, stopEvents := iter.Pull2(truck.WatchBatches(ctx, client.Prefix(leafPrefix)))
		defer stopEvents()
		_, err, _ := nextEvents()
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		startBytes := getLinkBytes(t, c, leaf, truck)
		time.Sleep(100 * time.Second)
		require.Less(t, getLinkBytes(t, c, leaf, truck)-startBytes, uint64(1000))

		next, stop := iter.Pull2(truck.WatchBatches(ctx, client.Prefix(leafPrefix), client.WithProgress(time.Second)))
		defer stop()
		isNextStale := func() bool {
			batch, err, _ := next()
			require.NoError(t, err)
			return batch.IsStale
		}
		for range 30 {
			require.False(t, isNextStale())
		}
		defer c.network.isolate(leaf.host, truck.host)()
		for isolationTime := time.Now(); !isNextStale(); {
			require.Less(t, time.Since(isolationTime), 3500*time.Millisecond)
		}
	})
}

func TestHTTPStreamsAddNoPollsToAMeteredLeaf(t *testing.T) {
	claim := fmt.Sprintf(`{"queue_prefix": "%[1]sjobs/", "claim_prefix": "%[1]srun/", "wait": "10m"}`, leafPrefix)
	for path, body := range map[string]string{"/v1/events?prefix=" + leafPrefix: "", "/v1/claim": claim} {
		t.Run(path, func(t *testing.T) {
			runWithMeteredTruck(t, func(t *testing.T, c *cluster, leaf *machine, truck *siteClient) {
				conn, err := leaf.simulated.Dial(t.Context(), c.network.getAddress(leaf.host)+etcdPort)
				require.NoError(t, err)
				defer conn.Close()
				method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
				request, err := http.NewRequest(method, "http://localhost"+path, strings.NewReader(body))
				require.NoError(t, err)
				require.NoError(t, request.Write(conn))
				var hasEnded atomic.Bool
				go func() {
					defer hasEnded.Store(true)
					if response, err := http.ReadResponse(bufio.NewReader(conn), request); err == nil {
						_, _ = io.Copy(io.Discard, response.Body)
						response.Body.Close()
					}
				}()
				time.Sleep(time.Minute) // the claim's connections to the voters close
				startBytes := getLinkBytes(t, c, leaf, truck)
				time.Sleep(100 * time.Second)
				require.Less(t, getLinkBytes(t, c, leaf, truck)-startBytes, uint64(1000))
				require.False(t, hasEnded.Load())
			})
		})
	}
}

func TestBoundedReadOnAMeteredLeafFailsAfterASilentCut(t *testing.T) {
	runWithMeteredTruck(t, func(t *testing.T, c *cluster, leaf *machine, truck *siteClient) {
		_, err := truck.Get(t.Context(), registerKeys[0], client.MaxStaleness(time.Second))
		require.NoError(t, err)
		defer c.network.isolate(leaf.host, truck.host)()
		c.requirePut(registerKeys[0])
		time.Sleep(2 * time.Second)
		_, err = truck.Get(t.Context(), registerKeys[0], client.MaxStaleness(time.Second))
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestLeaseOfAMeteredClientSurvivesRoamingAndEndsBeforeItExpires(t *testing.T) {
	const ttl = 10 * time.Second
	runWithMeteredTruck(t, func(t *testing.T, c *cluster, _ *machine, truck *siteClient) {
		lease, err := truck.NewLease(t.Context(), ttl)
		require.NoError(t, err)
		for range 5 {
			time.Sleep(7 * time.Second)
			c.network.roam(truck.host)
		}
		time.Sleep(ttl)
		require.NoError(t, lease.Err())

		defer c.network.isolate(truck.host)()
		observer := c.openClient("observer", "A", c.clientConfig)
		for err == nil {
			time.Sleep(100 * time.Millisecond)
			_, err = observer.GetLease(t.Context(), lease.ID())
		}
		require.ErrorIs(t, err, client.ErrLeaseNotFound)
		require.Error(t, lease.Err())
	})
}

func TestOfflineMeteredLeafServesAClientThatHasWrittenOutsideItsPrefix(t *testing.T) {
	runWithMeteredTruck(t, func(t *testing.T, c *cluster, _ *machine, truck *siteClient) {
		for range 100 { // so that one more write does not leave the leaf's index in the older half of the log
			c.requirePut(registerKeys[0])
		}
		time.Sleep(5 * time.Second)
		_, err := truck.Put(t.Context(), "elsewhere/position", []byte("1"))
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		for _, voter := range c.listVoters() {
			defer c.network.isolate(voter.host)()
		}
		_, err = truck.Get(t.Context(), registerKeys[0], client.Local())
		require.NoError(t, err)
	})
}
