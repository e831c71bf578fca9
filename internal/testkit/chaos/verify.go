package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// verifyCluster heals every fault, stops the load, reads back every recorded key,
// compares the replicas and reads their events. It runs after an aborted scenario too.
func (r *Run) verifyCluster() {
	r.cancelTasks()
	r.load.stop()
	for _, heal := range slices.Backward(r.heals) {
		r.attempt(heal)
	}
	r.tasks.Wait()
	if r.Admin == nil || r.Context.Err() != nil {
		return
	}
	r.terms.countElections(false)
	r.Logf("verifying")
	nodes := append(r.GetReplicas(), r.GetNodes(membership.RoleRelay)...)
	for _, n := range nodes {
		if err := n.CheckNotCrashed(); err != nil {
			r.Failf("crash", "%v", err)
		}
	}
	if r.externalClient == nil {
		r.StartNodes(nodes...)
	}
	r.WaitForWrites()
	// A caller that is still waiting after this is reported by the history check.
	for deadline := r.Now() + recoveryTimeout; r.Recorder.PendingCount() > 0 && r.Now() < deadline; {
		r.Sleep(pollInterval)
	}
	r.scanRecordedKeys()
	r.WaitForCatchUp(nodes...)
	r.CompareReplicas(r.GetReplicas()...)
	r.verifyEvents()
}

// splitRecordedKeys returns ranges of similar size that cover RecordedPrefix. One
// scan moves a page per round trip, which is too slow for a million keys.
func splitRecordedKeys() (ranges []client.Range) {
	start := RecordedPrefix
	for _, suffix := range []string{"12", "14", "16", "18", "2", "22", "3", "5", "7"} {
		ranges, start = append(ranges, client.Between(start, RecordedPrefix+suffix)), RecordedPrefix+suffix
	}
	_, end := getEtcdRange(RecordedPrefix)
	return append(ranges, client.Between(start, string(end)))
}

func (r *Run) scanRecordedKeys() {
	r.WaitUntil("a scan of all recorded keys completes", func(ctx context.Context) error {
		call, found := r.Now(), map[string]history.Version{}
		logIndex, err := r.Admin.GetLogIndex(ctx)
		if err != nil {
			return err
		}
		var mutex sync.Mutex
		scans, ctx := errgroup.WithContext(ctx)
		for _, keys := range splitRecordedKeys() {
			scans.Go(func() error {
				for keyValue, err := range r.Admin.Scan(ctx, keys, client.AtIndex(logIndex)) {
					if err != nil {
						return err
					}
					mutex.Lock()
					found[keyValue.Key] = ParseVersion(keyValue.Value, keyValue.ModIndex, keyValue.Version)
					mutex.Unlock()
				}
				return nil
			})
		}
		if err = scans.Wait(); err == nil {
			r.Recorder.RecordScan(call, logIndex, found)
		}
		return err
	})
}

// CompareReplicas checks that each of nodes has the leader's state hash, for the
// prefixes that it holds, at the index of a new write.
func (r *Run) CompareReplicas(nodes ...*Node) {
	r.WaitUntil("every replica reports its state hash at one log index", func(context.Context) error {
		return r.compareReplicasOnce(nodes)
	})
}

// compareReplicasOnce returns an error if a node has compacted the log index, as a short retention permits at any
// time. It still compares the hashes of the other nodes.
func (r *Run) compareReplicasOnce(nodes []*Node) error {
	logIndex, leader := r.WaitForWrites(), r.WaitForLeader()
	var mutex sync.Mutex
	var hashes []history.StateHash
	var compactionError atomic.Pointer[error]
	fetchHash := func(n *Node, prefixes membership.Prefixes) {
		r.WaitUntil(n.Name+" reports its state hash", func(ctx context.Context) error {
			hash, err := r.Admin.GetStateHash(ctx, n.Key, logIndex, prefixes)
			if errors.Is(err, client.ErrCompacted) {
				compactionError.Store(new(fmt.Errorf("%s at log index %d: %w", n.Name, logIndex, err)))
				return nil
			}
			if err != nil {
				return fmt.Errorf("at log index %d: %w", logIndex, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			hashes = append(hashes, history.StateHash{Node: n.Name, Prefixes: strings.Join(prefixes, ","), LogIndex: logIndex, KeyCount: hash.KeyCount, Hash: hash.Hash})
			return nil
		})
	}
	others := Exclude(nodes, leader)
	if slices.ContainsFunc(others, func(n *Node) bool { return n.Role.IsFullReplica() }) {
		fetchHash(leader, membership.AllPrefixes)
	}
	for group := range slices.Chunk(others, 32) {
		ForEach(r, group, func(n *Node) {
			fetchHash(n, n.GetReadPrefixes())
			if !n.Role.IsFullReplica() {
				fetchHash(leader, n.GetReadPrefixes())
			}
		})
	}
	for _, violation := range history.CheckStateHashes(hashes) {
		r.Failf(violation.Check, "%s", violation.Message)
	}
	if err := compactionError.Load(); err != nil {
		r.Logf("repeating the comparison at a new log index: %v", *err)
		return *err
	}
	return nil
}
