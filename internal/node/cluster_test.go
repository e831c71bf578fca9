package node

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc/rpctest"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/race"
	"github.com/delvane/peerlog/internal/testkit/simnet"
	"github.com/delvane/peerlog/internal/testkit/testprocess"
)

func TestMain(m *testing.M) {
	if race.IsEnabled && testprocess.IsWholePackage() { // one process would use only one core
		os.Exit(testprocess.RunEach(4))
	}
	race.SerializeGoroutines()
	m.Run()
}

// testCluster runs three whole voters on a simulated network and disks, in fake time.
// Its client neither retries nor follows the leader, so a test sees each attempt's outcome.
type testCluster struct {
	t       *testing.T
	network *simnet.Network
	voters  []*testVoter
	client  *transport.Transport
	// directory has the config of each member.
	directory string
	members   *membership.List
}

type testVoter struct {
	name          string
	key           identity.Key
	config        Config
	dataFS        vfs.FS
	markerFS      vfs.FS
	isSyncFailing atomic.Bool
	stop          func() error // returns the result of Run

	logMutex sync.Mutex
	log      strings.Builder
}

func (v *testVoter) Write(line []byte) (int, error) {
	v.logMutex.Lock()
	defer v.logMutex.Unlock()
	return v.log.Write(line)
}

func (v *testVoter) readLog() string {
	v.logMutex.Lock()
	defer v.logMutex.Unlock()
	return v.log.String()
}

// runCluster starts the voters. The members of otherSpecs are only in the member list.
func runCluster(t *testing.T, test func(t *testing.T, c *testCluster), otherSpecs ...MemberSpec) {
	runPreparedCluster(t, func(int, *testVoter) {}, test, otherSpecs...)
}

// runPreparedCluster is runCluster that calls prepare for each voter before its first start.
func runPreparedCluster(
	t *testing.T, prepare func(position int, v *testVoter), test func(*testing.T, *testCluster), otherSpecs ...MemberSpec,
) {
	directory, clientKey := t.TempDir(), identity.GeneratePrivateKey()
	specs := []MemberSpec{{Member: membership.Member{
		Name: "admin", Key: clientKey.Public(), Role: membership.RoleClient, Read: membership.AllPrefixes, Write: membership.AllPrefixes, Admin: true,
	}}}
	for _, name := range []string{"voter-1", "voter-2", "voter-3"} {
		addresses := []string{name + ":7000"}
		specs = append(specs, MemberSpec{
			Member: membership.Member{Name: name, Role: membership.RoleVoter, Addresses: addresses},
			Config: Config{ListenAddress: addresses[0], AdvertiseAddresses: addresses, MarkerFile: filepath.Join(directory, "marker")},
		})
	}
	clusterID, members, err := WriteCluster(directory, append(specs, otherSpecs...))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: simnet.New(), directory: directory, members: members}
		c.network.SetDefaultDelay(5 * time.Millisecond)
		for _, member := range members.FilterByRole(membership.RoleVoter) {
			v := &testVoter{name: member.Name, key: member.Key, dataFS: vfs.NewMem(), markerFS: vfs.NewMem()}
			v.config, err = LoadConfig(GetConfigPath(directory, member))
			require.NoError(t, err)
			prepare(len(c.voters), v)
			c.voters = append(c.voters, v)
			c.start(v)
		}
		c.client, err = transport.New(transport.Config{
			PrivateKey: clientKey, ClusterID: clusterID, Role: membership.RoleClient, Seeds: c.voters[0].config.Seeds,
			Network: c.network.Host("client"), Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		require.NoError(t, c.client.Start())
		defer c.client.Close()
		test(t, c)
	})
}

func (c *testCluster) start(v *testVoter) {
	dataFS := errorfs.Wrap(v.dataFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if v.isSyncFailing.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			return syscall.EIO
		}
		return nil
	}))
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- Run(ctx, v.config, Options{
			FS: dataFS, MarkerFS: v.markerFS, Network: c.network.Host(v.name), Logger: slog.New(slog.NewTextHandler(v, nil)),
		})
	}()
	stop := sync.OnceValue(func() error { cancel(); return <-result })
	v.stop = stop
	c.t.Cleanup(func() {
		if err := stop(); err != nil || c.t.Failed() {
			c.t.Errorf("%s returned %v; its log:\n%s", v.name, err, v.readLog())
		}
	})
}

func (c *testCluster) listOthers(excluded *testVoter) []*testVoter {
	return slices.DeleteFunc(slices.Clone(c.voters), func(v *testVoter) bool { return v == excluded })
}

// execute makes one attempt of request on v.
func (c *testCluster) execute(v *testVoter, request *protocol.Request) (*protocol.Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return rpctest.ExecuteOnce(ctx, c.client, v.key, request)
}

func (c *testCluster) mustExecute(v *testVoter, request *protocol.Request) *protocol.Response {
	c.t.Helper()
	response, err := c.execute(v, request)
	require.NoError(c.t, err)
	return response
}

// waitForStatus returns the first of voters whose status matches.
func (c *testCluster) waitForStatus(voters []*testVoter, matches func(Status) bool) *testVoter {
	c.t.Helper()
	var last string
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for _, v := range voters {
			response, err := c.execute(v, &protocol.Request{Kind: protocol.KindGetStatus})
			if err != nil {
				last = err.Error()
				continue
			}
			var status Status
			last = string(response.Status)
			require.NoError(c.t, json.Unmarshal(response.Status, &status))
			if matches(status) {
				return v
			}
		}
	}
	require.FailNow(c.t, "no status matched within a minute", last)
	return nil
}

// waitForLeader returns the leader among voters, once all of them are ready.
func (c *testCluster) waitForLeader(voters []*testVoter) *testVoter {
	c.t.Helper()
	for _, v := range voters {
		c.waitForStatus([]*testVoter{v}, func(status Status) bool { return status.IsReady })
	}
	return c.waitForStatus(voters, func(status Status) bool { return status.IsLeader })
}

// readModIndexes returns the mod index of every key, by a linearizable read on v.
func (c *testCluster) readModIndexes(v *testVoter) map[string]uint64 {
	c.t.Helper()
	list := protocol.Operation{Kind: protocol.OperationRange, KeyRange: protocol.NewPrefixRange(nil), Range: &protocol.RangeOptions{KeysOnly: true}}
	indexes := map[string]uint64{}
	for _, keyValue := range c.mustExecute(v, makeTxn(list)).Txn.Results[0].KeyValues {
		indexes[string(keyValue.Key)] = keyValue.ModIndex
	}
	return indexes
}

func makeTxn(operations ...protocol.Operation) *protocol.Request {
	return &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: operations}}
}

func makePut(keyFormat string, arguments ...any) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: fmt.Appendf(nil, keyFormat, arguments...)}}
}
