package main

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// compactHistory calls etcd's Compact through a voter. It spares what the log readers have not read.
func (f *Fault) compactHistory() {
	endpoints := f.workload.listEndpoints(func(endpoint *Endpoint) bool {
		return endpoint.Name == "etcd@"+endpoint.Node && endpoint.Node[0] == 'v'
	})
	lastIndex := f.cluster.witness.getStatus().LogIndex
	if lastIndex < 4000 || len(endpoints) == 0 {
		return
	}
	endpoint, index := chooseItem(endpoints...), lastIndex-1000-f.random.Uint64N(2000)
	f.logStart("index %d through %s", index, endpoint.Name)
	call := f.workload.timeCall(endpoint, "compact", true, 2*time.Second, func(ctx context.Context) error {
		_, err := pb.NewKVClient(endpoint.API.(etcdAPI).ActiveConnection()).Compact(ctx,
			&pb.CompactionRequest{Revision: int64(index)}, etcdCallOptions...)
		return err
	})
	call.Index = index
	f.recorder.updateHistory(func(h *History) { h.Compactions = append(h.Compactions, call) })
}

// overloadLeader submits about 110 MB of writes at once, which is above the leader's queue limit.
func (f *Fault) overloadLeader() {
	if !f.isOverloading.CompareAndSwap(false, true) {
		return
	}
	defer f.isOverloading.Store(false)
	sizeClass, count := sizeLarge, 800
	if f.random.IntN(3) == 0 {
		sizeClass, count = sizeKilobyte, 35_000
	}
	f.logStart("%d values of %d bytes from each of 2 clients", count, valueSizes[sizeClass])
	var group sync.WaitGroup
	for _, endpoint := range f.workload.bulk {
		group.Go(func() {
			for range count {
				f.workload.submitAsyncWrite(endpoint, sizeClass)
			}
		})
	}
	group.Wait()
	sleepContext(f.ctx, 10*time.Second)
}

// replaceVoterAndLoseDisk overlaps a voter change with a partition and one lost disk.
func (f *Fault) replaceVoterAndLoseDisk() {
	var group sync.WaitGroup
	group.Go(f.forkFault().partitionMinority)
	f.replaceVoter()
	sleepContext(f.ctx, time.Duration(f.random.IntN(1500))*time.Millisecond)
	voter := shuffleItems(f.random, f.cluster.listNodes((*Node).isVoter))[0]
	f.restartNode(voter, restartOptions{disk: []diskFault{diskEmpty, diskOld}[f.random.IntN(2)],
		losesMarker: f.random.IntN(2) == 0})
	group.Wait()
}

// copyFollowerForRestore kills a follower and copies its data directory, for `restore --from-node` after the run.
func (f *Fault) copyFollowerForRestore() {
	node := shuffleItems(f.random, f.cluster.listNodes(func(node *Node) bool {
		return node.member.Role == client.RoleFollower
	}))[0]
	if !f.reserveNode(node) {
		return
	}
	defer f.releaseNode(node)
	backup := &Backup{Path: filepath.Join(f.cluster.options.Directory, "backups", f.workload.createName("node-")),
		Node: node.Name, IsLocal: true, NodeConfig: filepath.Join(node.directory, "node.toml")}
	var isUsable bool
	f.cluster.runLocked(func() {
		backup.Index, isUsable = node.status.LogIndex, node.status.LogIndex > 0 && !node.wasDamaged
	})
	if !isUsable || f.copyCount.Add(1) > maxBackupCount/3 {
		return
	}
	f.logStart("%s", node.Name)
	backup.Invoke = getTime()
	node.killProcess()
	backup.Complete, backup.Outcome = getTime(), outcomeSuccess
	// restore compares the log with the marker, which advances once the node runs again.
	routerNamespace.runScript("cp -a --sparse=always %s/disk/data %s; [ ! -e %[3]s ] || cp -a %[3]s %[2]s.marker",
		node.directory, backup.Path, node.getMarkerPath())
	node.startProcess()
	f.recorder.updateHistory(func(h *History) { h.Backups = append(h.Backups, backup) })
}

// damageData inverts one byte in the first half of a random file of the node's replica. The process must be dead.
func (n *Node) damageData() {
	var paths []string
	_ = filepath.WalkDir(filepath.Join(n.directory, "disk", "data", "replica"),
		func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && mustGet(entry.Info()).Size() > 1 {
				paths = append(paths, path)
			}
			return nil
		})
	if len(paths) == 0 {
		return
	}
	n.cluster.runLocked(func() { n.wasDamaged = true })
	file := mustGet(os.OpenFile(chooseItem(paths...), os.O_RDWR|os.O_SYNC, 0))
	defer file.Close()
	offset, content := rand.Int64N(mustGet(file.Stat()).Size()/2), []byte{0}
	mustGet(file.ReadAt(content, offset))
	mustGet(file.WriteAt([]byte{^content[0]}, offset))
	n.cluster.recorder.logEvent("inverted byte %d of %s on %s", offset, filepath.Base(file.Name()), n.Name)
}

// skewLeaderLinks delays the acknowledgements to the leader and its appends to one site, so that followers commit
// first.
func (f *Fault) skewLeaderLinks() {
	leader := f.cluster.findLeader()
	if leader == nil || !f.cluster.options.HasWAN {
		return
	}
	site, ackDelay, appendDelay := f.random.IntN(3), f.random.Int64N(200e6), f.random.Int64N(200e6)
	f.logStart("%v to %s, and %v from it to site %c", time.Duration(ackDelay), leader.Name, time.Duration(appendDelay),
		'A'+site)
	defer f.markImpaired(leader.Host)()
	for _, voter := range f.cluster.listNodes((*Node).isVoter) {
		delays, siteDelay := &f.cluster.network.pairDelays, appendDelay*int64(toCount(voter.ID%3 == site))
		delays[voter.ID][leader.ID].Add(ackDelay)
		defer delays[voter.ID][leader.ID].Add(-ackDelay)
		delays[leader.ID][voter.ID].Add(siteDelay)
		defer delays[leader.ID][voter.ID].Add(-siteDelay)
	}
	f.sleepRandomly()
	f.logStep("end")
}

// cutSiteOneWay drops the packets from one site to another.
func (f *Fault) cutSiteOneWay() {
	var sites [3][]*Host
	for _, host := range f.listHosts() {
		sites[host.ID%3] = append(sites[host.ID%3], host)
	}
	order := f.random.Perm(3)
	f.logStart("from site %c to site %c", 'A'+order[0], 'A'+order[1])
	defer f.markImpaired(sites[order[0]]...)()
	f.holdRules(sites[order[0]][0],
		"ip saddr "+formatSubnets(sites[order[0]])+" ip daddr "+formatSubnets(sites[order[1]])+" drop")
}
