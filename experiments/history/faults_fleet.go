package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
)

func (n *Node) isLeaf() bool { return n.member.Role == client.RoleLeaf }

// mayVote includes the standbys.
func (n *Node) mayVote() bool { return n.isVoter() || n.member.StandbyVoter }

func (f *Fault) chooseLeaf() *Node {
	return shuffleItems(f.random, f.cluster.listNodes((*Node).isLeaf))[0]
}

// chooseUpstream returns the node that feeds a random leaf, or that leaf if it has none.
func (f *Fault) chooseUpstream() *Node {
	leaf := f.chooseLeaf()
	name := leaf.getStatus().Upstream
	return append(f.cluster.listNodes(func(node *Node) bool { return node.Name == name }), leaf)[0]
}

// restartLeaf kills a leaf or cuts its power, with or without the loss of its disk.
func (f *Fault) restartLeaf() {
	losesPower := f.random.IntN(2) == 0
	disk := []diskFault{diskIntact, diskIntact, diskOld, diskOld, diskEmpty}[f.random.IntN(5)]
	options := restartOptions{losesPower: losesPower, losesMarker: losesPower, disk: disk,
		keepsOutbox: f.random.IntN(2) == 0}
	leaf := f.chooseLeaf()
	if leaf.isRelayOnly && disk == diskEmpty && f.cluster.options.hasFeature("recover") {
		return // it may be unable to verify a succession; see the README's known issues
	}
	f.restartNode(leaf, options)
}

// disconnectLeaf keeps a leaf offline for 3 to 11 s, and restarts it twice meanwhile.
func (f *Fault) disconnectLeaf() {
	leaf := f.chooseLeaf()
	f.logStart("%s", leaf.Name)
	f.recordPartition([]*Host{leaf.Host}, func() {
		for _, disk := range []diskFault{diskIntact, []diskFault{diskIntact, diskOld}[f.random.IntN(2)]} {
			sleepContext(f.ctx, time.Duration(1000+f.random.IntN(2500))*time.Millisecond)
			f.restartNode(leaf, restartOptions{losesPower: f.random.IntN(2) == 0, disk: disk})
		}
		sleepContext(f.ctx, time.Duration(1000+f.random.IntN(2500))*time.Millisecond)
	})
	f.logStep("end")
}

func (f *Fault) killFeedServers() {
	var group sync.WaitGroup
	for _, node := range f.cluster.listNodes(func(node *Node) bool { return node.member.FeedServer }) {
		fork := f.forkFault()
		group.Go(func() { fork.restartNode(node, restartOptions{}) })
	}
	group.Wait()
}

// replacementDelay is the replacement_delay of the feature "standbys".
const replacementDelay = 2 * time.Second

// stopVoters keeps 1 to 3 voters or standbys down for longer than replacementDelay.
func (f *Fault) stopVoters() {
	if !f.hasStoppedVoters.CompareAndSwap(false, true) {
		return
	}
	defer f.hasStoppedVoters.Store(false)
	var group sync.WaitGroup
	for _, node := range shuffleItems(f.random, f.cluster.listNodes((*Node).mayVote))[:1+f.random.IntN(3)] {
		fork, losesPower := f.forkFault(), f.random.IntN(2) == 0
		options := restartOptions{losesPower: losesPower, losesMarker: losesPower}
		options.downtime = replacementDelay + time.Duration(f.random.IntN(12_000))*time.Millisecond
		options.disk = []diskFault{diskIntact, diskIntact, diskOld, diskEmpty}[f.random.IntN(4)]
		group.Go(func() { fork.restartNode(node, options) })
	}
	group.Wait()
}

// listDisplacedVoters describes each demoted voter, learner and promoted standby.
func (c *Cluster) listDisplacedVoters() (problems []string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	list, err := c.admin.ListMembers(ctx)
	if err != nil {
		return []string{"member list: " + err.Error()}
	}
	for _, member := range list.Members {
		if member.Demoted || member.Learner || member.StandbyVoter && member.Role == client.RoleVoter {
			problems = append(problems, fmt.Sprintf("%s: role=%v demoted=%v learner=%v", member.Name, member.Role,
				member.Demoted, member.Learner))
		}
	}
	return problems
}

// checkVoterChanges requires that consecutive member lists differ by one voter at most, and keep at least five.
// A removal by the operator may leave fewer.
func (c *Checker) checkVoterChanges() {
	var voters []string
	for number := 1; number <= 7; number++ {
		voters = append(voters, fmt.Sprint("voter-", number))
	}
	for _, events := range c.model.entries[:c.model.lastIndex+1] {
		changeCount := 0
		for _, event := range events {
			position := slices.Index(voters, event.Key)
			if event.Kind != kindMember || event.IsVoting == (position >= 0) {
				continue
			}
			if changeCount++; event.IsVoting {
				voters = append(voters, event.Key)
			} else {
				voters = slices.Delete(voters, position, position+1)
			}
			c.counts[fmt.Sprintf("voter changes of %.4s by %s voting=%v", event.Key, event.Writer, event.IsVoting)]++
			if changeCount > 1 || !event.IsVoting && event.Writer != "admin" && len(voters) < 5 {
				c.reportViolation("voter-change-unsafe", "%v leaves the voters %v", events, voters)
			}
		}
	}
}
