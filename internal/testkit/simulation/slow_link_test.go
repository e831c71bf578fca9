package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

// slowLinkRate is 128 kbit/s, in bytes.
const slowLinkRate = 16_000

func (c *cluster) limitAccessLink(h *host, bytesPerSecond int) {
	c.network.applyToHost(h, func(simulated *simnet.Network, name string) {
		simulated.UseSmallPackets()
		simulated.SetUplink(name, bytesPerSecond)
		simulated.SetDownlink(name, bytesPerSecond)
	})
}

func (c *cluster) limitConnections(h *host, bytesPerSecond int) {
	c.network.applyToHost(h, func(simulated *simnet.Network, name string) {
		simulated.UseSmallPackets()
		simulated.SetConnectionRate(name, bytesPerSecond)
	})
}

func newIncompressibleValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // never fails
	return value
}

// putValues writes valueCount values of 1,000 bytes, each with its own log index, and returns the first of those.
func (c *cluster) putValues(prefix string, valueCount int) (firstIndex uint64) {
	content := newIncompressibleValue(1000 * valueCount)
	for number := range valueCount {
		logIndex, err := c.admin.Put(c.t.Context(), fmt.Sprint(prefix, number), content[1000*number:][:1000])
		require.NoError(c.t, err)
		if number == 0 {
			firstIndex = logIndex
		}
	}
	return firstIndex
}

// addClients makes the member list long.
func (c *cluster) addClients(clientCount int) {
	var change client.MemberChange
	for number := range clientCount {
		member := client.Member{Name: fmt.Sprint("extra-", number), Role: client.RoleClient}
		member.Key = identity.GeneratePrivateKey().Public()
		change.Add = append(change.Add, member)
	}
	_, err := c.admin.ChangeMembers(c.t.Context(), change)
	require.NoError(c.t, err)
}

// resetRegularly breaks the connections of h every 15 s until the test ends.
func (c *cluster) resetRegularly(h *host) { c.breakRegularly(h, (*simnet.Network).Reset) }

func (c *cluster) breakRegularly(h *host, breakSockets func(*simnet.Network, string)) {
	go func() {
		for {
			select {
			case <-time.After(15 * time.Second):
				c.network.applyToHost(h, breakSockets)
			case <-c.t.Context().Done():
				return
			}
		}
	}()
}

func TestClientFinishesLargeTransfersOnASlowLink(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		const valueBytes = 150_000
		value, truck := newIncompressibleValue(valueBytes), c.openClient("truck", "B", c.clientConfig)
		c.limitAccessLink(truck.host, slowLinkRate)
		// A second copy of the value would not fit.
		requireOneTransfer := func(transfer func(context.Context) error) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 3*valueBytes/2*time.Second/slowLinkRate)
			defer cancel()
			require.NoError(t, transfer(ctx))
		}
		var writtenIndex uint64
		requireOneTransfer(func(ctx context.Context) (err error) {
			writtenIndex, err = truck.Put(ctx, "photo", value)
			return err
		})
		requireOneTransfer(func(ctx context.Context) error {
			_, err := truck.Get(ctx, "photo")
			return err
		})
		requireOneTransfer(func(ctx context.Context) (err error) {
			for _, err = range truck.FollowLog(ctx, client.Key("photo"), writtenIndex) {
				break
			}
			return err
		})

		time.AfterFunc(2*time.Second, func() { c.network.isolate(truck.host) })
		start := time.Now()
		_, err := truck.Get(t.Context(), "photo")
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Less(t, time.Since(start), 8500*time.Millisecond, "a link that dies in a transfer is still noticed")
	})
}

func TestNewClientDownloadsOneMemberList(t *testing.T) {
	runScript(t, settings{VoterCount: 5}, nil, func(t *testing.T, c *cluster) {
		c.addClients(2500) // about 8 s of the link
		time.Sleep(time.Second)
		config := c.clientConfig
		config.Node = c.listVoters()[0].name // which only the list resolves
		truck := c.openClient("truck", "B", config)
		c.limitAccessLink(truck.host, slowLinkRate)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		_, err := truck.Get(ctx, "initial")
		require.NoError(t, err)
	})
}

func TestWatchCatchesUpOnASlowLinkThatResets(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		const valueCount = 400
		firstIndex, truck := c.putValues("map/", valueCount), c.openClient("truck", "B", c.clientConfig)
		c.limitConnections(truck.host, slowLinkRate)
		c.resetRegularly(truck.host)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		eventCount := 0
		for _, err := range truck.FollowLog(ctx, client.Prefix("map/"), firstIndex) {
			require.NoError(t, err)
			if eventCount++; eventCount == valueCount {
				break
			}
		}
	})
}

func TestLeafCatchesUpOnASlowLink(t *testing.T) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read = membership.Prefixes{leafPrefix}
	for name, prepare := range map[string]func(*cluster, *machine){
		"large value": func(c *cluster, _ *machine) {
			time.Sleep(5 * time.Second)
			_, err := c.admin.Put(c.t.Context(), leafPrefix+"large", newIncompressibleValue(100_000))
			require.NoError(c.t, err)
		},
		"long member list": func(c *cluster, leaf *machine) {
			leaf.kill()
			c.addClients(2500)
			leaf.restart()
		},
		"snapshot with resets": func(c *cluster, leaf *machine) {
			leaf.kill()
			leaf.replaceDisk(vfs.NewMem(), false)
			c.putValues(leafPrefix+"map/", 400)
			leaf.restart()
			c.resetRegularly(leaf.host)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
				leaf := c.listMachines(membership.RoleLeaf)[0]
				c.limitConnections(leaf.host, slowLinkRate)
				prepare(c, leaf)
				writtenIndex := c.requirePut(registerKeys[0])
				c.requireWithin(3*time.Minute, "catch-up of the leaf", func(ctx context.Context) error {
					time.Sleep(time.Second)
					status, err := c.fetchStatus(ctx, leaf)
					if err == nil && status.LogIndex < writtenIndex {
						return fmt.Errorf("the leaf is at log index %d, expected %d", status.LogIndex, writtenIndex)
					}
					return err
				})
			})
		})
	}
}

func TestOwnTrafficDoesNotCostAClientItsLock(t *testing.T) {
	const valueCount, bytesPerSecond = 1000, 100_000
	for name, transfer := range map[string]func(*cluster, *siteClient, uint64){
		"watch": func(c *cluster, truck *siteClient, firstIndex uint64) {
			lastIndex := client.ThroughIndex(firstIndex + valueCount - 1)
			for _, err := range truck.FollowLog(c.t.Context(), client.Prefix("map/"), firstIndex, lastIndex) {
				require.NoError(c.t, err)
			}
		},
		"upload": func(c *cluster, truck *siteClient, _ uint64) {
			results := make(chan error, valueCount)
			put := client.Txn{Then: []client.Op{client.OpPut("upload", newIncompressibleValue(1000))}}
			for range valueCount {
				truck.TxnAsync(c.t.Context(), put, func(_ client.TxnResult, err error) { results <- err })
			}
			for range valueCount {
				require.NoError(c.t, <-results)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
				firstIndex, truck := c.putValues("map/", valueCount), c.openClient("truck", "B", c.clientConfig)
				c.limitConnections(truck.host, bytesPerSecond)
				lock, err := truck.Lock(t.Context(), "dock", 5*time.Second)
				require.NoError(t, err)
				transfer(c, truck, firstIndex)
				require.NoError(t, lock.Err())
			})
		})
	}
}

// Each message fits one packet, so no TLS record arrives in parts.
func TestSmallMessagesDoNotCostAClientItsLock(t *testing.T) {
	const messageCount = 2000
	for name, isUpload := range map[string]bool{"upload": true, "watch": false} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
				truck := c.openClient("truck", "B", c.clientConfig)
				c.limitConnections(truck.host, 2*slowLinkRate)
				lock, err := truck.Lock(t.Context(), "dock", 5*time.Second)
				require.NoError(t, err)
				submit := truck.TxnAsync
				if !isUpload {
					submit = c.admin.TxnAsync
					mirror, err := truck.NewMirror(t.Context(), client.Key("position"))
					require.NoError(t, err)
					defer mirror.Close()
				}
				results := make(chan error, messageCount)
				put := client.Txn{Then: []client.Op{client.OpPut("position", newIncompressibleValue(400))}}
				for range messageCount {
					submit(t.Context(), put, func(_ client.TxnResult, err error) { results <- err })
					time.Sleep(3 * time.Millisecond)
				}
				for range messageCount {
					require.NoError(t, <-results)
				}
				time.Sleep(20 * time.Second)
				require.NoError(t, lock.Err())
			})
		})
	}
}
