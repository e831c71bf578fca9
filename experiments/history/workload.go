package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
	"google.golang.org/grpc/metadata"
)

const (
	requestTimeout       = 8 * time.Second
	maxPendingBulkWrites = 5000
	// Under each prefix are hot keys "h/", leased keys "l/", cold keys "c/" and topics "e/".
	hotKeyCount    = 12
	leasedKeyCount = 8
	coldKeyCount   = 1300
)

// Endpoint is one client and the prefixes that it uses.
type Endpoint struct {
	API
	Source
	id       uint16
	prefixes []int
	leaf     string          // the leaf whose outbox it uses
	ctx      context.Context // ends when its node is retired or the workload stops
	// lastSuccessTime is when it last completed a write or a linearizable read.
	lastSuccessTime atomic.Int64
	pendingCount    atomic.Int64
}

// Watcher keeps one watch open, and starts the next after an error.
type Watcher struct {
	endpoint     *Endpoint
	throughIndex atomic.Uint64
}

// Workload runs the clients.
type Workload struct {
	cluster  *Cluster
	recorder *Recorder
	ctx      context.Context
	cancel   context.CancelFunc
	group    sync.WaitGroup
	// logCtx ends after ctx, so that the readers of the whole log see the last writes.
	logCtx    context.Context
	cancelLog context.CancelFunc
	logGroup  sync.WaitGroup
	// isThrottled stops the bulk writes.
	isThrottled  atomic.Bool
	nameCount    atomic.Int64
	clientHosts  []*Host
	bulk         []*Endpoint
	recentValues sync.Map // the last KeyValue that a watch delivered for each hot key, from which compares are built

	// producerCtx ends before ctx, so that the outboxes and the workers can finish.
	producerCtx   context.Context
	stopProducers context.CancelFunc
	producers     sync.WaitGroup
	onNewNode     func(*Node)
	outboxes      []*Endpoint

	mutex     sync.Mutex
	consumers map[string]*Consumer
	endpoints []*Endpoint
	watchers  []*Watcher
}

var everyPrefix = []int{0, 1, 2, 3}

func chooseItem[T any](items ...T) T { return items[rand.IntN(len(items))] }
func isOneIn(count int) bool         { return rand.IntN(count) == 0 }

func (w *Workload) createName(prefix string) string { return fmt.Sprint(prefix, w.nameCount.Add(1)) }

func newWorkload(cluster *Cluster) *Workload {
	w := &Workload{cluster: cluster, recorder: cluster.recorder, consumers: map[string]*Consumer{}}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.producerCtx, w.stopProducers = context.WithCancel(w.ctx)
	w.logCtx, w.cancelLog = context.WithCancel(context.Background())
	for number := 1; number <= 3; number++ {
		w.clientHosts = append(w.clientHosts, cluster.network.addHost(fmt.Sprint("client-", number), number > 1))
	}
	return w
}

func startWorkload(cluster *Cluster) *Workload {
	w := newWorkload(cluster)
	w.onNewNode = w.startNodeClients
	for _, node := range []string{"", witnessName} {
		config := cluster.newClientConfig("admin", cluster.witness.Host)
		config.Node, config.NodeOnly = node, node != ""
		w.startLogReader(w.newEndpoint(w.logCtx, newGoAPI(config), Source{Name: "log@witness/" + node, API: "go", Node: node},
			everyPrefix))
	}
	for index, host := range w.clientHosts {
		config := cluster.newClientConfig("admin", host)
		config.Node = []string{"", "follower-1", "follower-2"}[index]
		endpoint := w.addEndpoint(w.ctx, newGoAPI(config), Source{Name: "go@" + host.Name, API: "go", Host: host.Name},
			everyPrefix)
		w.repeatTask(endpoint, 12*time.Millisecond, w.runRandomWrite)
		w.repeatTask(endpoint, 10*time.Millisecond, w.runRandomRead)
		w.startLoops(endpoint, w.runRetryStep, w.runRetryStep, w.runLeaseStep, w.runLeaseStep, w.runGoLockStep,
			w.runGoLockStep, w.runWatchStep, w.runWatchStep, w.runMemberStep, w.runHashStep)
		w.startWatcher(endpoint, newPrefixRange(formatPrefix(index)))
		if index < 2 {
			bulk := w.addEndpoint(w.ctx, newGoAPI(cluster.newClientConfig("admin", host)),
				Source{Name: "bulk@" + host.Name, API: "go", Host: host.Name}, everyPrefix)
			w.bulk = append(w.bulk, bulk)
			w.group.Go(func() { w.runBulkWrites(bulk, cluster.options.WriteRate/2) })
		}
		w.startLoops(endpoint, func(*Endpoint) { w.runCommandStep(host) }, func(*Endpoint) { w.runShortClientStep(host) })
	}
	host := w.clientHosts[2]
	config := cluster.newClientConfig("admin", host)
	config.Node = "leaf-2"
	truck := w.addEndpoint(w.ctx, newGoAPI(config), Source{Name: "truck@" + host.Name, API: "go", Host: host.Name},
		[]int{1})
	config = cluster.newClientConfig(regrantedClient, host)
	config.Node = "follower-1"
	tenant := w.addEndpoint(w.ctx, newGoAPI(config), Source{Name: "tenant@" + host.Name, API: "go", Host: host.Name,
		ReadMember: regrantedClient, WriteMember: regrantedClient}, []int{1, revokedPrefix, revokedPrefix, 3, 3})
	w.recorder.updateHistory(func(h *History) {
		h.Revocations = append(h.Revocations, Revocation{regrantedClient, 1, 0, maxTime})
	})
	balanced := w.addEndpoint(w.ctx, connectEtcd(w.ctx, cluster.listNodes(func(node *Node) bool {
		return node.isVoter() || node.member.Role == client.RoleFollower
	})...), Source{Name: "etcd@any", API: "etcd"}, everyPrefix)
	w.startLoops(balanced, w.runLeaseStep, w.runEtcdLockStep, w.runWatchStep, w.runWatchStep)
	for _, endpoint := range []*Endpoint{truck, tenant, balanced} {
		w.repeatTask(endpoint, 25*time.Millisecond, w.runRandomWrite)
		w.repeatTask(endpoint, 15*time.Millisecond, w.runRandomRead)
		w.startLoops(endpoint, w.runWatchStep)
		w.startWatcher(endpoint, newPrefixRange(formatPrefix(endpoint.prefixes[len(endpoint.prefixes)/3])))
	}
	for _, node := range cluster.listNodes(func(node *Node) bool { return node.member.Role != client.RoleRelay }) {
		if w.startNodeClients(node); node.isLeaf() && cluster.options.hasFeature("outbox") {
			w.startOutboxClients(node)
		}
	}
	w.startWorkers()
	w.group.Go(w.runBackups)
	return w
}

func newGoAPI(config client.Config) goAPI { return goAPI{mustGet(client.New(config))} }

func (w *Workload) newEndpoint(ctx context.Context, api API, source Source, prefixes []int) *Endpoint {
	return &Endpoint{API: api, Source: source, id: w.recorder.addSource(source), prefixes: prefixes, ctx: ctx}
}

// addEndpoint returns an endpoint that must progress after each fault phase.
func (w *Workload) addEndpoint(ctx context.Context, api API, source Source, prefixes []int) *Endpoint {
	endpoint := w.newEndpoint(ctx, api, source, prefixes)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endpoints = append(w.endpoints, endpoint)
	return endpoint
}

func (w *Workload) listEndpoints(filter func(*Endpoint) bool) []*Endpoint {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(w.endpoints), func(endpoint *Endpoint) bool {
		return endpoint.ctx.Err() != nil || !filter(endpoint)
	})
}

// listNodePrefixes returns the prefixes that clients request from node. For a leaf, some are not its own.
func listNodePrefixes(node *Node) []int {
	if node.member.Role != client.RoleLeaf {
		return everyPrefix
	}
	own := int(node.Name[len(node.Name)-1] - '1')
	prefixes := append(slices.Repeat([]int{own}, 11), (own+1)%prefixCount)
	if node.Name == regrantedLeaf {
		prefixes = append(prefixes, slices.Repeat([]int{revokedPrefix}, 11)...)
	}
	return prefixes
}

// startNodeClients starts the clients that run on the node's own host and read only from it.
func (w *Workload) startNodeClients(node *Node) {
	ctx, cancel := context.WithCancel(w.ctx)
	context.AfterFunc(node.probeCtx, cancel)
	prefixes, isLeaf := listNodePrefixes(node), node.member.Role == client.RoleLeaf
	watched := newPrefixRange(formatPrefix(node.ID % prefixCount))
	if isLeaf {
		if watched = newPrefixRange(formatPrefix(prefixes[0])); node.Name == regrantedLeaf {
			watched = newPrefixRange(formatPrefix(revokedPrefix))
		}
		w.recorder.updateHistory(func(h *History) {
			h.Revocations = append(h.Revocations, Revocation{node.Name, (prefixes[0] + 1) % prefixCount, 0, maxTime})
		})
	}
	connection := connectEtcd(ctx, node)
	context.AfterFunc(ctx, func() { connection.Close() })
	endpoint := w.addEndpoint(ctx, connection, Source{Name: "etcd@" + node.Name, API: "etcd", Node: node.Name,
		Host: node.Name, ReadMember: node.Name, WriteMember: node.Name}, prefixes)
	w.repeatTask(endpoint, 25*time.Millisecond, w.runRandomRead)
	w.repeatTask(endpoint, 60*time.Millisecond, w.runRandomWrite)
	w.startLoops(endpoint, w.runWatchStep)
	w.startWatcher(endpoint, watched)
	if node.Name != regrantedLeaf { // its removal ends its leases
		w.startLoops(endpoint, w.runRetryStep, w.runLeaseStep)
		if !isLeaf && node.ID%2 == 0 {
			w.startLoops(endpoint, w.runEtcdLockStep)
		}
	}
	if node.isRelayOnly {
		return
	}
	config := w.cluster.newClientConfig("admin", node.Host)
	config.Node, config.NodeOnly = node.Name, true
	if !node.isVoter() {
		config.Nodes = node.getLocalSeed()
	}
	api := newGoAPI(config)
	context.AfterFunc(node.probeCtx, func() { api.Close() })
	pinned := w.addEndpoint(ctx, api, Source{Name: "go@" + node.Name, API: "go", Node: node.Name, Host: node.Name,
		ReadMember: node.Name}, prefixes)
	w.repeatTask(pinned, 30*time.Millisecond, w.runRandomRead)
	w.startLoops(pinned, w.runWatchStep)
	if node.isVoter() && node.ID%2 == 1 {
		watched = newPrefixRange("")
	}
	w.startWatcher(pinned, watched)
}

// repeatTask starts task at each interval, so that requests also begin while a node is paused.
func (w *Workload) repeatTask(endpoint *Endpoint, interval time.Duration, task func(*Endpoint)) {
	slots := make(chan struct{}, 256)
	w.group.Go(func() {
		for sleepContext(endpoint.ctx, interval*time.Duration(w.cluster.options.IntervalFactor*(1+len(slots)/16))) {
			select {
			case slots <- struct{}{}:
				w.group.Go(func() { task(endpoint); <-slots })
			default:
			}
		}
	})
}

func (w *Workload) startLoops(endpoint *Endpoint, steps ...func(*Endpoint)) {
	for _, step := range steps {
		w.group.Go(func() {
			for sleepContext(endpoint.ctx,
				time.Duration(w.cluster.options.IntervalFactor)*(30*time.Millisecond+rand.N(120*time.Millisecond))) {
				step(endpoint)
			}
		})
	}
}

// stopClients ends the requests, and then the log readers once they have passed one last write.
func (w *Workload) stopClients() {
	w.cancel()
	w.producers.Wait()
	w.group.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	last := w.newEndpoint(ctx, goAPI{w.cluster.admin}, Source{Name: "last", API: "go"}, everyPrefix)
	w.executeRequest(last, &Request{Method: "txn", Txn: Txn{Then: []Op{newPut("last", sizeSmall)}}}, requestTimeout)
	time.Sleep(time.Second)
	w.cancelLog()
	w.logGroup.Wait()
}

// classifyCall converts the error of a call, which may be nil, and checks the form of a Go write's error.
func (w *Workload) classifyCall(endpoint *Endpoint, operation string, isWrite bool, err error) Call {
	if err == nil {
		return Call{Outcome: outcomeSuccess}
	}
	if isWrite && endpoint.Source.API == "go" &&
		errors.Is(err, client.ErrNotApplied) == errors.Is(err, client.ErrUnknownOutcome) {
		w.recorder.addViolation("error-outcome", "%s of %s returned %q, which does not match exactly one outcome", operation,
			endpoint.Name, err)
	}
	w.recorder.addError(endpoint.Source.API+" "+operation, err)
	call := endpoint.classifyError(err)
	call.Error = internKey(err.Error())
	return call
}

// timeCall runs function with a timeout, and returns the record of that call.
func (w *Workload) timeCall(endpoint *Endpoint, operation string, isWrite bool, timeout time.Duration,
	function func(context.Context) error) Call {
	ctx, cancel := context.WithTimeout(endpoint.ctx, timeout)
	defer cancel()
	invoke := getTime()
	call := w.classifyCall(endpoint, operation, isWrite, function(ctx))
	call.Source, call.Invoke, call.Complete = endpoint.id, invoke, getTime()
	return call
}

// executeRequest makes and records one call of request.
func (w *Workload) executeRequest(endpoint *Endpoint, request *Request, timeout time.Duration) Call {
	ctx, cancel := context.WithTimeout(endpoint.ctx, timeout)
	defer cancel()
	finish, isWrite := w.recorder.startCall(request, endpoint.id), request.Txn.hasWrite()
	index, result, err := endpoint.executeRequest(ctx, request)
	call := w.classifyCall(endpoint, map[bool]string{false: "read", true: "write"}[isWrite], isWrite, err)
	if err == nil {
		if call.Index, call.Result = index, result; request.Consistency == consistencyLinearizable {
			endpoint.lastSuccessTime.Store(getTime())
		}
	}
	deadline, _ := ctx.Deadline()
	call.IsPastDeadline = time.Now().After(deadline)
	return finish(call)
}

// formatKey keeps the order of numbers. Some cold keys get a binary suffix of up to 3,900 bytes.
func formatKey(prefix int, class string, number int) string {
	suffix := ""
	if class == "c" && number%3 == 1 {
		suffix = strings.Repeat([]string{"\x00", "\xff"}[number%2], number%61+3839*toCount(number%100 == 1))
	}
	return internKey(fmt.Sprintf("%s%s/%04d%s", formatPrefix(prefix), class, number, suffix))
}

func newPut(key string, sizeClass int) Op {
	return Op{Kind: kindPut, Range: Range{Start: key}, Value: allocateValue(sizeClass)}
}

func chooseSizeClass() int {
	if isOneIn(400) {
		return sizeLarge
	}
	return chooseItem(sizeSmall, sizeSmall, sizeSmall, sizeSmall, sizeKilobyte, sizeCompressible)
}

func (w *Workload) runBulkWrites(endpoint *Endpoint, rate int) {
	for last := time.Now(); sleepContext(w.ctx, 4*time.Millisecond); {
		count := int(time.Since(last).Seconds() * float64(rate))
		last = last.Add(time.Duration(count) * time.Second / time.Duration(max(rate, 1)))
		if w.isThrottled.Load() {
			count = min(count, 1)
		}
		w.submitBulkWrites(endpoint, count)
	}
}

func (w *Workload) submitBulkWrites(endpoint *Endpoint, count int) {
	for ; count > 0 && endpoint.pendingCount.Load() < maxPendingBulkWrites && w.ctx.Err() == nil; count-- {
		w.submitAsyncWrite(endpoint, sizeKilobyte)
	}
}

func (w *Workload) submitAsyncWrite(endpoint *Endpoint, sizeClass int) {
	op := newPut(formatKey(rand.IntN(prefixCount), "c", rand.IntN(coldKeyCount)), sizeClass)
	if sizeClass == sizeLarge { // few keys, so that the live data stays small
		op.Start = formatKey(rand.IntN(prefixCount), "c", rand.IntN(4))
	} else if isOneIn(10) {
		op.Kind, op.Start = kindAppend, formatKey(rand.IntN(prefixCount), "e", rand.IntN(3))
	}
	request := &Request{Method: "async", Txn: Txn{Then: []Op{op}}}
	finish := w.recorder.startCall(request, endpoint.id)
	endpoint.pendingCount.Add(1)
	w.group.Add(1)
	var isDone atomic.Bool
	endpoint.API.(goAPI).TxnAsync(endpoint.ctx, buildGoTxn(&request.Txn), func(result client.TxnResult, err error) {
		if isDone.Swap(true) {
			w.recorder.addViolation("done-twice", "%s called done twice", endpoint.Name)
			return
		}
		defer w.group.Done()
		endpoint.pendingCount.Add(-1)
		call := w.classifyCall(endpoint, "async write", true, err)
		if err == nil {
			call.Index, call.Result = result.LogIndex, convertGoResult(result)
			endpoint.lastSuccessTime.Store(getTime())
		}
		finish(call)
	})
}

// runShortClientStep closes a new client while its writes are pending.
func (w *Workload) runShortClientStep(host *Host) {
	api := newGoAPI(w.cluster.newClientConfig("admin", host))
	endpoint := w.newEndpoint(w.ctx, api, Source{Name: w.createName("short-"), API: "go", Host: host.Name}, everyPrefix)
	w.runRandomWrite(endpoint)
	for range 20 {
		w.submitAsyncWrite(endpoint, sizeSmall)
	}
	time.Sleep(rand.N(4 * time.Millisecond))
	api.Close()
	if time.Sleep(200 * time.Millisecond); endpoint.pendingCount.Load() != 0 {
		w.recorder.addViolation("close-leaves-calls", "%s has %d pending calls after Close", endpoint.Name,
			endpoint.pendingCount.Load())
	}
	sleepContext(w.ctx, rand.N(3*time.Second))
}

// chooseRange selects keys under prefix.
func chooseRange(prefix int) Range {
	switch choice := rand.IntN(1000); {
	case choice < 2:
		return newPrefixRange(formatPrefix(prefix))
	case choice < 150:
		return newPrefixRange(formatPrefix(prefix) + "h/")
	case choice < 250:
		return Range{formatKey(prefix, "h", rand.IntN(hotKeyCount)), formatKey(prefix, "l", rand.IntN(leasedKeyCount))}
	case choice < 350:
		first := rand.IntN(coldKeyCount)
		return Range{formatKey(prefix, "c", first), formatKey(prefix, "c", first+rand.IntN(40))}
	case choice < 500:
		return Range{Start: formatKey(prefix, "c", rand.IntN(coldKeyCount))}
	case choice < 600:
		return Range{Start: formatKey(prefix, "l", rand.IntN(leasedKeyCount))}
	}
	return Range{Start: formatKey(prefix, "h", rand.IntN(hotKeyCount))}
}

func (w *Workload) choosePastIndex() uint64 {
	lastIndex := w.recorder.lastAckIndex.Load()
	return max(1, lastIndex-min(lastIndex, rand.Uint64N(chooseItem[uint64](3, 300, 3000, 30000))))
}

func (w *Workload) newRandomRangeOp(endpoint *Endpoint, prefix int) Op {
	op := Op{Kind: kindRange, Range: chooseRange(prefix),
		Options: &RangeOptions{IsKeysOnly: isOneIn(6), IsDescending: isOneIn(4)}}
	options := op.Options
	if isOneIn(4) {
		options.Limit = 1 + rand.Uint64N(chooseItem[uint64](3, 20, 1400))
	}
	if isOneIn(6) {
		options.AtIndex = w.choosePastIndex()
	}
	if options.Limit > 0 && options.Limit < 20 && isOneIn(3) {
		op.Range = newPrefixRange(formatPrefix(prefix))
	} else if endpoint.Source.API == "etcd" {
		if options.IsCountOnly = isOneIn(8); options.IsCountOnly && isOneIn(2) {
			op.Range = newPrefixRange(formatPrefix(prefix))
		}
		if isOneIn(6) {
			options.SortField = chooseItem(fieldCreateIndex, fieldModIndex, fieldVersion, fieldValue)
		}
		if isOneIn(10) {
			options.MinModIndex = w.choosePastIndex()
		} else if isOneIn(10) {
			options.MaxCreateIndex = w.choosePastIndex()
		}
	}
	return op
}

func (w *Workload) newRandomCompare(endpoint *Endpoint, prefix int) Compare {
	key := formatKey(prefix, chooseItem("h", "h", "h", "l"), rand.IntN(leasedKeyCount))
	stored, _ := w.recentValues.Load(key)
	recent, _ := stored.(KeyValue)
	compare := Compare{Range: Range{Start: key}, Field: chooseItem(fieldVersion, fieldCreateIndex, fieldModIndex,
		fieldValue, fieldLease), Relation: chooseItem("=", "=", "=", "!=", "<", ">")}
	compare.Operand = getFieldNumber(recent, compare.Field)
	if isOneIn(6) {
		if compare.End = formatKey(prefix, key[4:5], rand.IntN(leasedKeyCount)); endpoint.Source.API == "go" {
			compare.Field, compare.Relation, compare.Operand = fieldVersion, "=", 0
		}
	}
	return compare
}

// newRandomBranch writes only the hot keys in [first, last), so that no transaction writes a key twice.
func (w *Workload) newRandomBranch(endpoint *Endpoint, prefix, first, last int, canWrite bool) (ops []Op) {
	isEtcd := endpoint.Source.API == "etcd"
	for number := first + rand.IntN(last-first); number < last && (len(ops) == 0 || !isOneIn(3)); number++ {
		if len(endpoint.prefixes) == prefixCount && isOneIn(3) {
			prefix = chooseItem(endpoint.prefixes...)
		}
		key := formatKey(prefix, "h", number)
		switch choice := rand.IntN(20); {
		case choice == 0 && last-number > 2:
			ops = append(ops, Op{Kind: kindTxn, Txn: w.newRandomTxn(endpoint, prefix, number, last, canWrite)})
			number = last
		case choice < 5 || !canWrite:
			ops = append(ops, w.newRandomRangeOp(endpoint, prefix))
		case choice < 7:
			ops = append(ops, Op{Kind: kindDelete, Range: Range{Start: key}, HasPrevious: isOneIn(2)})
		case choice < 9:
			end := number + 1 + rand.IntN(min(last-number, 4))
			ops = append(ops, Op{Kind: kindDelete, Range: Range{key, formatKey(prefix, "h", end)}, HasPrevious: isOneIn(2)})
			number = end - 1
		case choice == 9 && isOneIn(4):
			start := rand.IntN(coldKeyCount)
			ops = append(ops, Op{Kind: kindDelete, Range: Range{formatKey(prefix, "c", start),
				formatKey(prefix, "c", start+rand.IntN(chooseItem(10, 10, 10, 150)))}, HasPrevious: isOneIn(2)})
		case choice < 13 && !isEtcd:
			ops = append(ops, Op{Kind: kindAppend, Range: Range{Start: chooseItem(key, formatKey(prefix, "e", rand.IntN(3)))},
				Value: allocateValue(chooseSizeClass())})
		case choice == 10 && number+1 < last:
			number++ // the second put makes the transaction identifiable in the log
			ops = append(ops, Op{Kind: kindPut, Range: Range{Start: key}, KeepsValue: true, KeepsLease: isOneIn(2),
				HasPrevious: isOneIn(2)}, newPut(formatKey(prefix, "h", number), sizeSmall))
		case choice == 13 && number+1 < last:
			number++
			ops = append(ops, Op{Kind: kindPut, Range: Range{Start: key}, HasPrevious: isOneIn(2)},
				newPut(formatKey(prefix, "h", number), sizeSmall))
		default:
			put := newPut(key, chooseSizeClass())
			put.HasPrevious = isOneIn(2)
			ops = append(ops, put)
		}
	}
	return ops
}

func (w *Workload) newRandomTxn(endpoint *Endpoint, prefix, first, last int, canWrite bool) *Txn {
	txn := &Txn{Then: w.newRandomBranch(endpoint, prefix, first, last, canWrite)}
	for range chooseItem(0, 0, 1, 1, 2) {
		txn.If = append(txn.If, w.newRandomCompare(endpoint, prefix))
	}
	if len(txn.If) > 0 {
		txn.Else = w.newRandomBranch(endpoint, prefix, first, last, canWrite && isOneIn(2))
	}
	return txn
}

func (w *Workload) newRandomWrite(endpoint *Endpoint) *Request {
	for {
		if txn := w.newRandomTxn(endpoint, chooseItem(endpoint.prefixes...), 0, hotKeyCount, true); txn.hasWrite() {
			return &Request{Method: "txn", Txn: *txn}
		}
	}
}

func chooseTimeout() time.Duration {
	if isOneIn(12) {
		return rand.N(chooseItem(3*time.Millisecond, 300*time.Millisecond))
	}
	return requestTimeout
}

func (w *Workload) runRandomWrite(endpoint *Endpoint) {
	request := w.newRandomWrite(endpoint)
	if call := w.executeRequest(endpoint, request, chooseTimeout()); call.Outcome == outcomeSuccess &&
		endpoint.Source.API != "cli" && isOneIn(3) {
		w.executeRequest(endpoint, &Request{Method: "get key", Consistency: consistencyLocal,
			Txn: Txn{Then: []Op{{Range: Range{Start: formatKey(endpoint.prefixes[0], "h", 0)}}}}}, requestTimeout)
	}
}

func (w *Workload) chooseConsistency(endpoint *Endpoint, request *Request) {
	if request.Consistency = chooseItem(consistencyLinearizable, consistencyLocal); endpoint.Source.API == "etcd" {
		return
	}
	if isOneIn(4) {
		request.Consistency, request.MaxStaleness = consistencyMaxStaleness,
			chooseItem(20*time.Millisecond, 200*time.Millisecond, time.Second)
	}
	if isOneIn(5) {
		request.MinIndex = w.recorder.lastAckIndex.Load()
	}
}

func (w *Workload) runRandomRead(endpoint *Endpoint) {
	prefix := chooseItem(endpoint.prefixes...)
	op := w.newRandomRangeOp(endpoint, prefix)
	request := &Request{Method: "list", Txn: Txn{Then: []Op{op}}}
	switch options, isEtcd := op.Options, endpoint.Source.API == "etcd"; {
	case isOneIn(4):
		request.Method, request.Txn = "txn", *w.newRandomTxn(endpoint, prefix, 0, hotKeyCount, false)
	case isEtcd && !options.IsDescending && options.SortField == fieldKey &&
		options.MinModIndex+options.MaxCreateIndex == 0 && isOneIn(2):
		request.Method = "stream"
	case op.End == "":
		request.Method = "get key"
	case !isEtcd && isOneIn(4):
		request.Method, options.IsCountOnly, request.Txn.Then[0].Range = "count", true,
			chooseItem(op.Range, newPrefixRange(formatPrefix(prefix)))
	}
	w.chooseConsistency(endpoint, request)
	w.executeRequest(endpoint, request, requestTimeout)
}

// runRetryStep repeats one request ID through several clients with short timeouts, and once more up to 30 s later.
// Some IDs are then reused with another payload, or by a client in another scope.
func (w *Workload) runRetryStep(endpoint *Endpoint) {
	peers := w.listEndpoints(func(other *Endpoint) bool {
		return other.Source.API == endpoint.Source.API && slices.Equal(other.prefixes, everyPrefix)
	})
	scope := ""
	if !slices.Equal(endpoint.prefixes, everyPrefix) { // a leaf, whose IDs the voters and followers accept too
		peers, scope = append(peers, slices.Repeat([]*Endpoint{endpoint}, 3*len(peers)+1)...), ";scope="+endpoint.Node
		endpoint = &Endpoint{API: endpoint.API, Source: endpoint.Source, id: endpoint.id, ctx: endpoint.ctx,
			prefixes: endpoint.prefixes[:1]}
	}
	if len(peers) == 0 {
		return
	}
	request := w.newRandomWrite(endpoint)
	request.RequestID = w.createName("request-") + scope
	for callCount, answerCount := 0, 0; callCount < 20 && answerCount < 2 && endpoint.ctx.Err() == nil; callCount++ {
		call := w.executeRequest(chooseItem(peers...), request,
			chooseItem(2*time.Millisecond, 20*time.Millisecond, 300*time.Millisecond, time.Second))
		answerCount += toCount(call.Outcome == outcomeSuccess || call.Cause != "")
	}
	if others := w.listEndpoints(func(other *Endpoint) bool { return other.WriteMember == regrantedClient }); isOneIn(5) {
		other := chooseItem(append(others, endpoint)...)
		reused := w.newRandomWrite(other)
		reused.RequestID = request.RequestID
		w.executeRequest(other, reused, time.Second)
	}
	w.group.Go(func() {
		if sleepContext(w.ctx, rand.N(30*time.Second)) {
			w.executeRequest(chooseItem(peers...), request, requestTimeout)
		}
	})
}

// recordWatch runs watch until its end, and records it.
func (w *Workload) recordWatch(ctx context.Context, endpoint *Endpoint, watch *Watch, onBatch func(WatchBatch)) {
	// clientv3 3.7.4 can deadlock if one watch of a stream is refused while another closes. So only short watches on full
	// replicas share a stream.
	if _, isShort := ctx.Deadline(); !isShort || len(endpoint.prefixes) != prefixCount {
		ctx = metadata.AppendToOutgoingContext(ctx, "stream", w.createName(""))
	}
	invoke := getTime()
	err := endpoint.runWatch(ctx, watch, func(batch WatchBatch) {
		watch.Batches = append(watch.Batches, batch)
		onBatch(batch)
	})
	watch.Call = w.classifyCall(endpoint, "watch", false, err)
	watch.Source, watch.Invoke, watch.Complete = endpoint.id, invoke, getTime()
	w.recorder.updateHistory(func(h *History) { h.Watches = append(h.Watches, watch) })
}

// followLog repeats a watch of keys from fromIndex, and continues at the oldest index after a compaction.
func (w *Workload) followLog(endpoint *Endpoint, keys Range, fromIndex uint64, onBatch func(WatchBatch)) {
	for sleepContext(endpoint.ctx, 30*time.Millisecond) {
		watch := &Watch{Range: keys, FromIndex: fromIndex, HasAppended: endpoint.Source.API == "go",
			HasPrevious: keys.End != unboundedEnd && isOneIn(3)}
		watch.HasMemberChanges = watch.HasAppended && keys == newPrefixRange("")
		w.recordWatch(endpoint.ctx, endpoint, watch, func(batch WatchBatch) {
			fromIndex = max(fromIndex, batch.ThroughIndex+1)
			onBatch(batch)
		})
		if watch.Cause == causeCompacted || watch.Cause == causeNodeLacks {
			fromIndex = max(fromIndex, min(watch.Index, w.recorder.lastAckIndex.Load()+1))
		}
	}
}

// startLogReader reads the whole log on a host that has no faults. The checker's model is built from such reads.
func (w *Workload) startLogReader(endpoint *Endpoint) {
	w.logGroup.Go(func() {
		w.followLog(endpoint, newPrefixRange(""), 1, func(batch WatchBatch) {
			for _, event := range batch.Events {
				if event.Kind.changesKey() && endpoint.Node == "" && len(event.Key) > 4 &&
					(event.Key[4] == 'h' || event.Key[4] == 'l') {
					w.recentValues.Store(event.Key, event.KeyValue)
				}
			}
		})
	})
}

func (w *Workload) startWatcher(endpoint *Endpoint, keys Range) {
	watcher := &Watcher{endpoint: endpoint}
	w.mutex.Lock()
	w.watchers = append(w.watchers, watcher)
	w.mutex.Unlock()
	w.group.Go(func() {
		w.followLog(endpoint, keys, w.recorder.lastAckIndex.Load()+1, func(batch WatchBatch) {
			watcher.throughIndex.Store(max(watcher.throughIndex.Load(), batch.ThroughIndex))
		})
	})
}

// runWatchStep runs one watch with random options for up to 6 s. Some of its consumers are slow.
func (w *Workload) runWatchStep(endpoint *Endpoint) {
	prefix, isEtcd := chooseItem(endpoint.prefixes...), endpoint.Source.API == "etcd"
	watch := &Watch{Range: chooseRange(prefix), HasPrevious: isOneIn(2), HasAppended: !isEtcd && isOneIn(2),
		OmitsPuts: isEtcd && isOneIn(8), OmitsDeletes: isEtcd && isOneIn(8)}
	if watch.End != "" && watch.End <= watch.Start || isOneIn(10) {
		watch.Range = newPrefixRange(formatPrefix(prefix))
	}
	lastIndex := w.recorder.lastAckIndex.Load()
	watch.FromIndex = chooseItem(0, 0, w.choosePastIndex(), w.choosePastIndex(), lastIndex+1,
		lastIndex+1+rand.Uint64N(2000))
	if !isEtcd && isOneIn(3) {
		watch.ThroughIndex = max(watch.FromIndex, lastIndex) + rand.Uint64N(4000)
	}
	ctx, cancel := context.WithTimeout(endpoint.ctx, 500*time.Millisecond+rand.N(5500*time.Millisecond))
	defer cancel()
	delay := chooseItem(0, 0, 0, 300*time.Millisecond)
	w.recordWatch(ctx, endpoint, watch, func(WatchBatch) { time.Sleep(delay) })
}

// readEveryReplica reads every key from every node that holds it.
func (w *Workload) readEveryReplica() {
	var group sync.WaitGroup
	for _, endpoint := range w.listEndpoints(func(endpoint *Endpoint) bool {
		return endpoint.Source.API == "etcd" && endpoint.Node != ""
	}) {
		group.Go(func() {
			keys := newPrefixRange("")
			if !slices.Equal(endpoint.prefixes, everyPrefix) {
				keys = newPrefixRange(formatPrefix(endpoint.prefixes[0]))
			}
			call := w.executeRequest(endpoint, &Request{Method: "list", Txn: Txn{Then: []Op{{Range: keys}}}}, requestTimeout)
			if call.Outcome != outcomeSuccess && endpoint.ctx.Err() == nil {
				w.recorder.addViolation("final-read", "%s failed to read %q with no fault active: %s", endpoint.Name, keys,
					call.Error)
			}
		})
	}
	group.Wait()
}
