package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/delvane/peerlog/client"
)

// The feature "recover" runs `peerlog recover` under load. A succession may lose writes and moves the log index, so
// the model of check.go does not apply. Each write instead creates a key of its own, and the final state is the oracle.

const (
	ledgerClass    = "u/"
	embargoLockTTL = 4 * time.Second
)

// Succession is one call of `peerlog recover` that proposed a successor.
type Succession struct {
	// FlushTime precedes the fault, and StopTime follows the end of the lost voters.
	FlushTime, StopTime, Invoke int64
	// OldIndex is the end of the log that the command printed. SurvivorIndex is the witness's index before the call.
	OldIndex, SurvivorIndex uint64
	// LossIndex is the printed index after which acknowledged writes may be lost.
	LossIndex uint64
	// MinNewIndex is the Unix time of the call in microseconds.
	MinNewIndex   uint64
	MayLoseWrites bool
}

// Ledger is the final state of a run with the feature "recover".
type Ledger struct {
	Successions []Succession
	KeyValues   []KeyValue
	Appended    []Event
	LastIndex   uint64
}

func startLedgerWorkload(cluster *Cluster) *Workload {
	w := newWorkload(cluster)
	startClient := func(ctx context.Context, api API, source Source, prefixes []int) *Endpoint {
		endpoint := w.addEndpoint(ctx, api, source, prefixes)
		w.startLoops(endpoint, w.runLedgerWrite, w.runLedgerRead, w.runLedgerRead)
		w.startWatcher(endpoint, newPrefixRange(formatPrefix(prefixes[0])+ledgerClass))
		return endpoint
	}
	for index, host := range w.clientHosts {
		api, source := newGoAPI(cluster.newClientConfig("admin", host)), Source{Name: "go@" + host.Name, API: "go"}
		endpoint := startClient(w.ctx, api, source, []int{index, 0, 1, 2, 3})
		w.startLoops(endpoint, w.runGoLockStep, w.runGoLockStep, w.runLedgerWrite, w.runLedgerWrite, w.runLedgerWrite)
	}
	w.onNewNode = func(node *Node) {
		ctx, cancel := context.WithCancel(w.ctx)
		context.AfterFunc(node.probeCtx, cancel)
		source := Source{Name: "etcd@" + node.Name, API: "etcd", Node: node.Name}
		prefixes := listNodePrefixes(node)
		if node.isLeaf() {
			prefixes = prefixes[:1]
			w.startOutboxClients(node)
		}
		startClient(ctx, connectEtcd(ctx, node), source, prefixes)
	}
	for _, node := range cluster.listNodes(func(node *Node) bool { return node.member.Role != client.RoleRelay }) {
		w.onNewNode(node)
	}
	return w
}

// runLedgerWrite puts a new key and appends to a topic. It repeats the request ID until it succeeds, and once later.
func (w *Workload) runLedgerWrite(endpoint *Endpoint) {
	prefix, name := chooseItem(endpoint.prefixes...), fmt.Sprintf("%07d", w.nameCount.Add(1))
	put := newPut(formatPrefix(prefix)+ledgerClass+name, sizeSmall)
	event := Op{Kind: kindAppend, Range: Range{Start: formatKey(prefix, "e", 0)}, Value: put.Value}
	request := &Request{Method: "txn", RequestID: "ledger-" + name, Txn: Txn{Then: []Op{put, event}}}
	if strings.HasPrefix(endpoint.Node, "leaf") {
		request.RequestID += ";scope=" + endpoint.Node
	}
	for w.executeRequest(endpoint, request, chooseTimeout()).Outcome != outcomeSuccess {
		if isOneIn(4) || !sleepContext(endpoint.ctx, 200*time.Millisecond) {
			return
		}
	}
	if isOneIn(3) {
		w.group.Go(func() {
			if sleepContext(w.producerCtx, rand.N(20*time.Second)) {
				w.executeRequest(endpoint, request, requestTimeout)
			}
		})
	}
}

func (w *Workload) runLedgerRead(endpoint *Endpoint) {
	keys := newPrefixRange(formatPrefix(chooseItem(endpoint.prefixes...)) + ledgerClass)
	request := &Request{Method: "count", Txn: Txn{Then: []Op{{Range: keys, Options: &RangeOptions{IsCountOnly: true}}}}}
	request.Consistency = chooseItem(consistencyLinearizable, consistencyLocal)
	w.executeRequest(endpoint, request, 2*time.Second)
}

// runRecoveries alternates random faults with losses of the quorum. It returns false if the cluster did not recover.
func (i *Injector) runRecoveries(faultNames []string) bool {
	options := i.cluster.options
	i.recorder.updateHistory(func(h *History) { h.Ledger = new(Ledger) })
	seed := options.Seed
	random := rand.New(rand.NewPCG(seed, 1<<32))
	losses := []func(*Fault) bool{(*Fault).loseMajority, (*Fault).loseVerifiedMajority, (*Fault).loseMajority}
	for round, loseQuorum := range shuffleItems(random, losses) {
		fault := &Fault{i, i.workload.ctx, random, "recover", round}
		if !loseQuorum(fault) || !i.checkRecovery() {
			return false
		}
		for len(i.cluster.listNodes((*Node).isVoter)) < 7 {
			fault.addVoter()
		}
		if !i.runRandomFaults(faultNames, seed+uint64(round)<<32, options.Duration/3) {
			return false
		}
	}
	return true
}

func (f *Fault) reserveNodes(nodes []*Node) (names []string) {
	for _, node := range nodes {
		f.reserveNode(node)
		names = append(names, node.Name)
	}
	return names
}

// loseVerifiedMajority cuts the power of every voter, and starts five. A declaration must then lose no write.
func (f *Fault) loseVerifiedMajority() bool {
	voters := shuffleItems(f.random, f.cluster.listNodes((*Node).isVoter))
	f.logStart("declaration without %v", f.reserveNodes(voters)[:2])
	options := restartOptions{losesPower: true, losesMarker: true}
	for _, voter := range voters {
		voter.killProcess()
	}
	for position, voter := range voters {
		f.cluster.runLocked(func() { voter.isUnverified = true })
		if voter.applyDiskFault(options); position >= 2 {
			voter.startProcess()
			f.releaseNode(voter)
		}
	}
	time.Sleep(2 * time.Second)
	isRecovered := f.runRecoverCommand(Succession{}, nil)
	time.Sleep(2 * time.Second)
	for _, voter := range voters[:2] {
		voter.startProcess()
		f.releaseNode(voter)
	}
	return isRecovered
}

// loseMajority ends four voters for good. Before that they may commit writes that only a few other hosts see.
func (f *Fault) loseMajority() bool {
	succession := Succession{FlushTime: getTime()}
	for _, outbox := range f.workload.outboxes {
		f.workload.drainOutbox(f.ctx, outbox)
	}
	lost := shuffleItems(f.random, f.cluster.listNodes((*Node).isVoter))[:4]
	names, hosts := f.reserveNodes(lost), []*Host{f.workload.clientHosts[0]}
	for _, node := range f.cluster.listNodes(func(node *Node) bool { return node.member.Role != client.RoleRelay }) {
		if slices.Contains(lost, node) || !node.isVoter() && f.random.IntN(3) == 0 {
			hosts = append(hosts, node.Host)
		}
	}
	isCut, healsEarly := f.random.IntN(4) > 0, f.random.IntN(3) == 0
	f.logStart("succession without %v; is_cut=%v heals_early=%v %v", names, isCut, healsEarly, listHostNames(hosts))
	heal := func() {}
	if isCut {
		heal = f.cluster.network.isolateHosts(hosts...)
		time.Sleep(3 * time.Second)
	}
	for _, voter := range lost {
		voter.killProcess()
	}
	if succession.StopTime = getTime(); healsEarly {
		heal()
	}
	time.Sleep(2 * time.Second)
	isRecovered := f.runRecoverCommand(succession, []string{"--stopped", strings.Join(names, ",")})
	f.cluster.runLocked(func() {
		for _, voter := range lost {
			voter.isLeaving, voter.isRemoved = true, true
		}
	})
	f.sleepRandomly()
	heal()
	for position, voter := range lost {
		if position < 2 && isRecovered {
			f.checkOldVoterExits(voter)
		}
		voter.retire()
	}
	return isRecovered
}

func (f *Fault) checkOldVoterExits(voter *Node) {
	voter.startProcess()
	process := voter.sendSignal(0)
	if process == nil {
		return
	}
	select {
	case <-process.exited:
		if f.recorder.addCount("old voters that exited"); process.command.ProcessState.ExitCode() != 7 {
			f.recorder.addViolation("succession-old-voter", "%s ended with %v", voter.Name, process.command.ProcessState)
		}
	case <-time.After(f.cluster.options.RecoveryLimit):
		f.recorder.addViolation("succession-old-voter", "%s still runs: %+v", voter.Name, voter.getStatus())
	}
}

var (
	logEndPattern = regexp.MustCompile(`which ends at log index (\d+)`)
	lossPattern   = regexp.MustCompile(`WRITE AFTER LOG INDEX (\d+)`)
)

// runRecoverCommand repeats the command until it succeeds. It may kill the first call, or a voter during that call.
func (f *Fault) runRecoverCommand(succession Succession, arguments []string) bool {
	var errorOutput string
	api := cliAPI{cluster: f.cluster, host: f.cluster.witness.Host, errorOutput: &errorOutput}
	arguments = append(arguments, "--yes", "--lock-ttl", embargoLockTTL.String())
	for attempt := range 6 {
		timeout, restarted := f.cluster.options.RecoveryLimit, make(chan struct{})
		delay := time.Duration(f.random.IntN(5000)) * time.Millisecond
		if choice := f.random.IntN(3); attempt == 0 && choice == 0 && succession.StopTime != 0 {
			running := f.cluster.listNodes(func(node *Node) bool { return node.isVoter() && !node.isReserved })
			voter, fork := shuffleItems(f.random, running)[0], f.forkFault()
			time.AfterFunc(delay, func() { fork.restartNode(voter, restartOptions{losesPower: true}); close(restarted) })
		} else if close(restarted); attempt == 0 && choice == 1 {
			timeout = delay
		}
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		succession.Invoke, succession.MinNewIndex = getTime(), uint64(time.Now().UnixMicro())
		succession.SurvivorIndex, errorOutput = f.cluster.witness.getStatus().LogIndex, ""
		output, err := api.runCommand(ctx, nil, append([]string{"recover"}, arguments...)...)
		cancel()
		f.logStep("recover returned %v: %s%s", err, errorOutput, output)
		<-restarted
		if match := logEndPattern.FindStringSubmatch(errorOutput); match != nil {
			succession.OldIndex = mustGet(strconv.ParseUint(match[1], 10, 64))
			loss := lossPattern.FindStringSubmatch(errorOutput)
			if succession.MayLoseWrites = loss != nil; succession.MayLoseWrites {
				succession.LossIndex = mustGet(strconv.ParseUint(loss[1], 10, 64))
			}
			f.recorder.updateHistory(func(h *History) { h.Ledger.Successions = append(h.Ledger.Successions, succession) })
		}
		if strings.Contains(errorOutput, "--ignore-other-survivors") {
			arguments = append(arguments, "--ignore-other-survivors")
		}
		if time.Sleep(time.Second); err == nil || f.recorder.lastAckTime.Load() > succession.Invoke {
			return true
		}
	}
	f.recorder.addViolation("succession-failed", "recover still fails: %s", errorOutput)
	return false
}

// readLedger records the final keys and appended events. No client may be running.
func (c *Cluster) readLedger(ledger *Ledger) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	page := mustGet(c.admin.List(ctx, client.Prefix("t/")))
	ledger.KeyValues, ledger.LastIndex = convertGoKeyValues(page.KeyValues), page.LogIndex
	for fromIndex := uint64(1); fromIndex != 0; {
		options := []client.WatchOption{client.OnlyAppended(), client.FromIndex(fromIndex),
			client.ThroughIndex(page.LogIndex)}
		fromIndex = 0
		for event, err := range c.admin.Watch(ctx, client.Prefix("t/"), options...) {
			if typed, isTyped := errors.AsType[*client.Error](err); isTyped && errors.Is(err, client.ErrCompacted) {
				c.recorder.logEvent("reading the ledger: %v", err)
				fromIndex = typed.OldestIndex
				break
			}
			mustSucceed(err)
			ledger.Appended = append(ledger.Appended, Event{Kind: kindAppend, KeyValue: convertGoKeyValue(event.KeyValue)})
		}
	}
}
