package simulation

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

// longMessageBytes take 25 s at slowLinkRate, so no connection of resetRegularly carries them.
const longMessageBytes = 400_000

// openResettingClient returns a client on a slow link that resets, and a context for its requests.
func (c *cluster) openResettingClient(config client.Config) (context.Context, *siteClient) {
	truck := c.openClient("truck", "B", config)
	c.limitConnections(truck.host, slowLinkRate)
	c.resetRegularly(truck.host)
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	c.t.Cleanup(cancel)
	return ctx, truck
}

func TestInterruptedReadAndWatchResume(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		value := newIncompressibleValue(longMessageBytes)
		writtenIndex, err := c.admin.Put(t.Context(), "photo", value)
		require.NoError(t, err)
		ctx, truck := c.openResettingClient(c.clientConfig)

		changed := bytes.Clone(value)
		changed[50_000]++ // within the part that the first connection carries
		putResult := make(chan error, 1)
		time.AfterFunc(10*time.Second, func() {
			_, err := c.admin.Put(ctx, "photo", changed)
			putResult <- err
		})
		result, err := truck.Get(ctx, "photo")
		require.NoError(t, err)
		require.NoError(t, <-putResult)
		require.True(t, bytes.Equal(value, result.Value), "the read continues, and is not executed again")

		eventCount := 0
		for event, err := range truck.FollowLog(ctx, client.Key("photo"), writtenIndex, client.ThroughIndex(writtenIndex)) {
			require.NoError(t, err)
			require.True(t, bytes.Equal(value, event.Value))
			eventCount++
		}
		require.Equal(t, 1, eventCount)
	})
}

func TestInterruptedWriteResumesAndAppliesOnce(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		value := newIncompressibleValue(longMessageBytes)
		ctx, truck := c.openResettingClient(c.clientConfig)
		_, err := truck.Put(ctx, "photo", value)
		require.NoError(t, err)
		result, err := c.admin.Get(ctx, "photo")
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, result.Value))
		require.EqualValues(t, 1, result.Version)
	})
}

func TestLongMessagesArriveOnShortConnections(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		const connectionBytes = 25_000
		value, truck := newIncompressibleValue(200_000), c.openClient("truck", "B", c.clientConfig)
		c.limitConnections(truck.host, slowLinkRate)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		var resets sync.WaitGroup
		defer resets.Wait()
		defer cancel()
		resets.Go(func() {
			for syncutil.Sleep(ctx, connectionBytes*time.Second/slowLinkRate) == nil {
				c.network.applyToHost(truck.host, (*simnet.Network).Reset)
			}
		})
		writtenIndex, err := truck.Put(ctx, "photo", value)
		require.NoError(t, err)
		result, err := truck.Get(ctx, "photo")
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, result.Value))
		var watched []byte
		for event, err := range truck.FollowLog(ctx, client.Key("photo"), writtenIndex, client.ThroughIndex(writtenIndex)) {
			require.NoError(t, err)
			watched = event.Value
		}
		require.True(t, bytes.Equal(value, watched))
	})
}

func TestInterruptedReadEndsWhileItsValueIsReplaced(t *testing.T) {
	runScript(t, settings{VoterCount: 3, HistoryChanges: 1}, nil, func(t *testing.T, c *cluster) {
		values := map[uint64][]byte{}
		replaceValue := func(ctx context.Context) error {
			value := make([]byte, longMessageBytes)
			_, _ = rand.Read(value) // never fails
			logIndex, err := c.admin.Put(ctx, "map", value)
			values[logIndex] = value
			return err
		}
		require.NoError(t, replaceValue(t.Context()))
		ctx, truck := c.openResettingClient(c.clientConfig)
		ctx, cancel := context.WithCancel(ctx)
		var writer sync.WaitGroup
		writer.Go(func() {
			for replaceValue(ctx) == nil {
				time.Sleep(10 * time.Second)
			}
		})
		result, err := truck.Get(ctx, "map")
		txnResult, txnErr := truck.Txn(ctx, client.Txn{Then: []client.Op{client.OpGet("map")}})
		cancel()
		writer.Wait()
		require.NoError(t, err)
		require.Equal(t, result.ModIndex, result.LogIndex)
		require.True(t, bytes.Equal(values[result.LogIndex], result.Value))
		require.NoError(t, txnErr)
		require.True(t, bytes.Equal(values[txnResult.LogIndex], txnResult.Results[0].KeyValues[0].Value))
	})
}

func TestInterruptedBackupResumes(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		_, err := c.admin.Put(t.Context(), "map", newIncompressibleValue(longMessageBytes))
		require.NoError(t, err)
		voter := c.listVoters()[0]
		c.limitConnections(voter.host, slowLinkRate)
		c.resetRegularly(voter.host)
		var file bytes.Buffer
		request := backup.Request{ClusterID: c.clientConfig.ClusterID, Node: voter.member.Key}
		_, err = backup.Download(t.Context(), c.probe, request, &file)
		require.NoError(t, err)
		require.Greater(t, file.Len(), longMessageBytes)
	})
}

func TestInterruptedMemberListResumes(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		const clientCount = 6000 // about 20 s of the link
		c.addClients(clientCount)
		time.Sleep(time.Second)
		config := c.clientConfig
		config.Node = c.listVoters()[0].name // which only the list resolves
		ctx, truck := c.openResettingClient(config)
		list, err := truck.ListMembers(ctx)
		require.NoError(t, err)
		require.Greater(t, len(list.Members), clientCount)
	})
}

func TestInterruptedScanEndsWhileEveryValueChanges(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		const keyCount = longMessageBytes / 1000
		replaceValues := func(ctx context.Context) error {
			var txn client.Txn
			for number := range keyCount {
				value := make([]byte, 1000)
				_, _ = rand.Read(value) // never fails
				txn.Then = append(txn.Then, client.OpPut(fmt.Sprint("position/", number), value))
			}
			_, err := c.admin.Txn(ctx, txn)
			return err
		}
		require.NoError(t, replaceValues(t.Context()))
		ctx, truck := c.openResettingClient(c.clientConfig)
		ctx, cancel := context.WithCancel(ctx)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		writer.Go(func() {
			for replaceValues(ctx) == nil {
				time.Sleep(5 * time.Second)
			}
		})
		page, err := truck.List(ctx, client.Prefix("position/"))
		require.NoError(t, err)
		require.Len(t, page.KeyValues, keyCount)
		for _, keyValue := range page.KeyValues {
			require.Equal(t, page.KeyValues[0].ModIndex, keyValue.ModIndex)
		}
	})
}

func TestInterruptedFeedResumes(t *testing.T) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read = membership.Prefixes{leafPrefix}
	for name, needsSnapshot := range map[string]bool{"log": false, "snapshot": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
				leaf := c.listMachines(membership.RoleLeaf)[0]
				c.limitAccessLink(leaf.host, slowLinkRate)
				time.Sleep(5 * time.Second)
				if needsSnapshot {
					leaf.kill()
					leaf.replaceDisk(vfs.NewMem(), false)
				}
				writtenIndex, err := c.admin.Put(t.Context(), leafPrefix+"photo", newIncompressibleValue(longMessageBytes))
				require.NoError(t, err)
				if needsSnapshot {
					leaf.restart()
				}
				c.resetRegularly(leaf.host)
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
