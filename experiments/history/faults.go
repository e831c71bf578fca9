package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/delvane/peerlog/client"
)

// Injector starts overlapping faults. Each fault runs in its own goroutine and undoes itself.
type Injector struct {
	cluster  *Cluster
	workload *Workload
	recorder *Recorder

	isChangingVoters, isChangingGrants, isOverloading, hasStoppedVoters atomic.Bool

	voterCount  atomic.Int64 // the number in the name of the newest voter
	copyCount   atomic.Int64 // of copyFollowerForRestore
	shapedHosts sync.Map     // the hosts with a delay or a bandwidth limit
	// memberChanges outlive a fault phase, since they may need the quorum that only its end restores.
	memberChanges sync.WaitGroup
}

// Fault is one injected fault.
type Fault struct {
	*Injector
	ctx    context.Context // ends with the fault phase
	random *rand.Rand
	name   string
	id     int
}

type faultKind struct {
	group  string
	weight int
	run    func(*Fault)
}

var faultKinds = map[string]faultKind{
	"kill":  {"process", 4, func(f *Fault) { f.restartNode(f.chooseNode(), restartOptions{}) }},
	"term":  {"process", 4, func(f *Fault) { f.restartNode(f.chooseNode(), restartOptions{isGraceful: true}) }},
	"pause": {"process", 4, func(f *Fault) { f.pauseNode(f.chooseNode()) }},
	"kill-many": {"process", 1, func(f *Fault) {
		f.restartManyNodes(restartOptions{isGraceful: f.random.IntN(2) == 0})
	}},
	"relay-kill":  {"process", 2, (*Fault).killRelays},
	"move-leader": {"process", 1, (*Fault).moveLeader},
	"power-loss": {"disk", 3, func(f *Fault) {
		f.restartNode(f.chooseNode(), restartOptions{losesPower: true, losesMarker: true})
	}},
	"power-loss-many": {"disk", 1, func(f *Fault) {
		f.restartManyNodes(restartOptions{losesPower: true, losesMarker: true})
	}},
	"empty-disk": {"disk", 3, func(f *Fault) {
		f.restartNode(f.chooseNode(), restartOptions{disk: diskEmpty, losesMarker: f.random.IntN(2) == 0})
	}},
	"old-disk": {"disk", 4, func(f *Fault) {
		f.restartNode(f.chooseNode(), restartOptions{disk: diskOld, losesMarker: f.random.IntN(2) == 0})
	}},
	"disk-full":               {"disk", 1, (*Fault).fillDisk},
	"partition":               {"network", 3, (*Fault).partitionMinority},
	"one-way":                 {"network", 2, (*Fault).cutOneWay},
	"partial":                 {"network", 2, (*Fault).cutSomeLinks},
	"half-open":               {"network", 3, func(f *Fault) { f.breakConnections("drop") }},
	"reset":                   {"network", 1, func(f *Fault) { f.breakConnections("reject with tcp reset") }},
	"loss":                    {"network", 2, (*Fault).losePackets},
	"mtu-blackhole":           {"network", 1, (*Fault).dropLargePackets},
	"delay":                   {"network", 2, (*Fault).delayPackets},
	"bandwidth":               {"network", 1, (*Fault).limitBandwidth},
	"skew":                    {"network", 3, (*Fault).skewLeaderLinks},
	"site-one-way":            {"network", 1, (*Fault).cutSiteOneWay},
	"roam":                    {"roaming", 6, func(f *Fault) { f.roamHost(f.chooseHost(), false) }},
	"roam-offline":            {"roaming", 3, func(f *Fault) { f.roamHost(f.chooseHost(), true) }},
	"roam-many":               {"roaming", 1, (*Fault).roamManyHosts},
	"replace-voter":           {"membership", 4, (*Fault).replaceVoter},
	"replace-voter-lost-disk": {"membership", 2, (*Fault).replaceVoterAndLoseDisk},
	"damaged-disk": {"disk", 2, func(f *Fault) {
		f.restartNode(f.chooseNode(), restartOptions{disk: diskDamaged})
	}},
	"restore-from-node": {"disk", 2, (*Fault).copyFollowerForRestore},
	"compact":           {"requests", 1, (*Fault).compactHistory},
	"overload":          {"requests", 1, (*Fault).overloadLeader},
	"upstream-kill": {"fleet", 3, func(f *Fault) {
		f.restartNode(f.chooseUpstream(), restartOptions{isGraceful: f.random.IntN(3) == 0})
	}},
	"upstream-pause":    {"fleet", 5, func(f *Fault) { f.pauseNode(f.chooseUpstream()) }},
	"feed-servers-kill": {"fleet", 1, (*Fault).killFeedServers},
	"leaf-restart":      {"fleet", 5, (*Fault).restartLeaf},
	"leaf-offline":      {"fleet", 3, (*Fault).disconnectLeaf},
	"dead-voters":       {"membership", 6, (*Fault).stopVoters},
	"grants":            {"grants", 5, (*Fault).revokeGrant},
}

// parseFaultSet expands a comma-separated list of fault names, group names and "all". A leading "-" excludes.
// Each name appears in the result as often as its weight.
func parseFaultSet(text string) (names []string, err error) {
	for item := range strings.SplitSeq(text, ",") {
		item, isExcluded := strings.CutPrefix(item, "-")
		isKnown := item == "none"
		for _, name := range slices.Sorted(maps.Keys(faultKinds)) {
			if kind := faultKinds[name]; item == "all" || item == name || item == kind.group {
				if isKnown = true; isExcluded {
					names = slices.DeleteFunc(names, func(other string) bool { return other == name })
				} else {
					names = append(names, slices.Repeat([]string{name}, kind.weight)...)
				}
			}
		}
		if !isKnown {
			return nil, fmt.Errorf("-faults has the unknown item %q", item)
		}
	}
	return names, nil
}

// runRandomFaults alternates fault phases with recovery checks. It returns false after a failed one.
func (i *Injector) runRandomFaults(names []string, seed uint64, duration time.Duration) bool {
	options := i.cluster.options
	random, faultCount := rand.New(rand.NewPCG(seed, 0)), 0
	for deadline := time.Now().Add(duration); time.Until(deadline) > 3*time.Second; {
		ctx, cancel := context.WithTimeout(context.Background(), min(options.PhaseDuration, time.Until(deadline)))
		var group sync.WaitGroup
		for sleepContext(ctx, time.Duration(random.ExpFloat64()*float64(options.FaultInterval))) {
			if faultCount++; len(names) > 0 {
				fault := &Fault{i, ctx, rand.New(rand.NewPCG(seed, uint64(faultCount))), names[random.IntN(len(names))], faultCount}
				group.Go(func() { faultKinds[fault.name].run(fault) })
				if options.IsSerial {
					if group.Wait(); !i.checkRecovery() {
						cancel()
						return false
					}
				}
			}
		}
		cancel()
		group.Wait()
		if !i.checkRecovery() {
			return false
		}
	}
	return true
}

func (f *Fault) logStart(format string, arguments ...any) {
	f.recorder.addCount("fault " + f.name)
	f.logStep("start "+format, arguments...)
}

func (f *Fault) logStep(format string, arguments ...any) {
	f.recorder.logEvent("#%d %s: %s", f.id, f.name, fmt.Sprintf(format, arguments...))
}

// sleepRandomly waits for a log-uniform time of 0.1 to 8 s, or until the fault phase ends.
func (f *Fault) sleepRandomly() {
	duration := 100 * time.Millisecond << f.random.IntN(6)
	sleepContext(f.ctx, duration+time.Duration(f.random.Float64()*1.5*float64(duration)))
}

func shuffleItems[T any](random *rand.Rand, items []T) []T {
	random.Shuffle(len(items), func(a, b int) { items[a], items[b] = items[b], items[a] })
	return items
}

// chooseNode prefers the leader, and then the other voters.
func (f *Fault) chooseNode() *Node {
	choice, voterPercent := f.random.IntN(100), f.cluster.options.VoterPercent
	if leader := f.cluster.findLeader(); leader != nil && choice < voterPercent*2/5 {
		return leader
	}
	return shuffleItems(f.random, f.cluster.listNodes(func(node *Node) bool {
		return node.isVoter() == (choice < voterPercent)
	}))[0]
}

func (f *Fault) chooseHost() *Host {
	if f.random.IntN(6) == 0 {
		return f.workload.clientHosts[f.random.IntN(len(f.workload.clientHosts))]
	}
	return f.chooseNode().Host
}

func (f *Fault) listHosts() []*Host {
	hosts := slices.Clone(f.workload.clientHosts)
	for _, node := range f.cluster.listNodes(nil) {
		hosts = append(hosts, node.Host)
	}
	return shuffleItems(f.random, hosts)
}

func listHostNames(hosts []*Host) (names []string) {
	for _, host := range hosts {
		names = append(names, host.Name)
	}
	return names
}

// markImpaired excludes the nodes of hosts from the healthy majority until the returned function is called.
func (i *Injector) markImpaired(hosts ...*Host) (unmark func()) {
	update := func(change int) {
		i.cluster.listNodes(func(node *Node) bool {
			if slices.Contains(hosts, node.Host) {
				node.impairmentCount, node.healthySince = node.impairmentCount+change, getTime()
			}
			return false
		})
	}
	update(1)
	return func() { update(-1) }
}

func (i *Injector) reserveNode(node *Node) (isReserved bool) {
	i.cluster.runLocked(func() {
		isReserved = !node.isReserved && !node.isRetired && node.process != nil
		node.isReserved = node.isReserved || isReserved
	})
	return isReserved
}

func (i *Injector) releaseNode(node *Node) {
	i.cluster.runLocked(func() { node.isReserved, node.healthySince, node.status = false, getTime(), Status{} })
}

type diskFault int

const (
	diskIntact diskFault = iota
	diskEmpty
	diskOld
	diskDamaged
)

type restartOptions struct {
	isGraceful, losesPower, losesMarker bool
	// keepsOutbox moves a leaf's outbox to its empty disk.
	keepsOutbox bool
	downtime    time.Duration
	disk        diskFault
}

// admitRestart keeps the voters' disk faults within what docs/recovery.md says is survived with no operator:
// at most 2 lost disks, which may both be undetected old ones. While voters change, at most 1 lost disk,
// which may be an undetected old one only if 5 other voters are verified.
func (i *Injector) admitRestart(node *Node, options restartOptions) (isAdmitted bool) {
	i.cluster.runLocked(func() {
		if options.disk == diskOld && !node.hasCopy {
			return
		}
		isUnverified := node.isUnverified || options.losesMarker || options.disk != diskIntact
		hasLostDisk := node.hasLostDisk || options.disk != diskIntact
		hasOldDisk := hasLostDisk && (node.hasOldDisk || options.losesMarker && (options.disk != diskEmpty))
		lostCount, oldCount, unverifiedCount := 0, 0, 0
		for _, other := range i.cluster.nodes {
			if other.mayVote() && !other.isRetired {
				isSelf := other == node
				lostCount += toCount(other.hasLostDisk || isSelf && hasLostDisk)
				oldCount += toCount(other.hasOldDisk || isSelf && hasOldDisk)
				unverifiedCount += toCount(other.isUnverified || isSelf && isUnverified)
			}
		}
		isAdmitted = lostCount <= 2
		if i.isChangingVoters.Load() || i.cluster.options.hasFeature("standbys") {
			isAdmitted = lostCount <= 1 && (oldCount == 0 || unverifiedCount == 1)
		}
		if isAdmitted = isAdmitted || !node.mayVote() || !options.losesMarker && options.disk == diskIntact; isAdmitted {
			node.isUnverified, node.hasLostDisk, node.hasOldDisk = isUnverified, hasLostDisk, hasOldDisk
		}
	})
	return isAdmitted
}

func toCount(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (n *Node) copyData() {
	routerNamespace.runScript("cd %s; rm -rf copy; mkdir -p disk/data; cp -a --sparse=always disk/data copy", n.directory)
	n.cluster.runLocked(func() { n.hasCopy, n.copyTime = true, getTime() })
}

// applyDiskFault changes the disk and the marker of a node whose process is dead.
func (n *Node) applyDiskFault(options restartOptions) {
	if options.losesPower {
		n.dropUnsyncedData()
	}
	if options.losesMarker {
		mustSucceed(os.RemoveAll(n.getMarkerPath()))
	}
	if n.isLeaf() && (options.disk == diskOld || options.disk == diskEmpty && !options.keepsOutbox) {
		loss := OutboxLoss{Leaf: n.Name, Start: n.copyTime * int64(toCount(options.disk == diskOld)), End: getTime()}
		n.cluster.recorder.updateHistory(func(h *History) { h.OutboxLosses = append(h.OutboxLosses, loss) })
	}
	switch options.disk {
	case diskDamaged:
		n.damageData()
	case diskEmpty:
		if options.keepsOutbox {
			routerNamespace.runScript(
				"cd %s/disk; mkdir -p data/outbox; mv data old; mkdir -m 700 data; mv old/outbox data; rm -rf old; sync -f .",
				n.directory)
		} else {
			routerNamespace.runScript("cd %s; rm -rf disk/data; sync -f disk", n.directory)
		}
	case diskOld:
		routerNamespace.runScript("cd %s; rm -rf disk/data; cp -a copy disk/data; sync -f disk", n.directory)
	}
}

func (f *Fault) restartNode(node *Node, options restartOptions) {
	if !f.reserveNode(node) {
		return
	}
	defer f.releaseNode(node)
	if !f.admitRestart(node, options) {
		return
	}
	f.logStart("%s %+v", node.Name, options)
	if node.getStatus().IsLeader {
		f.recorder.addCount("leader " + f.name)
		for _, endpoint := range f.workload.bulk {
			f.workload.submitBulkWrites(endpoint, 2500)
		}
	}
	if options.isGraceful {
		node.terminateProcess()
	} else {
		node.killProcess()
	}
	node.applyDiskFault(options)
	if options.disk != diskIntact {
		f.recorder.addCount(fmt.Sprintf("disk %s role=%s marker_removed=%v", f.name, node.member.Role, options.losesMarker))
	} else if f.random.IntN(3) == 0 || node.isLeaf() && !node.hasCopy {
		node.copyData()
	}
	if sleepContext(f.ctx, options.downtime); f.random.IntN(4) > 0 {
		f.sleepRandomly()
	}
	if f.cluster.options.hasRoaming && node.Name != stableRelay && f.random.IntN(3) == 0 {
		node.changeAddress(true, false)
		f.recorder.addCount("address_change while stopped " + node.member.Role.String())
		f.logStep("%s changed its address", node.Name)
	}
	node.startProcess()
	f.logStep("end %s", node.Name)
}

func (f *Fault) forkFault() *Fault {
	fork := *f
	fork.random = rand.New(rand.NewPCG(f.random.Uint64(), 0))
	return &fork
}

// restartManyNodes stops all nodes or about 60% of them at once. After a power loss, one may get an old disk.
func (f *Fault) restartManyNodes(options restartOptions) {
	var group sync.WaitGroup
	isAll := f.random.IntN(2) == 0
	f.recorder.addCount("event " + f.name)
	for index, node := range shuffleItems(f.random, f.cluster.listNodes(nil)) {
		if fork, options := f.forkFault(), options; isAll || f.random.IntN(5) < 3 {
			if options.losesPower && index < 2 {
				options.disk = diskOld
			}
			group.Go(func() { fork.restartNode(node, options) })
		}
	}
	group.Wait()
}

func (f *Fault) killRelays() {
	var group sync.WaitGroup
	relays := shuffleItems(f.random, f.cluster.listNodes(func(node *Node) bool {
		return node.member.Role == client.RoleRelay
	}))
	for _, relay := range relays[:1+f.random.IntN(len(relays))] {
		fork := f.forkFault()
		group.Go(func() { fork.restartNode(relay, restartOptions{}) })
	}
	group.Wait()
}

func (f *Fault) pauseNode(node *Node) {
	if !f.reserveNode(node) {
		return
	}
	defer f.releaseNode(node)
	f.logStart("%s", node.Name)
	node.sendSignal(syscall.SIGSTOP)
	f.sleepRandomly()
	node.sendSignal(syscall.SIGCONT)
	node.startProcess() // in case it had crashed
	f.logStep("end %s", node.Name)
}

// fillDisk takes all free space of the node's own file system, again every 100 ms.
func (f *Fault) fillDisk() {
	node := f.chooseNode()
	if !f.reserveNode(node) {
		return
	}
	defer f.releaseNode(node)
	f.logStart("%s", node.Name)
	defer func(start int64) {
		f.recorder.addWindowReset(WindowReset{Node: node.Name, Reason: "a full disk", Time: start, End: getTime() +
			int64(time.Second)})
	}(getTime())
	for range 5 + f.random.IntN(30) {
		routerNamespace.runScript("cd %s/disk; fallocate -l %dM filler 2>/dev/null || true", node.directory,
			f.cluster.options.DiskMiB)
		sleepContext(f.ctx, 100*time.Millisecond)
	}
	routerNamespace.runScript("cd %s/disk; rm -f filler; sync -f .", node.directory)
	node.startProcess() // in case it had crashed
	f.logStep("end %s", node.Name)
}

func (f *Fault) moveLeader() {
	target := shuffleItems(f.random, f.cluster.listNodes((*Node).isVoter))[0]
	f.logStart("%s", target.Name)
	f.logStep("end: %v", f.cluster.admin.MoveLeader(f.ctx, target.Name))
}

// holdRules keeps rules installed for a random time.
func (f *Fault) holdRules(host *Host, rules ...string) {
	defer f.markImpaired(host)()
	remove := f.cluster.network.addRules(rules...)
	f.sleepRandomly()
	remove()
	f.logStep("end %s", host.Name)
}

// recordPartition isolates hosts until wait returns.
func (i *Injector) recordPartition(hosts []*Host, wait func()) {
	defer i.markImpaired(hosts...)()
	remove := i.cluster.network.isolateHosts(hosts...)
	partition := Partition{Hosts: listHostNames(hosts), Start: getTime()}
	wait()
	partition.End = getTime()
	remove()
	i.recorder.updateHistory(func(h *History) { h.Partitions = append(h.Partitions, partition) })
}

// partitionMinority isolates 1 to 3 voters, which is a minority of 6, 7 or 8, with a third of the other hosts.
// With standbys it isolates 1 or 2, because the leader may demote voters until 5 remain.
func (f *Fault) partitionMinority() {
	voters := shuffleItems(f.random, f.cluster.listNodes((*Node).mayVote))
	if position := slices.Index(voters, f.cluster.findLeader()); position > 0 && f.random.IntN(2) == 0 {
		voters[0], voters[position] = voters[position], voters[0]
	}
	var hosts []*Host
	for _, voter := range voters[:1+f.random.IntN(3-toCount(f.cluster.options.hasFeature("standbys")))] {
		hosts = append(hosts, voter.Host)
	}
	for _, host := range f.listHosts() {
		if !slices.ContainsFunc(voters, func(voter *Node) bool {
			return voter.Host == host
		}) && !strings.HasPrefix(host.Name, "voter") && f.random.IntN(3) == 0 {
			hosts = append(hosts, host)
		}
	}
	f.logStart("%v", listHostNames(hosts))
	f.recordPartition(hosts, func() { f.sleepRandomly(); f.sleepRandomly() })
	f.logStep("end")
}

func (f *Fault) cutOneWay() {
	host, direction := f.chooseHost(), []string{"saddr", "daddr"}[f.random.IntN(2)]
	f.logStart("drop %s %s", direction, host.Name)
	f.holdRules(host, "ip "+direction+" "+host.getSubnet()+" drop")
}

func (f *Fault) cutSomeLinks() {
	host, others := f.chooseHost(), f.listHosts()
	others = others[:1+f.random.IntN(len(others)*3/4)]
	rules := []string{"ip saddr " + host.getSubnet() + " ip daddr " + formatSubnets(others) + " drop", "ip daddr " +
		host.getSubnet() + " ip saddr " + formatSubnets(others) + " drop"}
	rules = shuffleItems(f.random, rules)[:1+f.random.IntN(2)]
	f.logStart("%s from %v in %d directions", host.Name, listHostNames(others), len(rules))
	f.holdRules(host, rules...)
}

// breakConnections applies action to the packets of existing connections until the fault phase ends. New connections
// work.
func (f *Fault) breakConnections(action string) {
	host := f.chooseHost()
	pairs := shuffleItems(f.random, host.listPortPairs())
	if len(pairs) == 0 {
		return
	}
	if f.random.IntN(2) == 0 {
		pairs = pairs[:1+f.random.IntN(len(pairs))]
	}
	var elements []string
	for _, pair := range pairs {
		elements = append(elements, pair[0]+" . "+pair[1])
	}
	slices.Sort(elements)
	set := " { " + strings.Join(slices.Compact(elements), ", ") + " } " + action
	rules := []string{"ip saddr " + host.getSubnet() + " tcp sport . tcp dport" + set, "ip daddr " + host.getSubnet() +
		" tcp dport . tcp sport" + set}
	rules = shuffleItems(f.random, rules)[:1+f.random.IntN(2)]
	f.logStart("%d connections of %s in %d directions", len(pairs), host.Name, len(rules))
	remove := f.cluster.network.addRules(rules...)
	f.markImpaired(host)()
	sleepContext(f.ctx, 15*time.Second)
	remove()
}

func (f *Fault) losePackets() {
	host, percent := f.chooseHost(), []int{1, 5, 15, 40}[f.random.IntN(4)]
	f.logStart("%d%% at %s", percent, host.Name)
	suffix := fmt.Sprintf(" %s numgen random mod 100 < %d drop", host.getSubnet(), percent)
	f.holdRules(host, `iifname != "delay0" ip saddr`+suffix, `iifname != "delay0" ip daddr`+suffix)
}

// dropLargePackets passes heartbeats and drops appends.
func (f *Fault) dropLargePackets() {
	host, direction := f.chooseHost(), []string{"saddr", "daddr"}[f.random.IntN(2)]
	f.logStart("%s %s", direction, host.Name)
	f.holdRules(host, "ip "+direction+" "+host.getSubnet()+" meta length > 1400 drop")
}

func (f *Fault) shapeHost(host *Host, apply, undo func()) {
	if _, isShaped := f.shapedHosts.LoadOrStore(host, true); isShaped {
		return
	}
	defer f.shapedHosts.Delete(host)
	defer f.markImpaired(host)()
	apply()
	f.sleepRandomly()
	undo()
	f.logStep("end %s", host.Name)
}

func (f *Fault) delayPackets() {
	host, delay := f.chooseHost(), 25*time.Millisecond<<f.random.IntN(6)
	f.shapeHost(host, func() {
		f.logStart("%v from %s", delay, host.Name)
		f.cluster.network.setDelay(host, delay, delay/4)
	}, func() { f.cluster.network.setDelay(host, 0, 0) })
}

func (f *Fault) limitBandwidth() {
	host, rate := f.chooseHost(), 2<<f.random.IntN(6)
	f.shapeHost(host, func() {
		f.logStart("%d Mbit/s to %s", rate, host.Name)
		routerNamespace.runScript("tc qdisc add dev h%d root tbf rate %dmbit burst 128k latency 400ms", host.ID, rate)
	}, func() { routerNamespace.runScript("tc qdisc del dev h%d root", host.ID) })
}

// stableRelay returns to its first address after each change, because a restarted node needs one seed that it can
// reach.
const stableRelay = "relay-1"

func (f *Fault) roamHost(host *Host, goesOffline bool) {
	isVisible := f.random.IntN(2) == 0
	f.logStart("%s nat=%v visible=%v", host.Name, host.gateway != nil, isVisible || host.gateway == nil)
	role, _, _ := strings.Cut(host.Name, "-")
	f.recorder.addCount(fmt.Sprintf("address_change offline=%v %s", goesOffline, role))
	unmark := f.markImpaired(host)
	if goesOffline {
		remove := f.cluster.network.isolateHosts(host)
		f.sleepRandomly()
		host.changeAddress(isVisible, false)
		sleepContext(f.ctx, time.Duration(f.random.IntN(1500))*time.Millisecond)
		remove()
		f.logStep("end %s", host.Name)
	} else {
		host.changeAddress(isVisible, false)
	}
	unmark()
	if host.Name == stableRelay {
		f.sleepRandomly()
		host.changeAddress(true, true)
		f.logStep("%s has its first address again", host.Name)
	}
}

func (f *Fault) roamManyHosts() {
	var group sync.WaitGroup
	hosts := f.listHosts()
	for _, host := range hosts[:len(hosts)/2+f.random.IntN(len(hosts)/2)] {
		if fork := f.forkFault(); host.Name != stableRelay {
			group.Go(func() { fork.roamHost(host, false) })
		}
	}
	group.Wait()
}

// changeMembers repeats change until it is confirmed. It changes the request ID only after a definite refusal.
func (f *Fault) changeMembers(change client.MemberChange) {
	for id := fmt.Sprint("members-", getTime()); sleepContext(f.workload.ctx, 50*time.Millisecond); {
		ctx, cancel := context.WithTimeout(f.workload.ctx, requestTimeout)
		_, err := f.cluster.admin.ChangeMembers(ctx, change, client.RequestID(id))
		if cancel(); err == nil {
			return
		}
		f.recorder.addError("member change", err)
		if errors.Is(err, client.ErrMembershipRefused) {
			f.logStep("refused: %v", err)
			id = fmt.Sprint("members-", getTime())
			time.Sleep(300 * time.Millisecond)
		}
	}
}

func (f *Fault) findMember(name string) client.Member {
	for sleepContext(f.workload.ctx, 100*time.Millisecond) {
		ctx, cancel := context.WithTimeout(f.workload.ctx, requestTimeout)
		list, err := f.cluster.admin.ListMembers(ctx)
		if cancel(); err == nil {
			if position := slices.IndexFunc(list.Members, func(member client.Member) bool {
				return member.Name == name
			}); position >= 0 {
				return list.Members[position]
			}
			break
		}
	}
	return client.Member{}
}

// replaceVoter adds one voter and removes one, in either order.
func (f *Fault) replaceVoter() {
	isAdmitted := false
	f.cluster.runLocked(func() {
		lostCount := 0
		for _, node := range f.cluster.nodes {
			lostCount += toCount(node.isVoter() && !node.isRetired && node.hasLostDisk) +
				toCount(node.isVoter() && !node.isRetired && node.hasOldDisk)
		}
		isAdmitted = lostCount <= 1 && f.isChangingVoters.CompareAndSwap(false, true)
	})
	if !isAdmitted {
		return
	}
	f.logStart("")
	f.memberChanges.Go(func() {
		defer f.isChangingVoters.Store(false)
		for _, step := range shuffleItems(f.random, []func(){func() { f.addVoter() }, f.removeRandomVoter}) {
			step()
		}
		f.logStep("end")
	})
}

// addVoter returns the new voter once it is promoted.
func (f *Fault) addVoter() *Node {
	if f.workload.ctx.Err() != nil {
		return nil
	}
	node := f.cluster.createNode(fmt.Sprint("voter-", f.voterCount.Add(1)), client.RoleVoter, false)
	node.isLearner = true
	f.logStep("adding %s", node.Name)
	f.changeMembers(client.MemberChange{Add: []client.Member{node.member}})
	f.cluster.runLocked(func() { f.cluster.nodes = append(f.cluster.nodes, node) })
	node.startProcess()
	go node.pollStatus()
	f.workload.onNewNode(node)
	f.logStep("added %s", node.Name)
	for member := f.findMember(node.Name); f.workload.ctx.Err() == nil; member = f.findMember(node.Name) {
		if member.Name == "" {
			f.recorder.addViolation("member-change-lost", "the member list lacks %s, whose addition was acknowledged", node.Name)
		}
		if !member.Learner {
			break
		}
	}
	f.cluster.runLocked(func() { node.isLearner, node.healthySince = false, getTime() })
	f.logStep("promoted %s", node.Name)
	f.recorder.addCount("voter added")
	return node
}

// removeRandomVoter keeps voter-1, so that the seeds of the long-lived clients always hold one member.
func (f *Fault) removeRandomVoter() {
	candidates := f.cluster.listNodes(func(node *Node) bool {
		return node.isVoter() && node.Name != "voter-1" && !node.isLeaving
	})
	node := shuffleItems(f.random, candidates)[0]
	if leader := f.cluster.findLeader(); slices.Contains(candidates, leader) && f.random.IntN(2) == 0 {
		node = leader
		f.recorder.addCount("leader removed")
	}
	f.removeVoter(node)
}

func (f *Fault) removeVoter(node *Node) {
	f.cluster.runLocked(func() { node.isLeaving = true })
	f.logStep("removing %s", node.Name)
	f.changeMembers(client.MemberChange{Remove: []string{node.Name}})
	f.logStep("removed %s", node.Name)
	f.recorder.addCount("voter removed")
	if f.findMember(node.Name).Name != "" {
		f.recorder.addViolation("member-change-lost", "the member list has %s, whose removal was acknowledged", node.Name)
	}
	// The removed voter keeps running, and its clients keep calling it, until it exits by itself.
	f.cluster.runLocked(func() { node.isRemoved = true })
	go func() {
		for isDone := false; !isDone && sleepContext(f.workload.ctx, 100*time.Millisecond); {
			f.cluster.runLocked(func() {
				if isDone = node.process == nil && !node.isReserved; isDone {
					node.isReserved = true
				}
			})
			if isDone {
				node.retire()
				mustSucceed(os.RemoveAll(node.directory))
				f.logStep("%s exited", node.Name)
			}
		}
	}()
}

// revokeGrant takes revokedPrefix from the tenant or the leaf, or removes the tenant, and later undoes that.
func (f *Fault) revokeGrant() {
	if !f.isChangingGrants.CompareAndSwap(false, true) {
		return
	}
	f.memberChanges.Go(func() {
		defer f.isChangingGrants.Store(false)
		member := f.findMember([]string{regrantedClient, regrantedLeaf}[f.random.IntN(2)])
		narrowed := member
		narrowed.Read, narrowed.Write = client.Prefixes{formatPrefix(3)}, client.Prefixes{formatPrefix(3)}
		revoke, restore := client.MemberChange{Update: []client.Member{narrowed}},
			client.MemberChange{Update: []client.Member{member}}
		if f.random.IntN(3) == 0 {
			revoke, restore = client.MemberChange{Remove: []string{member.Name}},
				client.MemberChange{Add: []client.Member{member}}
		}
		f.logStart("%s removed=%v", member.Name, len(revoke.Remove) > 0)
		f.cluster.setSuspended(member.Name, len(revoke.Remove) > 0)
		f.changeMembers(revoke)
		revocation := Revocation{Member: member.Name, Prefix: revokedPrefix, Start: getTime()}
		f.logStep("revoked")
		f.sleepRandomly()
		f.sleepRandomly()
		if revocation.End = getTime(); f.workload.ctx.Err() == nil {
			f.recorder.updateHistory(func(h *History) { h.Revocations = append(h.Revocations, revocation) })
		}
		f.changeMembers(restore)
		f.cluster.setSuspended(member.Name, false)
		f.logStep("end")
	})
}
