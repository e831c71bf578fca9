package comparison

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// DefaultPassDuration is the time between the starts of two passes.
	DefaultPassDuration = time.Hour
	// defaultRangeBytes takes about 0.6 CPU seconds to hash.
	defaultRangeBytes = 32 << 20

	// prepareTimeout and hashTimeout bound how long one replica delays a check.
	prepareTimeout = 3 * time.Second
	hashTimeout    = 10 * time.Second
	verdictTimeout = 2 * time.Second
	// checkTimeout is how long a replica waits for a leader that has stopped during a check.
	checkTimeout = 2 * (prepareTimeout + hashTimeout + verdictTimeout)
)

// Config configures a Comparer.
type Config struct {
	Transport *transport.Transport
	Store     *store.Store
	IsLeader  func() bool
	// IsServing reports whether Store is known to hold a part of the cluster's history.
	IsServing func() bool
	// PassDuration replaces DefaultPassDuration, and shortens the ranges in proportion.
	PassDuration time.Duration
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Comparer answers the checks on a full replica, and runs them while that is the leader.
type Comparer struct {
	handlers   *transport.HandlerGroup
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start starts a Comparer.
func Start(config Config) *Comparer {
	config.PassDuration = cmp.Or(config.PassDuration, DefaultPassDuration)
	ctx, cancel := context.WithCancel(context.Background())
	c := &Comparer{handlers: config.Transport.NewHandlerGroup(), cancel: cancel}
	progress := newProgress(time.Now())
	metrics := promauto.With(config.Registerer)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "peerlog_comparison_age_seconds",
		Help: "Time within which every key range has matched the voters' majority, or else since the storage opened.",
	}, func() float64 { return time.Since(progress.getOldestMatchTime()).Seconds() })
	disputeCount := metrics.NewCounter(prometheus.CounterOpts{
		Name: "peerlog_comparison_disputes_total", Help: "Checks in which replicas differed, and no majority decided.",
	})
	replica := &participant{config: config, progress: progress, disputeCount: disputeCount}
	c.handlers.Handle(transport.StreamComparison, replica.handleStream)
	leader := &coordinator{config: config, progress: progress}
	c.goroutines.Go(func() {
		runFirstPass(ctx, config, replica)
		leader.run(ctx)
	})
	return c
}

// Close returns once the Comparer no longer uses the store.
func (c *Comparer) Close() {
	c.cancel()
	c.handlers.Close()
	c.goroutines.Wait()
}
