package node

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/consensus"
)

// A voter lags if it has not applied what was committed lagThreshold ago. The measure is relative to the quorum, so
// an election, an idle cluster or equally slow voters make nobody lag. A voter whose appends are late cannot know
// the commit index, so the leader checks the synced positions too, and sends a notice. See journal/lagging-voters.md.

const (
	lagSampleInterval = 25 * time.Millisecond
	lagThreshold      = 125 * time.Millisecond
	// maxLagSamples covers lagThreshold and the longest round trip between voters.
	maxLagSamples     = 64
	lagNoticeInterval = 250 * time.Millisecond
	// lagMemory is how long a voter counts as lagging after the last evidence.
	lagMemory = time.Second
	// readinessGrace is how long a voter may lag or know no leader and stay ready. It outlasts an election or a pause.
	readinessGrace = time.Second
)

// commitHistory holds one commit index for each lagSampleInterval, the newest last.
// It counts samples and not time, so a pause of this process is not taken for the lag of another.
type commitHistory []uint64

func (h *commitHistory) add(commitIndex uint64) {
	if len(*h) == maxLagSamples {
		*h = append((*h)[:0], (*h)[1:]...)
	}
	*h = append(*h, commitIndex)
}

// getCommitIndex returns the commit index of at least age ago, or 0 if the history is shorter.
func (h commitHistory) getCommitIndex(age time.Duration) uint64 {
	index := len(h) - 1 - int((age+lagSampleInterval-1)/lagSampleInterval)
	if index < 0 {
		return 0
	}
	return h[index]
}

// lagState is the evidence that this voter is behind. The zero value has none.
type lagState struct {
	mutex sync.Mutex
	// firstTime and lastTime span evidence with no gap of lagMemory.
	firstTime, lastTime time.Time
	leaderTime          time.Time // when the voter last knew a leader
}

func (s *lagState) recordLag() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if now.Sub(s.lastTime) >= lagMemory {
		s.firstTime = now
	}
	s.lastTime = now
}

func (s *lagState) recordLeader() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaderTime = time.Now()
}

// getLag reports whether the voter lags, and for how long the evidence has lasted.
func (s *lagState) getLag() (duration time.Duration, isLagging bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getLagLocked(time.Now())
}

// getLagAtLastLeader is the duration of getLag at leaderTime. A voter with no leader gets no notices,
// so their absence does not show that it has caught up.
func (s *lagState) getLagAtLastLeader() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	duration, _ := s.getLagLocked(s.leaderTime)
	return duration
}

func (s *lagState) getLagLocked(now time.Time) (duration time.Duration, isLagging bool) {
	if now.Sub(s.lastTime) >= lagMemory {
		return 0, false
	}
	return s.lastTime.Sub(s.firstTime), true
}

func (s *lagState) hadLeaderRecently() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.leaderTime) < readinessGrace
}

// isLagging reports whether the clients of this voter should use another. The leader has every write, and is the
// last resort of its clients, so it never counts as lagging.
func (i *instance) isLagging() bool {
	if i.consensus == nil {
		return false
	}
	status := i.consensus.GetStatus()
	_, isLagging := i.lag.getLag()
	isCutOff := status.Leader.IsZero() && !i.lag.hadLeaderRecently()
	return !status.IsLeader && (isLagging || isCutOff)
}

// lagMonitor is the state of the goroutine that samples the commit index.
type lagMonitor struct {
	*instance
	term        uint64
	history     commitHistory
	noticeTimes map[identity.Key]time.Time
	senders     sync.WaitGroup
}

func (i *instance) startLagMonitor() {
	if i.consensus == nil {
		return
	}
	handlers := i.transport.NewHandlerGroup()
	handlers.Handle(transport.StreamLagNotice, func(_ context.Context, stream *transport.Stream) {
		if stream.Peer() == i.consensus.GetStatus().Leader {
			i.lag.recordLag()
		}
	})
	handlers.Go((&lagMonitor{instance: i, noticeTimes: map[identity.Key]time.Time{}}).run)
	i.onStop(handlers.Close)
}

func (m *lagMonitor) run(ctx context.Context) {
	defer m.senders.Wait()
	ticker := time.NewTicker(lagSampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			m.takeSample(ctx)
		}
	}
}

func (m *lagMonitor) takeSample(ctx context.Context) {
	status := m.consensus.GetStatus()
	if !status.Leader.IsZero() {
		m.lag.recordLeader()
	}
	if status.Term != m.term {
		m.term, m.history = status.Term, nil // a new leader knows no positions yet
	}
	m.history.add(status.CommitIndex)
	if !status.IsLeader && m.store.Position().RaftIndex < m.history.getCommitIndex(lagThreshold) {
		m.lag.recordLag()
	}
	for _, peer := range status.Peers {
		if time.Since(m.noticeTimes[peer.Key]) >= lagNoticeInterval && m.isBehind(peer) {
			m.noticeTimes[peer.Key] = time.Now()
			m.senders.Go(func() { m.sendNotice(ctx, peer.Key) })
		}
	}
}

// isBehind allows for the round trip to peer: distance is no lag.
func (m *lagMonitor) isBehind(peer consensus.PeerProgress) bool {
	if peer.MatchIndex >= m.history.getCommitIndex(lagThreshold) {
		return false
	}
	link, isConnected := m.transport.GetPeer(peer.Key)
	return isConnected && peer.MatchIndex < m.history.getCommitIndex(lagThreshold+link.BaseRTT)
}

// sendNotice ignores errors. The next notice covers a lost one.
func (m *lagMonitor) sendNotice(ctx context.Context, voter identity.Key) {
	ctx, cancel := context.WithTimeout(ctx, lagNoticeInterval)
	defer cancel()
	if stream, err := m.transport.OpenStream(ctx, voter, transport.StreamLagNotice); err == nil {
		stream.Close()
	}
}
