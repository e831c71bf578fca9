package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/delvane/peerlog/client"
)

// The keys of the worker processes, which run consumer groups, single consumers and job queues.
const (
	inputPrefix   = "app/in/"     // app/in/TRUCK/N, the events that the consumers read
	effectPrefix  = "app/effect/" // app/effect/CONSUMER/TRUCK, one append for each input event
	latestPrefix  = "app/latest/" // app/latest/CONSUMER/TRUCK, the value of the last input event
	chainPrefix   = "app/chain/"  // app/chain/CONSUMER/TRUCK, the value that the handler read from latestPrefix
	queuePrefix   = "app/jobs/"
	claimPrefix   = "app/running/"
	deadPrefix    = "app/dead/"
	donePrefix    = "app/done/" // app/done/JOB/TOKEN
	guardPrefix   = "app/work/" // app/work/JOB/TOKEN, appended under the claim's guard
	delayedPrefix = "peerlog-delayed/" + queuePrefix
	groupPrefix   = "peerlog-group/"

	applicationMember = "application"
	workerVariable    = "HISTORY_CHECKER_WORKER"
	workerTTL         = 2 * time.Second
	truckCount        = 30
	maxAttemptCount   = 3
)

func isWorkerKey(key string) bool {
	return strings.HasPrefix(key, "app/") && !strings.HasPrefix(key, inputPrefix) || strings.HasPrefix(key, "peerlog-")
}

// isChainedTruck selects the trucks for which the handler reads its own earlier effect.
func isChainedTruck(truck string) bool { return truck == "0" || truck == "1" }

func getTruck(inputKey string) string { return strings.Split(inputKey, "/")[2] }

// Consumer is a consumer group or a single consumer, which starts at FromIndex.
type Consumer struct {
	Name      string
	IsGroup   bool
	FromIndex uint64
	// DrainedIndex is an index through which it has handled every event, by the values under latestPrefix.
	DrainedIndex uint64
}

// WorkerConfig is the argument of a worker process. Without Consumer.Name it claims jobs.
type WorkerConfig struct {
	ConfigPath    string
	Consumer      Consumer
	StartUnixNano int64
}

// ClaimReport is one step of a claim: "claim", "guard", "complete" or "retry".
type ClaimReport struct {
	Call
	Step, Job      string
	Value          ValueID
	Token, Attempt uint64
	Delay          time.Duration
	// ValidUntil is the last time at which the claim's lease reported no error.
	ValidUntil int64
}

// WorkerMessage is one line of a worker's output.
type WorkerMessage struct {
	Claim *ClaimReport
	// ExitError is the result of ConsumeGroup or ConsumeLog.
	ExitError                 string
	IsCompacted, IsUnexpected bool
}

// runWorkerProcess is the main function of a worker. SIGTERM ends its context.
func runWorkerProcess(argument string) {
	var config WorkerConfig
	mustSucceed(json.Unmarshal([]byte(argument), &config))
	startTime = time.Unix(0, config.StartUnixNano)
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer cancel()
	api := mustGet(client.Open(config.ConfigPath))
	defer api.Close()
	var mutex sync.Mutex
	report := func(message WorkerMessage) {
		mutex.Lock()
		defer mutex.Unlock()
		fmt.Println(formatJSON(message))
	}
	if config.Consumer.Name != "" {
		report(consumeInput(ctx, api, config.Consumer))
		return
	}
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for sleepContext(ctx, 10*time.Millisecond) {
				runClaim(ctx, api, func(claim ClaimReport) { report(WorkerMessage{Claim: &claim}) })
			}
		})
	}
	group.Wait()
}

func consumeInput(ctx context.Context, api *client.Client, consumer Consumer) WorkerMessage {
	var firstEvent sync.Once
	hasStarted, errHandler := false, errors.New("the handler's read failed")
	handle := func(event client.Event) ([]client.Op, error) {
		firstEvent.Do(func() { hasStarted = true })
		truck := getTruck(event.Key)
		suffix := consumer.Name + "/" + truck
		ops := []client.Op{
			client.OpAppend(effectPrefix+suffix, event.Value), client.OpPut(latestPrefix+suffix, event.Value),
		}
		if isChainedTruck(truck) {
			previous, err := api.Get(ctx, latestPrefix+suffix)
			if err != nil && !errors.Is(err, client.ErrKeyNotFound) {
				return nil, errors.Join(errHandler, err)
			}
			ops = append(ops, client.OpAppend(chainPrefix+suffix, previous.Value))
		}
		return ops, nil
	}
	var err error
	keys, start := client.Prefix(inputPrefix), client.FromIndex(consumer.FromIndex)
	if consumer.IsGroup {
		group := client.Group{Name: consumer.Name, PartitionCount: 6, KeySegmentCount: 3, TTL: workerTTL}
		err = api.ConsumeGroup(ctx, group, keys, handle, start, client.WithBatchedCommits())
	} else {
		err = api.ConsumeLog(ctx, "app/cursor/"+consumer.Name, keys, handle, start, client.WithBatchedCommits())
	}
	firstEvent.Do(func() {})
	message := WorkerMessage{ExitError: fmt.Sprint(err), IsCompacted: errors.Is(err, client.ErrCompacted)}
	isExpected := ctx.Err() != nil || message.IsCompacted || errors.Is(err, errHandler)
	if !consumer.IsGroup || !hasStarted { // a member that has joined its group must outlast an outage
		for _, cause := range []error{client.ErrUnavailable, client.ErrOverloaded, client.ErrCompareFailed} {
			isExpected = isExpected || errors.Is(err, cause)
		}
	}
	message.IsUnexpected = !isExpected
	return message
}

// runClaim claims one job, and completes, retries or revokes it.
func runClaim(ctx context.Context, api *client.Client, report func(ClaimReport)) {
	var record ClaimReport
	runStep := func(step string, function func(context.Context) error) {
		stepCtx, cancel := context.WithTimeout(ctx, chooseTimeout())
		defer cancel()
		invoke := getTime()
		record.Step, record.Call = step, Call{Outcome: outcomeSuccess}
		if err := function(stepCtx); err != nil {
			record.Call = goAPI{}.classifyError(err)
			record.Error = err.Error()
		}
		if record.Invoke, record.Complete = invoke, getTime(); record.Job != "" {
			report(record)
		}
	}
	var claim *client.Claim
	runStep("claim", func(ctx context.Context) (err error) {
		claim, err = api.Claim(ctx, queuePrefix, claimPrefix, workerTTL,
			client.MaxWait(3*time.Second), client.MaxAttempts(maxAttemptCount, deadPrefix))
		if err == nil {
			record.Job, record.Value = strings.TrimPrefix(claim.JobKey, queuePrefix), decodeValue(claim.Value)
			record.Token, record.Attempt = claim.CreateIndex, claim.Attempt
		}
		return err
	})
	if claim == nil {
		return
	}
	suffix := fmt.Sprint(record.Job, "/", record.Token)
	sleepContext(ctx, rand.N(chooseItem[time.Duration](20, 20, 20, 200, 200, 2500)*time.Millisecond))
	if now := getTime(); claim.GetLease().Err() == nil {
		record.ValidUntil = now
	}
	runStep("guard", func(ctx context.Context) error {
		_, err := api.Append(ctx, guardPrefix+suffix, claim.Value, client.If(claim.Guard()))
		return err
	})
	switch choice := rand.IntN(10); {
	case choice < 5:
		runStep("complete", func(ctx context.Context) error {
			return claim.Complete(ctx, client.OpAppend(donePrefix+suffix, claim.Value))
		})
	case choice < 8:
		record.Delay = chooseItem(0, time.Second, 2*time.Second)
		runStep("retry", func(ctx context.Context) error { return claim.Retry(ctx, record.Delay) })
	}
	if record.Step == "guard" || record.Outcome != outcomeSuccess {
		_ = claim.GetLease().Revoke(ctx) // the client repeats a failed revocation
	}
}

// startWorkers starts the producers, and a supervisor for each worker process.
func (w *Workload) startWorkers() {
	options := w.cluster.options
	for index, host := range w.clientHosts {
		source := Source{Name: "producer@" + host.Name, API: "go", Host: host.Name, WriteMember: applicationMember}
		producer := w.newEndpoint(w.producerCtx, newGoAPI(w.cluster.newClientConfig(applicationMember, host)), source, nil)
		if options.hasFeature("groups") {
			w.startProducer(producer, 80*time.Millisecond, w.produceInput)
			w.group.Go(func() { w.superviseWorker(host, "group") })
			if index < 2 {
				w.group.Go(func() { w.superviseWorker(host, "single") })
			}
		}
		if options.hasFeature("jobs") {
			w.startProducer(producer, 500*time.Millisecond, w.produceJob)
			w.group.Go(func() { w.superviseWorker(host, "") })
		}
	}
}

// startProducer repeats step until the drain begins.
func (w *Workload) startProducer(endpoint *Endpoint, meanInterval time.Duration, step func(*Endpoint)) {
	w.producers.Go(func() {
		for sleepContext(w.producerCtx, rand.N(2*meanInterval)) {
			step(endpoint)
		}
	})
}

func newInputAppend(truck int) Op {
	key := internKey(fmt.Sprint(inputPrefix, truck, "/", rand.IntN(3)))
	return Op{Kind: kindAppend, Range: Range{Start: key}, Value: allocateValue(sizeSmall)}
}

func (w *Workload) produceInput(endpoint *Endpoint) {
	request := &Request{Method: "txn"}
	for range chooseItem(1, 1, 2, 8) {
		request.Txn.Then = append(request.Txn.Then, newInputAppend(rand.IntN(truckCount)))
	}
	w.executeRequest(endpoint, request, requestTimeout)
}

// DelayedJob is a call of PutDelayed.
type DelayedJob struct {
	Call
	Job   string
	Value ValueID
	Delay time.Duration
}

func (w *Workload) produceJob(endpoint *Endpoint) {
	name := fmt.Sprintf("%07d", w.nameCount.Add(1))
	put := newPut(queuePrefix+name, sizeSmall)
	if !isOneIn(4) {
		w.executeRequest(endpoint, &Request{Method: "txn", Txn: Txn{Then: []Op{put}}}, chooseTimeout())
		return
	}
	job := DelayedJob{Job: name, Value: put.Value, Delay: chooseItem(time.Second, 3*time.Second)}
	job.Call = w.timeCall(endpoint, "put delayed", true, chooseTimeout(), func(ctx context.Context) error {
		_, err := endpoint.API.(goAPI).PutDelayed(ctx, put.Start, encodeValue(put.Value), job.Delay)
		return err
	})
	w.recorder.updateHistory(func(h *History) { h.DelayedJobs = append(h.DelayedJobs, job) })
}

// getConsumer returns the current consumer of kind. It creates one if there is none, or if that one is compacted.
func (w *Workload) getConsumer(kind string, compacted *Consumer) *Consumer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if kind != "" && w.consumers[kind] == compacted {
		consumer := &Consumer{Name: w.createName(kind + "-"), IsGroup: kind == "group"}
		consumer.FromIndex = w.recorder.lastAckIndex.Load() + 1
		w.consumers[kind] = consumer
		w.recorder.updateHistory(func(h *History) { h.Consumers = append(h.Consumers, consumer) })
	}
	return w.consumers[kind]
}

// superviseWorker keeps a worker of kind running on host. Until the drain it kills, pauses and terminates it.
func (w *Workload) superviseWorker(host *Host, kind string) {
	for sleepContext(w.ctx, rand.N(time.Second)) {
		config := WorkerConfig{ConfigPath: w.cluster.saveClientConfig(applicationMember), StartUnixNano: startTime.UnixNano()}
		consumer := w.getConsumer(kind, nil)
		if consumer != nil {
			config.Consumer = *consumer
		}
		command := exec.CommandContext(w.ctx, mustGet(os.Executable()))
		command.Env = append(os.Environ(), workerVariable+"="+formatJSON(config), "GOMAXPROCS=2")
		command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		output := mustGet(command.StdoutPipe())
		var err error
		if host.runFunction(func() { err = command.Start() }); err != nil {
			continue
		}
		ctx, cancel := context.WithCancel(w.ctx)
		go w.signalWorker(ctx, command.Process, func() bool { return w.getConsumer(kind, nil) != consumer })
		for lines := bufio.NewScanner(output); lines.Scan(); {
			var message WorkerMessage
			mustSucceed(json.Unmarshal(lines.Bytes(), &message))
			switch {
			case message.Claim != nil:
				w.recorder.updateHistory(func(h *History) { h.ClaimReports = append(h.ClaimReports, *message.Claim) })
			case message.IsUnexpected:
				w.recorder.addViolation("consumer-ended", "%s on %s: %s", consumer.Name, host.Name, message.ExitError)
			case message.IsCompacted:
				w.recorder.logEvent("%s on %s: %s", consumer.Name, host.Name, message.ExitError)
				w.recorder.addCount("consumers ended as compacted")
				w.getConsumer(kind, consumer)
			}
		}
		if _ = command.Wait(); command.ProcessState.ExitCode() > 0 {
			w.recorder.addViolation("crash", "a worker on %s ended with %v", host.Name, command.ProcessState)
		}
		cancel()
	}
}

func (w *Workload) signalWorker(ctx context.Context, process *os.Process, isOutdated func() bool) {
	for sleepContext(ctx, time.Second+rand.N(7*time.Second)) {
		signal := chooseItem(syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP, syscall.SIGSTOP)
		if isOutdated() {
			signal = syscall.SIGKILL
		} else if w.producerCtx.Err() != nil {
			continue
		}
		w.recorder.addCount("worker " + signal.String())
		if _ = process.Signal(signal); signal == syscall.SIGSTOP { // Signal fails only if the process has exited
			sleepContext(ctx, rand.N(2*workerTTL))
			_ = process.Signal(syscall.SIGCONT)
		}
	}
}

// drainApplications stops the producers, and waits until the outboxes, the consumers and the queue are empty.
func (w *Workload) drainApplications() {
	w.stopProducers()
	w.producers.Wait()
	ctx, cancel := context.WithTimeout(w.ctx, 2*w.cluster.options.RecoveryLimit)
	defer cancel()
	endpoint := w.newEndpoint(ctx, goAPI{w.cluster.admin}, Source{Name: "drain", API: "go"}, nil)
	var group sync.WaitGroup
	for _, outbox := range w.outboxes {
		group.Go(func() { w.drainOutbox(ctx, outbox) })
	}
	if w.cluster.options.hasFeature("groups") {
		group.Go(func() {
			w.drainConsumer(endpoint, "group")
			w.drainConsumer(endpoint, "single")
		})
	}
	if w.cluster.options.hasFeature("jobs") {
		group.Go(func() { w.drainJobs(ctx) })
	}
	group.Wait()
}

// drainConsumer appends one more event for each truck, and waits until each has had its effect.
func (w *Workload) drainConsumer(endpoint *Endpoint, kind string) {
	for sleepContext(endpoint.ctx, 100*time.Millisecond) {
		consumer, request := w.getConsumer(kind, nil), &Request{Method: "txn"}
		for truck := range truckCount {
			request.Txn.Then = append(request.Txn.Then, newInputAppend(truck))
		}
		call := w.executeRequest(endpoint, request, requestTimeout)
		// A producer's abandoned write may follow these events, so they are repeated.
		deadline := time.Now().Add(3 * workerTTL)
		for call.Outcome == outcomeSuccess && w.getConsumer(kind, nil) == consumer && time.Now().Before(deadline) &&
			sleepContext(endpoint.ctx, 200*time.Millisecond) {
			page, _ := w.cluster.admin.List(endpoint.ctx, client.Prefix(latestPrefix+consumer.Name+"/")) // empty on an error
			currentCount := 0
			for _, latest := range page.KeyValues {
				currentCount += toCount(decodeValue(latest.Value) >= request.Txn.Then[0].Value)
			}
			if currentCount == truckCount {
				w.recorder.updateHistory(func(*History) { consumer.DrainedIndex = call.Index })
				return
			}
		}
	}
	w.recorder.addViolation("consumer-stalled", "%s has not handled the last events", w.getConsumer(kind, nil).Name)
}

func (w *Workload) drainJobs(ctx context.Context) {
	var txn client.Txn
	for _, prefix := range []string{queuePrefix, claimPrefix, delayedPrefix} {
		txn.If = append(txn.If, client.Empty(client.Prefix(prefix)))
	}
	for sleepContext(ctx, 200*time.Millisecond) {
		if result, err := w.cluster.admin.Txn(ctx, txn); err == nil && result.Succeeded {
			return
		}
	}
	w.recorder.addViolation("job-stalled", "jobs are still queued, claimed or delayed with no fault active")
}
