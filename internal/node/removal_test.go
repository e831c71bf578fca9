package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const secretValue = "gate-code-4711"

// removalTest has a follower or leaf that holds secretValue, and that trusts its disk offline.
type removalTest struct {
	*testCluster
	member membership.Member
	node   *testVoter
	exited chan error
}

func runRemovalTest(t *testing.T, role membership.Role, test func(t *testing.T, r *removalTest)) {
	addresses := []string{"truck:7000"}
	spec := MemberSpec{
		Member: membership.Member{Name: "truck", Role: role, Addresses: addresses},
		Config: Config{
			ListenAddress:      addresses[0],
			AdvertiseAddresses: addresses,
			MarkerFile:         filepath.Join(t.TempDir(), "marker"),
			TrustDiskOffline:   true,
		},
	}
	if role == membership.RoleLeaf {
		spec.Member.Read = []string{"truck/"}
	}
	runCluster(t, func(t *testing.T, c *testCluster) {
		r := &removalTest{testCluster: c, member: *c.members.FindByName("truck")}
		config, err := LoadConfig(GetConfigPath(c.directory, &r.member))
		require.NoError(t, err)
		r.node = &testVoter{name: "truck", key: r.member.Key, config: config}
		r.node.dataFS, r.node.markerFS = vfs.NewCrashableMem(), vfs.NewMem()
		r.startNode()
		c.client.SetMembers(c.members)
		leader := c.waitForLeader(c.voters)
		c.waitForStatus(c.voters, func(status Status) bool { return status.ClusterVersion == version.Current })
		put := makePut("truck/gate")
		put.Value = []byte(secretValue)
		c.mustExecute(leader, makeTxn(put))
		r.waitUntilServing()
		require.True(t, hasSecret(t, r.node.dataFS, config.DataDirectory))
		test(t, r)
	}, spec)
}

// startNode differs from testCluster.start in that the node may exit.
func (r *removalTest) startNode() {
	ctx, cancel := context.WithCancel(context.Background())
	exited := make(chan error, 1)
	options := Options{
		FS:       r.node.dataFS,
		MarkerFS: r.node.markerFS,
		Network:  r.network.Host(r.node.name),
		Logger:   slog.New(slog.NewTextHandler(r.node, nil)),
	}
	var running sync.WaitGroup
	running.Go(func() { exited <- Run(ctx, r.node.config, options) })
	stop := func() error {
		cancel()
		running.Wait()
		return nil
	}
	r.exited, r.node.stop = exited, stop
	r.t.Cleanup(func() { _ = stop() })
}

func (r *removalTest) changeMembers(change protocol.MemberChange) {
	r.mustExecute(r.waitForLeader(r.voters), &protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: &change})
}

func (r *removalTest) waitForFinalError() {
	select {
	case err := <-r.exited:
		_, isFinal := errors.AsType[*FinalError](err)
		require.True(r.t, isFinal, "Run returned %v", err)
	case <-time.After(time.Minute):
		require.FailNow(r.t, "the node still runs", r.node.readLog())
	}
}

func (r *removalTest) isServing() bool {
	keys := protocol.NewPrefixRange([]byte("truck/"))
	read := makeTxn(protocol.Operation{Kind: protocol.OperationRange, KeyRange: keys})
	read.Read.Local = true
	response, err := r.execute(r.node, read)
	return err == nil && len(response.Txn.Results[0].KeyValues) == 1
}

func (r *removalTest) waitUntilServing() {
	for deadline := time.Now().Add(time.Minute); !r.isServing(); time.Sleep(100 * time.Millisecond) {
		require.True(r.t, time.Now().Before(deadline), "the node serves no read; its log:\n%s", r.node.readLog())
	}
}

// requireNoReadOffline restarts the node without the voters: with its marker, and then after a reboot.
func (r *removalTest) requireNoReadOffline() {
	r.network.Partition([]string{"truck"}, []string{"voter-1", "voter-2", "voter-3"})
	for range 2 {
		r.startNode()
		time.Sleep(5 * time.Second)
		require.False(r.t, r.isServing())
		require.NoError(r.t, r.node.stop())
		r.node.markerFS = vfs.NewMem()
	}
	r.network.Heal()
}

// hasSecret searches every file below path.
func hasSecret(t *testing.T, fileSystem vfs.FS, path string) bool {
	info, err := fileSystem.Stat(path)
	require.NoError(t, err)
	if !info.IsDir() {
		content, err := disk.ReadFile(fileSystem, path)
		require.NoError(t, err)
		return bytes.Contains(content, []byte(secretValue))
	}
	names, err := fileSystem.List(path)
	require.NoError(t, err)
	for _, name := range names {
		if hasSecret(t, fileSystem, fileSystem.PathJoin(path, name)) {
			return true
		}
	}
	return false
}

func TestRemovedLeafErasesItsReplica(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		t.Run(fmt.Sprint("offline at the removal: ", isOffline), func(t *testing.T) {
			runRemovalTest(t, membership.RoleLeaf, func(t *testing.T, r *removalTest) {
				if isOffline {
					require.NoError(t, r.node.stop())
				}
				r.changeMembers(protocol.MemberChange{Remove: []string{"truck"}})
				if isOffline {
					r.startNode()
				}
				r.waitForFinalError()
				require.False(t, hasSecret(t, r.node.dataFS, r.node.config.DataDirectory))
				r.requireNoReadOffline()

				r.startNode()
				r.waitForFinalError()
				r.changeMembers(protocol.MemberChange{Add: []membership.Member{r.member}})
				r.startNode()
				r.waitUntilServing()
			})
		})
	}
}

func TestRefusedNodeKeepsItsReplicaAndServesNothing(t *testing.T) {
	for _, role := range []membership.Role{membership.RoleLeaf, membership.RoleFollower} {
		t.Run(role.String(), func(t *testing.T) {
			runRemovalTest(t, role, func(t *testing.T, r *removalTest) {
				rotated := r.member
				rotated.Key = identity.GeneratePrivateKey().Public()
				r.changeMembers(protocol.MemberChange{Update: []membership.Member{rotated}})
				r.waitForFinalError()
				require.True(t, hasSecret(t, r.node.dataFS, r.node.config.DataDirectory))
				r.requireNoReadOffline()

				r.changeMembers(protocol.MemberChange{Update: []membership.Member{r.member}})
				r.startNode()
				r.waitUntilServing()
			})
		})
	}
}

// The power fails before each file operation that follows the record of the erasure.
func TestErasureResumesAfterAPowerLoss(t *testing.T) {
	runRemovalTest(t, membership.RoleLeaf, func(t *testing.T, r *removalTest) {
		require.NoError(t, r.node.stop())
		memory, dataDirectory := r.node.dataFS.(*vfs.MemFS), r.node.config.DataDirectory
		var mutex sync.Mutex // guards images and random
		var images []*vfs.MemFS
		random := rand.New(rand.NewPCG(1, 2))
		r.node.dataFS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
				return nil
			}
			_, err := memory.CrashClone(vfs.CrashCloneCfg{}).Stat(memory.PathJoin(dataDirectory, erasureName))
			if err == nil || len(images) > 0 {
				for _, percent := range []int{0, 50} {
					crash := vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}
					images = append(images, memory.CrashClone(crash))
				}
			}
			return nil
		}))
		r.changeMembers(protocol.MemberChange{Remove: []string{"truck"}})
		r.startNode()
		r.waitForFinalError()

		require.Greater(t, len(images), 10)
		r.network.Partition([]string{"truck"}, []string{"voter-1", "voter-2", "voter-3"})
		for index, image := range images {
			r.node.dataFS, r.node.markerFS = image, vfs.NewMem()
			r.startNode()
			time.Sleep(100 * time.Millisecond)
			require.NoError(t, r.node.stop())
			require.NoError(t, <-r.exited)
			require.False(t, hasSecret(t, image, dataDirectory), "image %d of %d", index, len(images))
		}
	})
}
