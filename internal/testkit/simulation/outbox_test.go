package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const scanTopic = leafPrefix + "scan"

// truck is a leaf with no write grant, and an application beside it.
type truck struct {
	*cluster
	leaf        *machine
	application *siteClient
	outbox      client.Outbox
	// expected has the value of each append that the leaf has confirmed, in order.
	expected []string
}

func runTruckScript(t *testing.T, script func(*testing.T, *truck)) {
	leaf, follower := describeNode("truck", membership.RoleLeaf, "B"), describeNode("depot", membership.RoleFollower, "B")
	leaf.Member.Read, leaf.Config.Upstream = membership.Prefixes{leafPrefix}, "depot"
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{leaf, follower}, func(t *testing.T, c *cluster) {
		k := &truck{cluster: c, leaf: c.listMachines(membership.RoleLeaf)[0]}
		k.application = k.addApplication("truck-app")
		k.outbox = k.application.Outbox()
		script(t, k)
	})
}

func (k *truck) addApplication(name string) *siteClient {
	config := k.clientConfig
	var key identity.Key
	config.KeyFile, key = k.createKeyFile(name)
	config.Node, config.PeerCacheFile = k.leaf.name, ""
	config.Nodes = map[string]client.Seed{
		k.leaf.name: {Key: k.leaf.member.Key, Role: membership.RoleLeaf, Addresses: k.leaf.member.Addresses},
	}
	prefixes := []string{leafPrefix}
	added := client.Member{Name: name, Key: key, Role: membership.RoleClient, Read: prefixes, Write: prefixes}
	require.True(k.t, k.changeMembers("add "+name, client.MemberChange{Add: []client.Member{added}}))
	time.Sleep(2 * time.Second)
	return k.openClient(name, k.leaf.site, config)
}

func (k *truck) goOffline() (heal func()) { return k.network.isolate(k.leaf.host, k.application.host) }

func makeScan(value string) client.Txn {
	return client.Txn{Then: []client.Op{client.OpAppend(scanTopic, []byte(value))}}
}

// queueScans repeats a write only while it is certainly not queued.
func (k *truck) queueScans(count int) {
	for range count {
		value := fmt.Sprint(len(k.expected))
		k.requireWithin(time.Minute, "queued write", func(ctx context.Context) error {
			_, err := k.outbox.Queue(ctx, makeScan(value))
			require.NotErrorIs(k.t, err, client.ErrUnknownOutcome)
			return err
		})
		k.expected = append(k.expected, value)
	}
}

func (k *truck) flush() (status client.OutboxStatus) {
	k.requireWithin(2*time.Minute, "flush", func(ctx context.Context) (err error) {
		status, err = k.outbox.Flush(ctx)
		return err
	})
	return status
}

func (k *truck) readScans(reader *siteClient) (events []client.Event, values []string) {
	logIndex := k.requirePut(leafPrefix + "end")
	options := []client.WatchOption{client.OnlyAppended(), client.ThroughIndex(logIndex)}
	for event, err := range reader.FollowLog(k.t.Context(), client.Key(scanTopic), 1, options...) {
		require.NoError(k.t, err)
		events, values = append(events, event), append(values, string(event.Value))
	}
	return events, values
}

func (k *truck) requireScansApplied() {
	require.Zero(k.t, k.flush().RejectedCount)
	_, values := k.readScans(k.admin)
	require.Equal(k.t, k.expected, values)
}

func listQueuedWrites(t *testing.T, outbox client.Outbox) (writes []client.QueuedWrite) {
	for write, err := range outbox.List(t.Context()) {
		require.NoError(t, err)
		writes = append(writes, write)
	}
	return writes
}

func TestOfflineWritesSurviveRebootsAndKeepTheirTime(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		heal, start := k.goOffline(), time.Now()
		for _, stop := range []func(){k.leaf.cutPower, k.leaf.kill, k.leaf.cutPower} {
			k.queueScans(5)
			stop()
			k.leaf.restart()
			time.Sleep(20 * time.Second)
		}
		pending := listQueuedWrites(t, k.outbox)
		require.Len(t, pending, 15)
		first := client.QueuedChange{Type: client.EventAppend, Key: scanTopic, Value: []byte("0")}
		require.Equal(t, []client.QueuedChange{first}, pending[0].Changes)
		require.True(t, pending[0].IsOwn && pending[0].Err == nil)
		require.WithinRange(t, pending[0].QueuedAt, start.Truncate(time.Millisecond), start.Add(10*time.Second))
		_, values := k.readScans(k.admin)
		require.Empty(t, values)

		heal()
		k.requireScansApplied()
		for _, reader := range []*siteClient{k.admin, k.application} { // the latter reads the leaf's filtered log
			events, _ := k.readScans(reader)
			for index, event := range events {
				require.Equal(t, "truck-app", event.Writer)
				require.Equal(t, pending[index].QueuedAt, event.QueuedAt)
			}
		}
		require.Empty(t, listQueuedWrites(t, k.outbox))
	})
}

func TestUploadsApplyOnceAcrossFailuresOfEveryHop(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		random := k.newRandom()
		for round := range 12 {
			heal := k.goOffline()
			var txns []client.Txn
			for range 200 {
				k.expected = append(k.expected, fmt.Sprint(len(k.expected), strings.Repeat(" ", 1000)))
				txns = append(txns, makeScan(k.expected[len(k.expected)-1]))
			}
			k.requireWithin(time.Minute, "queued writes", func(ctx context.Context) error {
				_, err := k.outbox.QueueAll(ctx, txns...)
				require.NotErrorIs(t, err, client.ErrUnknownOutcome)
				return err
			})
			startIndex := k.requirePut("start")
			heal()
			require.NoError(t, retryUntil(time.Minute, func(ctx context.Context) error {
				_, err := k.admin.GetLogIndex(ctx, client.MinIndex(startIndex+1))
				return err
			}))
			time.Sleep(drawDuration(random, 30*time.Millisecond))
			failing := []*machine{k.getLeader(), k.listMachines(membership.RoleFollower)[0], k.leaf}[round%3]
			failing.cutPower()
			time.Sleep(time.Second)
			failing.restart()
			time.Sleep(10 * time.Second)
		}
		k.requireScansApplied()
	})
}

func TestOldCopyOfATruckRepeatsNothingAndLosesNoNewWrite(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		heal := k.goOffline()
		k.queueScans(3)
		copied := k.leaf.copyDisk()
		k.queueScans(3)
		heal()
		k.requireScansApplied()

		for _, content := range []vfs.FS{copied, vfs.NewMem()} {
			heal = func() {}
			if content == copied { // an empty disk admits no caller before it has the member list
				heal = k.goOffline()
			}
			k.leaf.cutPower()
			k.leaf.replaceDisk(content, false)
			k.leaf.restart()
			k.queueScans(3)
			heal()
			k.requireScansApplied()
		}
	})
}

func TestRepairOfALeafKeepsItsOutbox(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		heal := k.goOffline()
		k.queueScans(3)
		k.leaf.kill()
		k.leaf.isDamaged.Store(true)
		require.NoError(t, disk.ReplaceFile(k.leaf.getDisk(), diskRoot+"/data/repair", nil))
		k.leaf.restart()
		time.Sleep(5 * time.Second)
		heal()
		k.requireScansApplied()
		status, err := k.fetchStatus(t.Context(), k.leaf)
		require.NoError(t, err)
		require.Equal(t, 1, status.Feed.SnapshotCount)
	})
}

func TestRejectedWritesAreKeptForTheirWriterAndBlockNothing(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		other := k.addApplication("truck-other").Outbox()
		_, err := k.outbox.Queue(t.Context(), client.Txn{Then: []client.Op{client.OpPut(privateKey, nil)}})
		require.ErrorIs(t, err, client.ErrNotApplied)
		require.ErrorIs(t, err, client.ErrPermissionDenied)

		conditional := makeScan("conditional")
		conditional.If = []client.Compare{client.Exists(leafPrefix + "open")}
		id, err := k.outbox.Queue(t.Context(), conditional)
		require.NoError(t, err)
		k.queueScans(1)
		require.EqualValues(t, 1, k.flush().RejectedCount)
		k.leaf.cutPower()
		k.leaf.restart()
		time.Sleep(20 * time.Second)

		status, err := k.fetchStatus(t.Context(), k.leaf)
		require.NoError(t, err)
		require.Equal(t, []string{"the outbox has rejected writes"}, status.ListWarnings())
		require.Empty(t, listQueuedWrites(t, other))
		require.ErrorIs(t, other.Dismiss(t.Context(), id), client.ErrPermissionDenied)
		rejected := listQueuedWrites(t, k.outbox)
		require.Len(t, rejected, 1)
		require.ErrorIs(t, rejected[0].Err, client.ErrCompareFailed)

		k.requirePut(leafPrefix + "open")
		_, err = k.outbox.Queue(t.Context(), rejected[0].Txn)
		require.NoError(t, err)
		k.expected = append(k.expected, "conditional")
		require.NoError(t, k.outbox.Dismiss(t.Context(), id))
		require.ErrorIs(t, k.outbox.Dismiss(t.Context(), id), client.ErrKeyNotFound)
		k.requireScansApplied()
	})
}

func TestWriteWithALostAnswerIsSignedOnceAndRepeatedUnderItsRequestID(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		k.queueScans(1)
		heal := k.goOffline()
		k.leaf.stallCount.Add(1)
		time.AfterFunc(time.Second, func() { // the record is written, and its sync has not returned
			k.leaf.kill()
			k.leaf.stallCount.Add(-1)
			k.leaf.restart()
		})
		_, err := k.outbox.Queue(t.Context(), makeScan("once"), client.RequestID("scan-1"))
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		_, err = k.outbox.Queue(t.Context(), makeScan("once"), client.RequestID("scan-1"))
		require.NoError(t, err)
		require.Len(t, listQueuedWrites(t, k.outbox), 3)
		k.expected = append(k.expected, "once")
		heal()
		k.requireScansApplied()
	})
}

type nearlyFullFS struct{ vfs.FS }

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 64 << 10, TotalBytes: 1 << 30, UsedBytes: 1<<30 - 64<<10}, nil
}

func TestLeafWhoseFeedWaitsForSpaceStillUploads(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		heal := k.goOffline()
		k.queueScans(3)
		k.leaf.kill()
		k.leaf.replaceDisk(nearlyFullFS{k.leaf.copyDisk()}, true)
		k.leaf.restart()
		_, err := k.outbox.Queue(t.Context(), makeScan("refused"))
		require.ErrorIs(t, err, client.ErrQuotaExceeded)
		heal()
		k.requireScansApplied()
		status, err := k.fetchStatus(t.Context(), k.leaf)
		require.NoError(t, err)
		require.Equal(t, feed.StateDiskFull, status.Feed.State)
	})
}

func TestConcurrentCallersKeepTheirOwnOrder(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		const callerCount, writeCount = 80, 3 // more callers than a connection has streams
		var callers sync.WaitGroup
		errs := make([]error, callerCount)
		for caller := range callerCount {
			callers.Go(func() {
				for index := range writeCount {
					_, err := k.outbox.Queue(t.Context(), makeScan(fmt.Sprint(caller, " ", index)))
					errs[caller] = errors.Join(errs[caller], err)
				}
			})
		}
		callers.Wait()
		require.NoError(t, errors.Join(errs...))
		k.flush()
		_, values := k.readScans(k.admin)
		require.Len(t, values, callerCount*writeCount)
		nextIndexes := map[string]int{}
		for _, value := range values {
			caller, index, _ := strings.Cut(value, " ")
			require.Equal(t, fmt.Sprint(nextIndexes[caller]), index)
			nextIndexes[caller]++
		}
	})
}

func TestRemovedLeafLeavesItsUnsentWritesInAFile(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		heal := k.goOffline()
		time.Sleep(time.Minute) // an upload before the leaf has noticed the outage would have an unknown outcome
		k.queueScans(2)
		k.leaf.isLeaving.Store(true)
		require.True(t, k.changeMembers("remove the leaf", client.MemberChange{Remove: []string{k.leaf.name}}))
		heal()
		require.ErrorAs(t, k.requireExit(k.leaf), new(*node.FinalError))
		content, err := disk.ReadFile(k.leaf.getDisk(), diskRoot+"/data/unsent-writes.jsonl")
		require.NoError(t, err)
		require.Regexp(t, `^.*"pending".*"value":"0".*\n.*"value":"1".*\n$`, string(content))

		require.True(t, k.changeMembers("add the leaf again", client.MemberChange{Add: []client.Member{k.leaf.member}}))
		k.leaf.kill()
		k.leaf.restart()
		k.requireScansApplied()
	})
}
