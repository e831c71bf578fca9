package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// hookedReplica calls beforeCheck in each CheckReadable.
type hookedReplica struct {
	replica
	beforeCheck func()
}

func (r hookedReplica) CheckReadable() error {
	r.beforeCheck()
	return r.replica.CheckReadable()
}

// startProcess runs the member called name until the end of the test. Unlike Run, it exposes the process.
func (c *testCluster) startProcess(name string) *process {
	config, err := LoadConfig(GetConfigPath(c.directory, c.members.FindByName(name)))
	require.NoError(c.t, err)
	p := &process{
		config: config, disk: &disk.Monitor{FS: vfs.NewMem()}, logger: slog.New(slog.DiscardHandler),
		options: Options{MarkerFS: vfs.NewMem(), Network: c.network.Host(name)},
		sockets: computeSocketLimits(4096, config.getMemoryBytes()),
	}
	require.NoError(c.t, p.loadIdentity())
	require.NoError(c.t, p.openDirectory())
	unlockMarker, err := p.lockMarker()
	require.NoError(c.t, err)
	p.setProblem(context.Canceled)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- p.runInstance(ctx) }()
	c.t.Cleanup(func() {
		cancel()
		require.NoError(c.t, <-result)
		unlockMarker()
		p.closeDirectory()
	})
	return p
}

func TestStatusDoesNotPairAnOldIndexWithANewStaleness(t *testing.T) {
	const outageDuration = 10 * time.Second
	spec := MemberSpec{
		Member: membership.Member{Name: "depot", Role: membership.RoleFollower},
		Config: Config{MarkerFile: filepath.Join(t.TempDir(), "marker")},
	}
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, follower := c.waitForLeader(c.voters), c.startProcess("depot")
		require.Eventually(t, func() bool { return follower.getStatus().IsReady }, time.Minute, time.Second)
		c.network.Isolate("depot")
		logIndex := c.mustExecute(leader, makeTxn(makePut("key"))).LogIndex
		time.Sleep(outageDuration)

		// The follower catches up in the second check, which follows the read of the position.
		running, checkCount := follower.instance.Load(), 0
		catchUp := func() {
			if checkCount++; checkCount == 2 {
				c.network.Heal()
				time.Sleep(time.Minute)
			}
		}
		hooked := &instance{
			process: follower, log: running.log, store: running.store, filler: running.filler, transport: running.transport,
			subscriber: running.subscriber, replica: hookedReplica{replica: running.replica, beforeCheck: catchUp},
		}
		status := hooked.getReplicaStatus()
		require.GreaterOrEqual(t, running.store.Position().LogIndex, logIndex)
		require.Less(t, status.LogIndex, logIndex)
		require.GreaterOrEqual(t, status.Feed.StalenessSeconds, outageDuration.Seconds())
	}, spec)
}
