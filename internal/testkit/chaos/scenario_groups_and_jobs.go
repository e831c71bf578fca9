package chaos

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "groups-and-jobs",
		Description: "a consumer group feeds a job queue while members are cut off, crash and join, and the leader is killed",
		Run:         func(r *Run) { runGroupsAndJobs(r, r.Size.WriteRate/5, client.WithBatchedCommits()) },
	})
	register(Scenario{
		Name:        "unbatched-groups",
		Description: "groups-and-jobs with a commit for each event, at a rate that its busiest partition can take",
		Run:         func(r *Run) { runGroupsAndJobs(r, unbatchedEventsPerSecond) },
	})
}

const (
	applicationTTL = 2 * time.Second
	// Of the deliveries, one in jobInterval creates a job, and one in poisonInterval a job that always fails.
	jobInterval    = 20
	poisonInterval = 20 * jobInterval
	maxJobAttempts = 3
	workerCount    = 16
	// One truck has half of the deliveries, and each of its unbatched commits takes a round trip.
	unbatchedEventsPerSecond = 100
)

// billingApplication puts "billed/N" for each delivery N. Some also get a job, which ends as "sent/N" or "dead/N".
// So the version of each of those keys counts how often its effect has applied.
type billingApplication struct {
	*Run
	consumerOptions          []client.WatchOption
	handledCount, claimCount atomic.Int64
}

func runGroupsAndJobs(r *Run, eventsPerSecond int, consumerOptions ...client.WatchOption) {
	r.StartCluster(ClusterOptions{})
	r.StartLoad(r.Size.WriteRate / 5)
	app := &billingApplication{Run: r, consumerOptions: append(consumerOptions, client.Match("deliveries/*/done"))}
	var clients []*client.Client
	var hosts []*netproxy.Host
	for _, site := range devcluster.Sites {
		opened, host := app.startProcess("billing-"+site, site)
		clients, hosts = append(clients, opened), append(hosts, host)
	}
	stopDeliveries := app.startDeliveries(eventsPerSecond)
	r.Sleep(applicationTTL)
	r.RunPhase(Phase{Name: "cut off a member and its workers beyond their TTL"}, func() {
		heal := r.Isolate(netproxy.Hosts(hosts[1]))
		r.Sleep(r.DrawDuration(applicationTTL*3/2, 2*applicationTTL))
		heal()
		r.Sleep(applicationTTL / 2)
	})
	leader := r.WaitForLeader()
	name := "kill the leader " + leader.Name + " and a member, and add another"
	r.RunPhase(Phase{Name: name, CausesElection: true, AllowsErrors: true}, func() {
		r.Must(clients[0].Close()) // like a crash, it releases no lease
		app.startProcess("billing-new", devcluster.Sites[2])
		r.Sleep(r.DrawDuration(0, 500*time.Millisecond))
		r.KillNodes(leader)
		r.WaitForWrites()
		r.Sleep(applicationTTL)
		r.StartNodes(leader)
	})
	stopDeliveries()
	app.verifyEffects()
}

// startProcess starts a member of the group and its workers on a new client.
func (a *billingApplication) startProcess(name, site string) (*client.Client, *netproxy.Host) {
	opened, host := a.NewClient(name, site)
	startTask := func(run func(context.Context, *client.Client) error) {
		a.Go(func(ctx context.Context) {
			for ctx.Err() == nil {
				switch err := run(ctx, opened); {
				case ctx.Err() != nil || errors.Is(err, client.ErrClosed):
					return
				case err != nil && !isExpectedInOutage(err):
					a.Must(fmt.Errorf("%s: %w", name, err))
				}
			}
		})
	}
	startTask(a.consumeDeliveries)
	for range workerCount {
		startTask(a.runJob)
	}
	return opened, host
}

func isExpectedInOutage(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome) ||
		errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrCompareFailed)
}

func (a *billingApplication) consumeDeliveries(ctx context.Context, member *client.Client) error {
	group := client.Group{Name: "billing", KeySegmentCount: 2, TTL: applicationTTL}
	return member.ConsumeGroup(ctx, group, client.Prefix("deliveries/"), func(event client.Event) ([]client.Op, error) {
		a.handledCount.Add(1)
		number, err := strconv.Atoi(string(event.Value))
		effects := []client.Op{client.OpPut(fmt.Sprint("billed/", number), nil)}
		if number%jobInterval == 0 {
			effects = append(effects, client.OpPut(fmt.Sprint("jobs/", number), event.Value))
		}
		return effects, err
	}, a.consumerOptions...)
}

func (a *billingApplication) runJob(ctx context.Context, worker *client.Client) error {
	claim, err := worker.Claim(ctx, "jobs/", "running/", applicationTTL,
		client.Wait(), client.MaxAttempts(maxJobAttempts, "dead/"))
	if err != nil {
		return err
	}
	a.claimCount.Add(1)
	if claim.Attempt > maxJobAttempts {
		a.Failf("job queue", "%s has attempt %d, above the limit of %d", claim.JobKey, claim.Attempt, maxJobAttempts)
	}
	number, err := strconv.Atoi(string(claim.Value))
	a.Must(err)
	if number%poisonInterval == 0 {
		err = claim.Retry(ctx, time.Duration(claim.Attempt%2)*time.Second)
	} else {
		err = claim.Complete(ctx, client.OpPut(fmt.Sprint("sent/", number), nil))
	}
	if err != nil {
		_ = claim.GetLease().Revoke(ctx) // the client repeats it
	}
	return err
}

// startDeliveries appends numbered events, unevenly over 100 trucks.
func (a *billingApplication) startDeliveries(eventsPerSecond int) (stop func()) {
	producer, _ := a.NewClient("trucks", devcluster.Sites[1])
	var isStopped atomic.Bool
	var pending sync.WaitGroup
	pending.Add(1)
	a.Go(func(ctx context.Context) {
		defer pending.Done()
		start := time.Now()
		for number := 0; !isStopped.Load() && ctx.Err() == nil; number++ {
			time.Sleep(time.Until(start.Add(time.Duration(number) * time.Second / time.Duration(eventsPerSecond))))
			delivery := client.OpAppend(fmt.Sprintf("deliveries/%d/done", 100/(1+number%100)), fmt.Append(nil, number))
			pending.Add(1)
			// verifyEffects reads the log, so it needs no outcome.
			producer.TxnAsync(ctx, client.Txn{Then: []client.Op{delivery}}, func(client.TxnResult, error) { pending.Done() })
		}
	})
	return func() {
		isStopped.Store(true)
		pending.Wait()
		a.Must(producer.FenceAbandonedWrites(a.Context))
	}
}

func (a *billingApplication) verifyEffects() {
	var numbers []int
	end := client.ThroughIndex(a.WaitForWrites())
	for event, err := range a.Admin.FollowLog(a.Context, client.Prefix("deliveries/"), 0, end) {
		a.Must(err)
		number, err := strconv.Atoi(string(event.Value))
		a.Must(err)
		numbers = append(numbers, number)
	}
	a.WaitUntil("every delivery is billed, and no job is left", func(ctx context.Context) error {
		billedCount, _, err := a.Admin.Count(ctx, client.Prefix("billed/"))
		if err != nil || billedCount < uint64(len(numbers)) {
			return errors.Join(err, fmt.Errorf("%d of %d deliveries are billed", billedCount, len(numbers)))
		}
		isEmpty := []client.Compare{client.Empty(client.Prefix("jobs/")), client.Empty(client.Prefix("running/"))}
		if result, err := a.Admin.Txn(ctx, client.Txn{If: isEmpty}); err != nil || !result.Succeeded {
			return errors.Join(err, errors.New("a job is queued or claimed"))
		}
		return nil
	})
	versions := a.listVersions("billed/", "sent/", "dead/")
	takeVersion := func(prefix string, number int) uint64 {
		defer delete(versions, fmt.Sprint(prefix, number))
		return versions[fmt.Sprint(prefix, number)]
	}
	var deadCount uint64
	for _, number := range numbers {
		billed, sent, dead := takeVersion("billed/", number), takeVersion("sent/", number), takeVersion("dead/", number)
		hasJob, isPoison := number%jobInterval == 0, number%poisonInterval == 0
		if billed != 1 || hasJob && sent+dead != 1 || !hasJob && sent+dead != 0 || isPoison && sent != 0 {
			a.Failf("exactly once", "delivery %d is billed %d times, sent %d times and dead %d times",
				number, billed, sent, dead)
		}
		deadCount += dead
	}
	if len(versions) > 0 || deadCount == 0 {
		a.Failf("exactly once", "%d keys belong to no delivery, and %d jobs are dead", len(versions), deadCount)
	}
	a.SetFigure("deliveries", len(numbers))
	a.SetFigure("handler_calls", a.handledCount.Load())
	a.SetFigure("claims", a.claimCount.Load())
	a.SetFigure("dead_letters", deadCount)
}

func (a *billingApplication) listVersions(prefixes ...string) map[string]uint64 {
	versions := map[string]uint64{}
	for _, prefix := range prefixes {
		for stored, err := range a.Admin.Scan(a.Context, client.Prefix(prefix), client.KeysOnly()) {
			a.Must(err)
			versions[stored.Key] = stored.Version
		}
	}
	return versions
}
