package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "retries",
		Description: "drop the replies to committed writes, and retry them through any node after a failover, a snapshot install and a power loss of every node",
		Duration:    time.Second,
		Run:         runRetries,
	})
}

func runRetries(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 1, HasFaultyDisks: true, ConfigureNode: grantFollowerWrites})
	r.StartLoad(r.Size.WriteRate)
	w := r.newWorkloads()
	w.startRetries(localReadInterval)
	for round := range Rounds(r,
		func() {
			retryAfterFault(w, "a leader kill", func() {
				leader := r.WaitForLeader()
				r.KillNodes(leader)
				r.WaitForWrites()
				r.StartNodes(leader)
			})
		},
		func() {
			retryAfterFault(w, "a handover to a voter that has installed a snapshot", func() {
				voter := r.DrawNonLeaders()[0]
				countInstalls := r.watchLog(logSnapshotInstalled, voter)
				r.EraseDisk(voter)
				r.StartNodes(voter)
				r.WaitForCatchUp(voter)
				w.addCount("snapshot_installs", countInstalls())
				r.WaitUntil(voter.Name+" takes over", func(ctx context.Context) error { return r.Admin.MoveLeader(ctx, voter.Name) })
			})
		},
		func() {
			retryAfterFault(w, "a power loss of every node", func() {
				r.CutPower(r.Cluster.Nodes...)
				r.StartNodes(r.Cluster.Nodes...)
			})
		},
	) {
		round()
	}
}

// retryAfterFault commits three writes whose callers get no reply: one with the Go
// client's own ID, one with a RequestID, and one that a follower forwards with request-id metadata.
func retryAfterFault(w *workloads, faultName string, injectFault func()) {
	follower := w.Cluster.FindByName("follower-1")
	native := w.newNativeFrontEnd("retrying-client", w.drawSite(), nil, func(config *client.Config) { config.RetryTimeout.Duration = recoveryTimeout })
	for _, f := range []frontEnd{native, w.etcd[follower]} { // dials and opens the session
		w.WaitUntil("the "+f.String()+" writes", func(ctx context.Context) error {
			return executeWithin(ctx, attemptTimeout, f, transaction{key: "probe", value: []byte{}}).Err
		})
	}
	w.RunPhase(Phase{Name: "retry after " + faultName, CausesElection: true, AllowsErrors: true}, func() {
		heal := w.AddRules(netproxy.Rule{From: netproxy.AnyHost, To: netproxy.Hosts(native.host, follower.Host), Drop: true})
		inserts, sessionResult := []history.Request{NewInsert(), NewInsert(), NewInsert()}, make(chan error, 1)
		SubmitRecorded(w.Recorder, native.client, inserts[0], 0, func(result history.Result) { sessionResult <- result.Err })
		named := []*namedRequest{w.beginNamedRequest(w.nativeWriters, inserts[1], 0), w.beginNamedRequest(w.etcdWriters, inserts[2], 0)}
		senders := map[*namedRequest]frontEnd{named[0]: native, named[1]: w.etcd[follower]}
		ForEach(w.Run, named, func(request *namedRequest) {
			if result := executeWithin(w.Context, renewalTimeout, senders[request], request.transaction); result.Outcome != history.Unknown {
				w.Failf("explicit-error", "a write through the %v whose reply was dropped returned %+v, expected an unknown outcome", senders[request], result)
			}
		})
		for _, insert := range inserts {
			w.WaitUntil(insert.Key+" is committed", func(ctx context.Context) error {
				_, err := w.Admin.Get(ctx, insert.Key)
				return err
			})
		}
		injectFault()
		for _, connection := range append(native.host.GetConnections(), follower.Host.GetConnections()...) {
			connection.Sever() // the withheld replies never arrive
		}
		heal()
		w.WaitForCatchUp(w.GetReplicas()...)
		ctx, cancel := context.WithTimeout(w.Context, recoveryTimeout)
		defer cancel()
		for _, request := range named {
			w.Must(w.resolve(ctx, w.Random, request).Err)
			ForEach(w.Run, request.scope, func(f frontEnd) {
				w.WaitUntil("a repeated request is answered", func(ctx context.Context) error { return w.replay(ctx, f, request) })
			})
		}
		if err := w.waitForResult("the write with the client's own ID", sessionResult); err != nil {
			w.Must(fmt.Errorf("the retry with the client's own ID failed: %w", err))
		}
		w.replayAll()
	})
}
