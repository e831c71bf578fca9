package chaos

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/delvane/peerlog/client"
)

const (
	// heavyReadKeyCount keys of 1 KB make the range that the readers and watchers of a case share.
	heavyReadKeyCount = 10_000
	// heavyWatchTimeout only ends a watch that has lost events.
	heavyWatchTimeout = time.Minute
)

func init() {
	putSmallKeys := func(u *heavyUser) { u.putKeys(u.size, nil) }
	registerHeavyCases(
		heavyCase{name: "large-ranges", usualSize: 64, usesLeaf: true, prepare: putSharedRange, run: readLargeRanges},
		heavyCase{name: "sorted-range", usualSize: 200_000, prepare: putSmallKeys, run: sortKeys},
		heavyCase{name: "watch-fan-out", usualSize: 100, usesLeaf: true, prepare: putSharedRange, run: watchRangeDelete},
		heavyCase{name: "watch-replay", usualSize: 500, prepare: putSharedRange, run: replayWatches},
	)
}

func putSharedRange(u *heavyUser) {
	u.putKeys(heavyReadKeyCount, make([]byte, 1000))
	if u.current.usesLeaf {
		logIndex, err := u.client.GetLogIndex(u.Context)
		u.Must(err)
		_, _, err = u.openLeafClient().Count(u.Context, client.Prefix(u.prefix), client.Local(), client.MinIndex(logIndex))
		u.Must(err)
	}
}

// repeatRange reads the first keyCount keys through the etcd API at address.
func (u *heavyUser) repeatRange(address string, workerCount, keyCount int, sortTarget pb.RangeRequest_SortTarget) {
	request := &pb.RangeRequest{
		Key: []byte(u.getKey(0)), RangeEnd: []byte(u.getKey(keyCount)), SortTarget: sortTarget,
		Serializable: address == u.task.LeafEtcdAddress,
	}
	store := u.newEtcdClient(address)
	u.repeat(workerCount, func(ctx context.Context, _ int) error {
		response, err := store.Range(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
		if err == nil && len(response.Kvs) != keyCount {
			u.Failf("heavy user", "a range has %d keys, expected %d", len(response.Kvs), keyCount)
		}
		return convertEtcdError(err)
	})
}

// readLargeRanges reads 10 MB at once from the leader, and 2 MB from the leaf.
func readLargeRanges(u *heavyUser) {
	keyCounts := map[string]int{u.task.LeaderEtcdAddress: heavyReadKeyCount, u.task.LeafEtcdAddress: heavyReadKeyCount / 5}
	ForEach(u.Run, slices.Collect(maps.Keys(keyCounts)), func(address string) {
		u.repeatRange(address, u.size, keyCounts[address], pb.RangeRequest_KEY)
	})
}

func sortKeys(u *heavyUser) { u.repeatRange(u.task.LeaderEtcdAddress, 8, u.size, pb.RangeRequest_MOD) }

// watchRangeDelete has u.size watchers on a voter, and a tenth of that on the leaf.
func watchRangeDelete(u *heavyUser) {
	keys := client.Prefix(u.prefix)
	logIndex, err := u.client.GetLogIndex(u.Context)
	u.Must(err)
	ctx, cancel := context.WithTimeout(u.Context, heavyWatchTimeout)
	defer cancel()
	var waitingCount atomic.Int64
	watchers := slices.Repeat([]*client.Client{u.client}, u.size)
	watchers = append(watchers, slices.Repeat([]*client.Client{u.openLeafClient()}, max(u.size/10, 1))...)
	waitingCount.Store(int64(len(watchers)))
	ForEach(u.Run, watchers, func(watcher *client.Client) {
		count := 0
		options := []client.WatchOption{client.FromIndex(logIndex + 1), client.WithPrevious(), client.WithPartialBatches()}
		isConfirmed := false
		for batch, err := range watcher.WatchBatches(ctx, keys, options...) {
			u.Must(err)
			if !isConfirmed && waitingCount.Add(-1) == 0 {
				_, err := u.client.DeleteRange(ctx, keys)
				u.Must(err)
			}
			isConfirmed = true
			if count += len(batch.Events); count >= heavyReadKeyCount {
				break
			}
		}
		if count != heavyReadKeyCount {
			u.Failf("heavy user", "a watch got %d events, expected %d", count, heavyReadKeyCount)
		}
	})
}

func replayWatches(u *heavyUser) {
	logIndex, err := u.client.GetLogIndex(u.Context)
	u.Must(err)
	ctx, cancel := context.WithTimeout(u.Context, heavyWatchTimeout)
	defer cancel()
	var startedCount atomic.Int64
	ForEach(u.Run, make([]struct{}, u.size), func(struct{}) {
		keys := client.Prefix(u.getKey(int(startedCount.Add(1)) % heavyReadKeyCount))
		count := 0
		for _, err := range u.client.Watch(ctx, keys, client.FromIndex(2), client.ThroughIndex(logIndex)) {
			u.Must(err)
			count++
		}
		if count != 1 {
			u.Failf("heavy user", "a watch of one put got %d events", count)
		}
	})
}
