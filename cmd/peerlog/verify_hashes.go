package main

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
)

// maxConcurrentHashes bounds the requests that verify has in flight.
const maxConcurrentHashes = 512

// hashCollector gets the hashes of one verification.
type hashCollector struct {
	cluster      *client.Client
	logIndex     uint64
	progress     *progressReporter
	pendingCount atomic.Int64
	// usesSums means that the voters offer client.Client.GetStateHashSum.
	usesSums bool
	// getFullReference returns the leader's ordered hash of every key.
	getFullReference func() (client.StateHash, error)
}

// collectHashes asks every node at once, because under load logIndex soon leaves the history window.
// A voter that has given its sum of every key then has that of each leaf's keys too.
func collectHashes(
	ctx context.Context, cluster *client.Client, members []client.Member, logIndex uint64, progress *progressReporter,
) []hashReport {
	c := &hashCollector{cluster: cluster, logIndex: logIndex, progress: progress}
	_, c.usesSums, _ = cluster.GetStateHashSum(ctx, client.PublicKey{}, logIndex, nil) // later requests repeat an error
	c.getFullReference = sync.OnceValues(func() (client.StateHash, error) {
		return cluster.GetStateHash(ctx, client.PublicKey{}, logIndex, client.Prefixes{""})
	})
	reports := make([]hashReport, len(members))
	c.runForEach(len(members), func(index int) { reports[index] = c.fetchHash(ctx, &members[index]) })
	if !c.usesSums {
		return reports
	}
	reference := selectReference(members, reports)
	c.runForEach(len(members), func(index int) {
		if report := &reports[index]; report.Role == client.RoleLeaf && report.hash != nil && !report.hasOtherKind {
			hash, _, err := cluster.GetStateHashSum(ctx, reference, logIndex, members[index].Read)
			report.setExpected(hash, err)
		}
	})
	return reports
}

func (c *hashCollector) runForEach(count int, run func(index int)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentHashes)
	addPending := func(count int64) { c.progress.setStage("waiting for %d state hashes", c.pendingCount.Add(count)) }
	addPending(int64(count))
	for index := range count {
		group.Go(func() error {
			defer addPending(-1)
			run(index)
			return nil
		})
	}
	_ = group.Wait() // never fails
}

// fetchHash also gets the ordered hash to compare with, if the member needs one.
func (c *hashCollector) fetchHash(ctx context.Context, member *client.Member) hashReport {
	report, prefixes := hashReport{Name: member.Name, Role: member.Role}, member.GetReadPrefixes()
	var hash client.StateHash
	var isSum bool
	var err error
	if c.usesSums {
		hash, isSum, err = c.cluster.GetStateHashSum(ctx, member.Key, c.logIndex, prefixes)
	} else {
		hash, err = c.cluster.GetStateHash(ctx, member.Key, c.logIndex, prefixes)
	}
	if err != nil {
		report.Detail = err.Error()
		return report
	}
	report.hash, report.hasOtherKind = &hash, isSum != c.usesSums
	switch {
	case isSum || report.hasVote():
	case member.Role == client.RoleLeaf:
		report.setExpected(c.cluster.GetStateHash(ctx, client.PublicKey{}, c.logIndex, prefixes))
	default:
		report.Detail = "this node gave the hash of version 2"
		report.setExpected(c.getFullReference())
	}
	return report
}

func (r *hashReport) setExpected(hash client.StateHash, err error) {
	if err != nil {
		r.Detail = "no hash to compare with: " + err.Error()
		return
	}
	r.expected = &hash
}

// selectReference returns a voter with the most frequent hash, or zero, which selects the leader.
func selectReference(members []client.Member, reports []hashReport) (reference client.PublicKey) {
	counts, maxCount := map[client.StateHash]int{}, 0
	for index, report := range reports {
		if report.Role != client.RoleVoter || report.hash == nil || report.hasOtherKind {
			continue
		}
		if counts[*report.hash]++; counts[*report.hash] > maxCount {
			reference, maxCount = members[index].Key, counts[*report.hash]
		}
	}
	return reference
}
