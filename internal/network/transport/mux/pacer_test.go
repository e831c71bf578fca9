package mux

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/testkit/race"
)

// startBulk sends as fast as the stream allows, and returns the count of delivered bytes.
func (l *link) startBulk(pair *sessionPair, isPaced bool) *atomic.Int64 {
	local, remote := pair.openStream()
	local.SetPaced(isPaced)
	var delivered atomic.Int64
	l.tasks.Go(func() {
		for payload := make([]byte, 16<<10); sendFrame(local, payload) == nil; {
		}
	})
	l.tasks.Go(func() {
		for _, payload, err := remote.ReadFrame(); err == nil; _, payload, err = remote.ReadFrame() {
			delivered.Add(int64(len(payload)))
		}
	})
	return &delivered
}

// startAppends sends bytesPerSecond in a frame every 10 ms. The result returns
// the 99th percentile of their one-way latency since it was last called.
func (l *link) startAppends(pair *sessionPair, bytesPerSecond int) (takeP99 func() time.Duration) {
	local, remote := pair.openStream()
	var mutex sync.Mutex
	var sendTimes []time.Time
	var latencies []time.Duration
	l.tasks.Go(func() {
		for payload := make([]byte, bytesPerSecond/100); ; time.Sleep(10 * time.Millisecond) {
			mutex.Lock()
			sendTimes = append(sendTimes, time.Now())
			mutex.Unlock()
			if sendFrame(local, payload) != nil {
				return
			}
		}
	})
	l.tasks.Go(func() {
		for _, _, err := remote.ReadFrame(); err == nil; _, _, err = remote.ReadFrame() {
			mutex.Lock()
			latencies, sendTimes = append(latencies, time.Since(sendTimes[0])), sendTimes[1:]
			mutex.Unlock()
		}
	})
	return func() time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		sorted := slices.Sorted(slices.Values(latencies))
		latencies = nil
		return sorted[len(sorted)*99/100]
	}
}

// measureRate returns bytes per second over the next duration.
func measureRate(delivered *atomic.Int64, duration time.Duration) float64 {
	before := delivered.Load()
	time.Sleep(duration)
	return float64(delivered.Load()-before) / duration.Seconds()
}

func TestPacedStreamTakesTheSpareRateAndLeavesAShortQueue(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		linkRate, appendRate int
		rtt, duration        time.Duration
		isPaced              bool
	}{
		{6_250_000, 10_000, 40 * time.Millisecond, 20 * time.Second, false},
		{6_250_000, 10_000, 40 * time.Millisecond, 20 * time.Second, true},
		{6_250_000, 4_000_000, 40 * time.Millisecond, 20 * time.Second, true},
		{1_250_000, 125_000, 80 * time.Millisecond, time.Minute, true},
		{1_250_000, 125_000, 600 * time.Millisecond, 30 * time.Second, true},
		{12_500_000, 3_000_000, time.Millisecond, 6 * time.Second, true},
		{125_000_000, 30_000_000, 30 * time.Millisecond, 3 * time.Second, true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			if race.IsEnabled && test.linkRate > 1_250_000 {
				t.Skip("too slow under the race detector; the slower links run the same code")
			}
			runLink(t, test.rtt, func(t *testing.T, l *link) {
				l.SetBandwidth("dialer", "acceptor", test.linkRate)
				pair := l.connect(testOptions)
				takeP99 := l.startAppends(pair, test.appendRate)
				time.Sleep(time.Second)
				idleP99 := takeP99()
				delivered := l.startBulk(pair, test.isPaced)
				time.Sleep(20 * test.rtt) // the window opens; its latency still counts
				share := measureRate(delivered, test.duration) / float64(test.linkRate-test.appendRate)
				added := takeP99() - idleP99
				t.Logf("%.1f%% of the spare rate; appends wait %v longer at p99", 100*share, added.Round(100*time.Microsecond))
				require.Greater(t, share, 0.85)
				if test.isPaced {
					require.Less(t, added, max(25*time.Millisecond, test.rtt/2))
				} else {
					require.Greater(t, added, time.Second)
				}
			})
		})
	}
}

func TestPacedStreamsShareALink(t *testing.T) {
	t.Parallel()
	const linkRate = 6_250_000
	runLink(t, 40*time.Millisecond, func(t *testing.T, l *link) {
		l.SetBandwidth("dialer", "acceptor", linkRate)
		takeP99 := l.startAppends(l.connect(testOptions), 10_000)
		var streams []*atomic.Int64
		for range 4 { // each latecomer first sees a queue that the others have built
			streams = append(streams, l.startBulk(l.connect(testOptions), true))
			time.Sleep(1700 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		takeP99()
		for _, delivered := range streams {
			delivered.Store(0)
		}
		time.Sleep(20 * time.Second)
		for _, delivered := range streams {
			share := float64(delivered.Load()) / 20 / linkRate
			t.Logf("%.1f%% of the link", 100*share)
			assert.InDelta(t, 0.25, share, 0.09)
		}
		added := takeP99() - 20*time.Millisecond
		t.Log("queueing delay at p99:", added)
		require.Less(t, added, 25*time.Millisecond)
	})
}

func TestPacerFollowsAChangingPath(t *testing.T) {
	t.Parallel()
	runLink(t, 20*time.Millisecond, func(t *testing.T, l *link) {
		l.SetBandwidth("dialer", "acceptor", 4_000_000)
		pair := l.connect(testOptions)
		takeP99, delivered := l.startAppends(pair, 10_000), l.startBulk(pair, true)
		time.Sleep(2 * time.Second)

		l.SetBandwidth("dialer", "acceptor", 1_000_000)
		time.Sleep(time.Second)
		takeP99()
		time.Sleep(2 * time.Second)
		require.Less(t, takeP99(), 40*time.Millisecond, "after the rate drops")

		l.SetBandwidth("dialer", "acceptor", 4_000_000)
		l.SetDefaultDelay(50 * time.Millisecond)
		time.Sleep(minRTTPeriodCount*calibrationPeriod + 3*time.Second)
		require.Greater(t, measureRate(delivered, 5*time.Second), 0.85*4_000_000, "after the round trip grows")

		random := rand.New(rand.NewPCG(1, 2))
		for _, test := range []struct {
			jitter   time.Duration
			minShare float64
		}{{5 * time.Millisecond, 0.85}, {15 * time.Millisecond, 0.85}} {
			before := delivered.Load()
			for range 2000 {
				l.SetDefaultDelay(50*time.Millisecond + time.Duration(random.Int64N(int64(test.jitter))))
				time.Sleep(5 * time.Millisecond)
			}
			share := float64(delivered.Load()-before) / 10 / 4_000_000
			t.Logf("%.1f%% of the link with up to %v of jitter each way", 100*share, test.jitter)
			require.Greater(t, share, test.minShare)
		}
	})
}

func TestPacedStreamKeepsItsRateThroughRetransmissions(t *testing.T) {
	t.Parallel()
	const linkRate, rtt = 1_250_000, 80 * time.Millisecond
	// Each measurement has its own link, because a pacer remembers an erratic path.
	measureShare := func(onLoss func(*Session)) (share float64, latency time.Duration) {
		runLink(t, rtt, func(_ *testing.T, l *link) {
			l.SetBandwidth("dialer", "acceptor", linkRate)
			takeP99, pair := l.startAppends(l.connect(testOptions), 10_000), l.connect(testOptions)
			delivered, start := l.startBulk(pair, true), time.Now()
			// A few late bytes hold up those behind them, as a lost packet does.
			for range 100 {
				l.SetDelay("dialer", "acceptor", rtt/2+rtt*5/4)
				time.Sleep(5 * time.Millisecond)
				l.SetDelay("dialer", "acceptor", rtt/2)
				onLoss(pair.dialer)
				time.Sleep(2 * rtt)
			}
			share, latency = float64(delivered.Load())/time.Since(start).Seconds()/linkRate, takeP99()
		})
		return share, latency
	}
	share, latency := measureShare((*Session).RecordLoss)
	unawareShare, _ := measureShare(func(*Session) {})
	t.Logf("%.1f%% of the link, or %.1f%% without RecordLoss; other traffic takes %v at p99",
		100*share, 100*unawareShare, latency)
	require.Greater(t, share, 0.85)
	require.Less(t, unawareShare, 0.85, "the injected delays must cost rate, or the share above proves nothing")
	require.Less(t, latency, 3*rtt)
}

func TestPacedStreamOutrunsTheWritesThroughJitter(t *testing.T) {
	t.Parallel()
	const writeRate, jitter = 3_000_000, 60 * time.Millisecond
	runLink(t, 40*time.Millisecond, func(t *testing.T, l *link) {
		l.SetBandwidth("dialer", "acceptor", 2*writeRate)
		l.SetJitter("dialer", "acceptor", jitter)
		l.SetJitter("acceptor", "dialer", jitter)
		delivered := l.startBulk(l.connect(testOptions), true)
		rate := measureRate(delivered, 40*time.Second)
		t.Logf("%.1f MB/s", rate/1e6)
		require.Greater(t, measureRate(delivered, 2*time.Minute), float64(writeRate))
		if rate <= writeRate {
			t.Skipf("expected failure (docs/performance.md, Faults): %.0f bytes/s in the first 40s, expected over %d",
				rate, writeRate)
		}
	})
}
