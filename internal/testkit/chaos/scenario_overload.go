package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

const (
	overloadValueBytes = 8 << 10
	overloadTimeout    = 3 * time.Second
	// overloadSettleTime is how long the clients may take to notice the start of the overload, and the cluster to
	// recover from its end.
	overloadSettleTime = 2 * time.Second
	// minServedRatio is the part of the capacity that must be served under overload.
	minServedRatio = 0.8
)

var overloadRefusal = Limit{Name: "refusal under overload", P99: 250 * time.Millisecond}

func init() {
	register(Scenario{
		Name:        "overload",
		Description: "three times the writes that the leader's uplink carries; the capacity is served and the rest refused",
		Duration:    12 * time.Second,
		Run:         runOverload,
	})
}

// offeredWrites is the outcome of one period of open-loop load.
type offeredWrites struct {
	pending         sync.WaitGroup
	mutex           sync.Mutex
	served, refused []history.Interval
}

func runOverload(r *Run) {
	const voterCount = 3
	r.StartCluster(ClusterOptions{Voters: voterCount, Relays: 1})
	capacity := max(r.Size.WriteRate/10, 300) // writes per second
	bitsPerSecond := int64(capacity * overloadValueBytes * 8 * (voterCount - 1))
	for _, voter := range r.GetVoters() {
		r.AddRules(netproxy.Rule{
			From: SelectNodes(voter), To: netproxy.AnyHost, Link: netproxy.NewLink(bitsPerSecond, 200*time.Millisecond),
		})
	}
	var senders []*client.Client
	for _, site := range devcluster.Sites {
		sender, _ := r.NewClient("load-"+site, site)
		_, err := sender.Put(r.Context, "probe", nil)
		r.Must(err)
		senders = append(senders, sender)
	}
	values, light := newSources(r, 1)[0], r.newLightUser()
	offer := func(rate int, duration time.Duration) *offeredWrites {
		return r.offerWrites(senders, values, rate, duration)
	}

	var control, onset, steady, recovery, after *offeredWrites
	light.writeDuring(func() {
		r.RunPhase(Phase{Name: "control at half of the capacity"}, func() { control = offer(capacity/2, 3*time.Second) })
		r.RunPhase(Phase{Name: "three times the capacity"}, func() {
			onset = offer(3*capacity, overloadSettleTime)
			steady = offer(3*capacity, r.options.Duration)
		})
		r.RunPhase(Phase{Name: "half of the capacity again"}, func() {
			recovery = offer(capacity/2, overloadSettleTime)
			after = offer(capacity/2, 3*time.Second)
		})
	})
	for _, period := range []*offeredWrites{control, onset, steady, recovery, after} {
		period.pending.Wait()
	}

	if refusedCount := len(control.refused) + len(after.refused); refusedCount > 0 {
		r.Failf("overload", "%d writes were refused at half of the capacity", refusedCount)
	}
	servedRate := float64(len(onset.served)+len(steady.served)) / (overloadSettleTime + r.options.Duration).Seconds()
	r.SetFigure("served_under_overload", fmt.Sprintf("%.0f of %d writes/s", servedRate, capacity))
	r.SetFigure("onset_refusal_p99_ms", toMillis(getP99(onset.refused)))
	if servedRate < minServedRatio*float64(capacity) {
		r.Failf("overload", "%.0f writes/s were served, below %v of the capacity %d", servedRate, minServedRatio, capacity)
	}
	r.addSamples(overloadRefusal, steady.refused)
	r.addSamples(Limit{Name: "write in the control"}, control.served)
	r.addSamples(Limit{Name: "write after the overload", P99: getP99(control.served) + maxHeavyUseDelay}, after.served)
}

// offerWrites returns after duration, while its last writes are pending. An error other than a refusal is a violation.
func (r *Run) offerWrites(
	senders []*client.Client, values *rand.ChaCha8, rate int, duration time.Duration,
) *offeredWrites {
	offered, start := &offeredWrites{}, r.Now()
	value := make([]byte, overloadValueBytes)
	for number := range int(duration.Seconds() * float64(rate)) {
		scheduled := start + time.Duration(number)*time.Second/time.Duration(rate)
		r.Sleep(scheduled - r.Now())
		_, _ = values.Read(value)
		ctx, cancel := context.WithTimeout(r.Context, overloadTimeout)
		offered.pending.Add(1)
		txn := client.Txn{Then: []client.Op{client.OpPut(fmt.Sprint("overload/", number%100), value)}}
		senders[number%len(senders)].TxnAsync(ctx, txn, func(_ client.TxnResult, err error) {
			defer offered.pending.Done()
			cancel()
			interval := history.Interval{Start: scheduled, End: r.Now()}
			offered.mutex.Lock()
			defer offered.mutex.Unlock()
			switch {
			case err == nil:
				offered.served = append(offered.served, interval)
			case errors.Is(err, client.ErrOverloaded) && errors.Is(err, client.ErrNotApplied):
				offered.refused = append(offered.refused, interval)
			default:
				r.Failf("overload", "a write was neither served nor refused: %v", err)
			}
		})
	}
	return offered
}
