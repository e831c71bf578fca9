package simulation

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc/rpctest"
	"github.com/delvane/peerlog/internal/testkit/chaos"
	"github.com/delvane/peerlog/internal/testkit/history"
)

const (
	// recoveryLimit bounds the wait for a write once every fault has healed.
	recoveryLimit = 15 * time.Second
	// progressTimeout bounds every other wait, including those that faults overlap.
	progressTimeout = time.Minute
	pollInterval    = 50 * time.Millisecond
)

// retryUntil repeats attempt until it succeeds or timeout has passed, and returns its last error.
func retryUntil(timeout time.Duration, attempt func(context.Context) error) (lastError error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil { // the timeout itself explains nothing
			lastError = err
		}
	}
	return lastError
}

func (c *cluster) waitUntil(description string, timeout time.Duration, check func(context.Context) error) bool {
	err := retryUntil(timeout, check)
	if err != nil {
		c.failf("progress", "no %s within %v: %v", description, timeout, err)
		c.printStatuses()
	}
	return err == nil
}

func (c *cluster) printStatuses() {
	for _, m := range c.listMachines() {
		ctx, cancel := context.WithTimeout(context.Background(), electionTimeout)
		status, err := c.admin.GetStatus(ctx, m.member.Key)
		cancel()
		fmt.Fprintf(c.output, "%sstatus of %v: %s (error %v)\n", nodeLogPrefix, m, status.Document, err)
	}
}

// verifyConvergence requires a new write to succeed, and every replica to serve it
// and to have the same state. A voter that answers reads is verified, so the next
// episode starts with full redundancy.
func (c *cluster) verifyConvergence() bool {
	if !c.waitUntil("write after healing", recoveryLimit, func(context.Context) error { return c.execute(c.admin, c.newInsert(), time.Second).Err }) {
		return false
	}
	var members *membership.List
	if !c.waitUntil("member list", progressTimeout, func(ctx context.Context) (err error) { members, err = c.fetchMembers(ctx); return err }) {
		return false
	}
	c.probe.SetMembers(members)
	for _, m := range c.listReplicas() {
		for _, kind := range []history.Kind{history.Read, history.LocalRead} {
			if !c.waitUntil(fmt.Sprintf("%v on %v", kind, m), progressTimeout, func(context.Context) error {
				return c.executeOnNode(m, newRead(kind, registerKeys[0]), requestTimeout).Err
			}) {
				return false
			}
		}
	}
	defer c.logf("replicas compared")
	compareReplicas := func(ctx context.Context) error { return c.compareReplicas(ctx, members) }
	return c.waitUntil("state hash of every replica", progressTimeout, compareReplicas) && c.verifyEvents()
}

// fetchMembers asks the oldest voter, because the probe does not know a new one yet.
func (c *cluster) fetchMembers(ctx context.Context) (*membership.List, error) {
	response, err := rpctest.ExecuteOnce(ctx, c.probe, c.listVoters()[0].member.Key, &protocol.Request{Kind: protocol.KindListMembers})
	if err != nil {
		return nil, err
	}
	return response.Members, nil
}

// compareReplicas asks all replicas at once, because a short log soon drops the index.
func (c *cluster) compareReplicas(ctx context.Context, members *membership.List) error {
	logIndex, err := c.admin.GetLogIndex(ctx)
	if err != nil {
		return err
	}
	// A voter also hashes the prefixes that each leaf holds.
	sources, scopes := c.listReplicas(), c.listReplicas()
	for _, leaf := range c.listMachines(membership.RoleLeaf) {
		sources, scopes = append(sources, c.listVoters()[0]), append(scopes, leaf)
	}
	hashes := make([]history.StateHash, len(sources))
	var requests errgroup.Group
	for index, m := range sources {
		requests.Go(func() error {
			prefixes := members.FindByName(scopes[index].name).GetReadPrefixes()
			hash, err := c.admin.GetStateHash(ctx, m.member.Key, logIndex, prefixes)
			if err != nil {
				return fmt.Errorf("%v: %w", m, err)
			}
			hashes[index] = history.StateHash{Node: m.name, Prefixes: strings.Join(prefixes, ","), LogIndex: logIndex, KeyCount: hash.KeyCount, Hash: hash.Hash}
			return nil
		})
	}
	if err = requests.Wait(); err == nil {
		c.reportViolations(history.CheckStateHashes(hashes))
	}
	return err
}

func (c *cluster) reportViolations(violations []history.Violation) {
	for _, violation := range violations {
		c.failf(violation.Check, "%s", violation.Message)
	}
}

// verify stops the workload and checks all that it recorded, after a violation too.
func (w *workload) verify() {
	if !w.t.Failed() {
		w.waitForClients()
	}
	w.stop()
	w.workers.Wait()
	w.nodeRequests.Wait()
	if w.waitUntil("scan of the recorded keys", recoveryLimit, w.scanRecordedKeys) {
		var repetitions sync.WaitGroup
		for _, named := range w.namedRequests {
			repetitions.Go(func() {
				w.waitUntil("result of "+named.RequestID, recoveryLimit, func(context.Context) error { return w.checkFirstResult(w.admin, named) })
			})
		}
		repetitions.Wait()
	}
	operations := w.recorder.GetOperations()
	for _, operation := range operations {
		w.counters.add(fmt.Sprintf("operations: %v, %v", operation.Kind, operation.Outcome), 1)
	}
	w.reportViolations(history.Check(operations, progressTimeout))
	w.reportViolations(history.CheckWatches(operations, w.watches))
	w.reportViolations(history.CheckLeases(w.leases))
	w.reportViolations(history.CheckAcquisitions(w.acquisitions))
	w.reportViolations(history.CheckLockOutcomes(w.lockOutcomes))
	w.reportViolations(w.leaseSets.Check())
}

// waitForClients requires every client and watcher to have recovered, and every check to have input.
func (w *workload) waitForClients() {
	var written history.Result
	for _, writer := range w.clients {
		w.waitUntil("write of "+writer.name, recoveryLimit, func(context.Context) error {
			written = w.execute(writer, w.newPut(registerKeys[0]), time.Second)
			return written.Err
		})
	}
	w.waitUntil("progress of every workload", progressTimeout, func(context.Context) error {
		for name, reached := range w.watchIndexes {
			if reached.Load() < written.LogIndex {
				return fmt.Errorf("the watch of %s is at log index %d, expected %d", name, reached.Load(), written.LogIndex)
			}
		}
		for _, name := range []string{"etcd results", "expired leases", "lease reads",
			"lock acquisitions", "lock outcomes", "range reads", "repeated request IDs", "watch events"} {
			if w.counters.add(name, 0) == 0 {
				return fmt.Errorf("the run has no %s", name)
			}
		}
		return nil
	})
}

func (w *workload) scanRecordedKeys(ctx context.Context) error {
	call, found := w.recorder.Now(), map[string]history.Version{}
	page, err := w.admin.List(ctx, client.Prefix(recordedPrefix))
	if err != nil {
		return err
	}
	for _, keyValue := range page.KeyValues {
		found[keyValue.Key] = chaos.ParseVersion(keyValue.Value, keyValue.ModIndex, keyValue.Version)
	}
	w.recorder.RecordScan(call, page.LogIndex, found)
	return nil
}
