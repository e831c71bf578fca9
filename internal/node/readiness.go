package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/feed"
)

const (
	hungDiskThreshold = 2 * time.Second
	// notReadyWarningDelay keeps a normal start or election out of the log.
	notReadyWarningDelay = 3 * time.Second
)

// serveReadiness answers /readyz. A read-only node that is cut off still serves local
// reads, so it stays ready unless the parameter max_staleness says otherwise.
func (p *process) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	maxStaleness := feed.UnknownStaleness
	if query := request.URL.Query(); query.Has("max_staleness") {
		var err error
		if maxStaleness, err = time.ParseDuration(query.Get("max_staleness")); err != nil || maxStaleness <= 0 {
			http.Error(writer, fmt.Sprintf("max_staleness is %q, expected a positive duration such as 10s", query.Get("max_staleness")), http.StatusBadRequest)
			return
		}
	}
	if err := p.checkReady(maxStaleness); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

func (p *process) checkReady(maxStaleness time.Duration) error {
	running := p.instance.Load()
	if running == nil {
		return *p.problem.Load()
	}
	if err := running.checkReady(); err != nil || !running.hasStaleness() {
		return err
	}
	if maxStaleness == feed.UnknownStaleness ||
		running.subscriber.RefreshStaleness(context.Background(), maxStaleness, time.Second) <= maxStaleness {
		return nil
	}
	err := fmt.Errorf("the node cannot confirm that it has the writes of %v ago", maxStaleness)
	if status := running.getReplicaStatus(); status.FormatNote() != "" {
		return fmt.Errorf("%w: %s", err, status.FormatNote())
	}
	return err
}

// hasStaleness reports whether the node serves keys that it receives through the feed.
func (i *instance) hasStaleness() bool {
	return i.subscriber != nil && i.config.Role != membership.RoleRelay
}

// checkReady reports why the node cannot serve local reads, has a hung disk or, on a voter, lags or has no leader.
func (i *instance) checkReady() error {
	if problem := i.detachment.Load(); problem != nil {
		return *problem
	}
	if duration := i.disk.GetBusyDuration(); duration > hungDiskThreshold {
		return fmt.Errorf("the disk has not completed a write or sync for %s", duration.Round(time.Second))
	}
	if problem := i.formerLogProblem.Load(); problem != nil {
		return *problem
	}
	if i.store.IsInstalling() {
		return errors.New("the node is installing a snapshot")
	}
	err := i.replica.CheckReadable()
	if i.consensus == nil {
		return err
	}
	switch status, membershipErr := i.consensus.GetStatus(), i.checkMembership(); {
	case membershipErr != nil && (err != nil || status.Leader.IsZero()):
		err = membershipErr
	case status.Problem != "":
		err = errors.New(status.Problem)
	case err == nil && status.Leader.IsZero() && i.lag.hadLeaderRecently() && !i.isInMinority():
		return checkLagDuration(i.lag.getLagAtLastLeader()) // its callers wait for the election
	case err == nil && status.Leader.IsZero():
		err = fmt.Errorf("voter is in the state %q and knows no leader", status.State)
	case err == nil:
		return i.checkLag(status.IsLeader)
	}
	if names := i.listUnreachableVoters(); len(names) > 0 {
		return fmt.Errorf("%w; it cannot reach %s", err, strings.Join(names, ", "))
	}
	return err
}

func (i *instance) checkLag(isLeader bool) error {
	if isLeader {
		return nil
	}
	duration, _ := i.lag.getLag()
	return checkLagDuration(duration)
}

func checkLagDuration(duration time.Duration) error {
	if duration < readinessGrace {
		return nil
	}
	return fmt.Errorf("the voter has been more than %v behind the quorum for %v",
		lagThreshold, duration.Round(time.Second))
}

// listUnreachableVoters returns the names of the other voters that have no responsive connection to this one.
func (i *instance) listUnreachableVoters() (names []string) {
	for _, voter := range i.transport.Members().FilterByRole(membership.RoleVoter) {
		if peer, _ := i.transport.GetPeer(voter.Key); !peer.IsResponsive && voter.Key != i.transport.Self() {
			names = append(names, voter.Name)
		}
	}
	return names
}

// readinessLog writes one warning for each period of over notReadyWarningDelay in
// which the node is not ready, and one line at its end.
type readinessLog struct {
	*instance
	startTime time.Time // of the current period, or zero
	hasWarned bool
}

func (r *readinessLog) update(now time.Time) {
	switch err := r.checkReady(); {
	case err == nil:
		if r.hasWarned {
			r.logger.Info("readiness restored", "duration", now.Sub(r.startTime).Round(time.Millisecond))
		}
		r.startTime, r.hasWarned = time.Time{}, false
	case r.startTime.IsZero():
		r.startTime = now
	case !r.hasWarned && now.Sub(r.startTime) >= notReadyWarningDelay:
		r.hasWarned = true
		logger := r.logger
		for _, peer := range r.transport.GetPeers() { // one dial error, such as "not a member"
			if peer.LastError != "" && !peer.IsResponsive {
				logger = logger.With("peer", peer.Key.ShortString(), "peer_error", peer.LastError)
				break
			}
		}
		logger.Warn("not ready", "reason", err)
	}
}
