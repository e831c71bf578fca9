package chaos

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "minority-partition",
		Description: "cut off three voters, with and without the leader, and write to them; cut single links one way",
		Duration:    10 * time.Second,
		Run:         runMinorityPartition,
	})
}

const (
	minorityProbeCount    = 20
	minorityProbeInterval = 100 * time.Millisecond
)

var (
	nativeRefusal = Limit{Name: "the minority refuses a native write", Max: time.Second}
	etcdRefusal   = Limit{Name: "the minority refuses an etcd write", Max: time.Second}
)

func runMinorityPartition(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2})
	r.StartLoad(r.Size.WriteRate)
	for round := range Rounds(r,
		func() {
			partitionMinority(r, append(r.DrawNonLeaders()[:2], r.WaitForLeader()), Phase{AckGap: FailoverAckGap, CausesElection: true})
		},
		func() { partitionMinority(r, r.DrawNonLeaders()[:3], Phase{AckGap: SteadyAckGap}) },
		func() { cutLeaderLinkOneWay(r) },
	) {
		round()
	}
}

func partitionMinority(r *Run, minority []*Node, phase Phase) {
	var streams []*NodeStream
	var hosts []*netproxy.Host
	phase.Name = "partition off"
	for _, voter := range minority {
		stream := r.OpenNodeStream(voter)
		defer stream.Close()
		streams, hosts = append(streams, stream), append(hosts, voter.Host, stream.Host)
		phase.Name += " " + voter.Name
	}
	var heal func()
	r.RunPhase(phase, func() {
		heal = r.Isolate(netproxy.Hosts(hosts...))
		r.Sleep(time.Millisecond)
		ForEach(r, streams, func(stream *NodeStream) { probeMinorityVoter(r, stream) })
	})
	r.RunSteadyPhase("heal", func() {
		heal()
		r.WaitForCatchUp(r.GetReplicas()...)
	})
}

// probeMinorityVoter returns once the voter has answered every request, so the
// partition is in force for the whole of each one.
func probeMinorityVoter(r *Run, stream *NodeStream) {
	store := etcdserverpb.NewKVClient(r.DialEtcd(stream.Node))
	ctx, cancel := context.WithTimeout(r.Context, 10*time.Second)
	defer cancel()
	defer context.AfterFunc(ctx, stream.Close)()
	var answers sync.WaitGroup
	for range minorityProbeCount {
		start := r.Now()
		checkRefusal := func(description string, limit Limit, err error) {
			if err == nil {
				r.Failf("minority", "%s acknowledged %s on the minority side", stream.Node.Name, description)
			} else if ctx.Err() != nil {
				r.Failf("minority", "%s did not answer %s: %v", stream.Node.Name, description, err)
			}
			r.Measure(limit, start)
			answers.Done()
		}
		answers.Add(3)
		stream.SubmitRecorded(NewInsert(), func(result history.Result) { checkRefusal("a native write", nativeRefusal, result.Err) })
		stream.SubmitRecorded(history.Request{Kind: history.Read, Key: getRegisterKey(0)}, func(result history.Result) {
			checkRefusal("a linearizable read", Limit{Name: "the minority refuses a linearizable read"}, result.Err)
		})
		go func() { checkRefusal("an etcd write", etcdRefusal, putThroughEtcd(ctx, r, store, stream.Node)) }()
		sleepUntilDone(ctx, minorityProbeInterval)
	}
	answers.Wait()
}

// putThroughEtcd records any failure as unknown, since etcd's errors do not tell the outcomes apart.
func putThroughEtcd(ctx context.Context, r *Run, store etcdserverpb.KVClient, n *Node) error {
	request := NewInsert()
	request.Node = n.Name
	finish := r.Recorder.Begin(request)
	response, err := store.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(request.Key), Value: NewValue(request.WriteID)})
	if err != nil {
		finish(history.Result{Outcome: history.Unknown, Err: err})
		return err
	}
	finish(history.Result{Outcome: history.Acknowledged, LogIndex: uint64(response.Header.Revision)})
	return nil
}

// cutLeaderLinkOneWay leaves one voter unable to hear the leader, or to answer
// it, even through a relay, while it can still disturb the other voters.
func cutLeaderLinkOneWay(r *Run) {
	leader, voter := r.WaitForLeader(), r.DrawNonLeaders()[0]
	others := SelectNodes(Exclude(r.GetVoters(), leader)...)
	for _, isInbound := range []bool{true, false} {
		rule := netproxy.Rule{From: netproxy.Except(others), To: SelectNodes(voter), Drop: true}
		names := []string{leader.Name, voter.Name}
		if !isInbound {
			rule.From, rule.To = rule.To, rule.From
			slices.Reverse(names)
		}
		r.RunSteadyPhase(fmt.Sprintf("drop traffic from %s to %s", names[0], names[1]), func() {
			heal := r.AddRules(rule)
			r.Sleep(r.DrawDuration(time.Second, 3*time.Second))
			heal()
			r.WaitForCatchUp(voter)
		})
	}
}
