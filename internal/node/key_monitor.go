package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/enrolclient"
)

// Transport.Removed needs a refusal that is credible by itself. A node gets none while it is offline, before it has
// seen its rotated key in a member list, or from a relay alone. The key monitor covers those cases.
const (
	keyCheckInterval = 3 * time.Second
	// rotationTimeout bounds one try to finish a rotation, so that it cannot block the query for the removal proof.
	rotationTimeout = 15 * time.Second
	// maxRefusalQueryDelay bounds the backoff of the queries about a refusal, which may come from an outdated peer.
	maxRefusalQueryDelay = 10 * time.Minute
)

// startKeyMonitor closes rotated once the key file has a newer key, and Transport.Removed after a proof of the removal.
// stop may be called more than once.
func (i *instance) startKeyMonitor(ctx context.Context) (rotated <-chan struct{}, stop func()) {
	if enrolment.CheckRotatable(i.config.Role) != nil {
		return nil, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	rotator, result := i.newKeyRotator(), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		if i.waitForRotation(ctx, rotator) {
			close(result)
		}
	})
	return result, func() {
		cancel()
		running.Wait()
	}
}

// waitForRotation returns false once ctx has ended, or the removal is proven.
func (i *instance) waitForRotation(ctx context.Context, rotator *KeyRotator) bool {
	queryDelay, nextQueryTime := keyCheckInterval, time.Now()
	for !i.isRemovalProven.Load() && syncutil.Sleep(ctx, keyCheckInterval) == nil {
		if rotator.isRotated(i.privateKey.Public()) {
			return true
		}
		if !i.transport.HasLastingRefusal() {
			queryDelay, nextQueryTime = keyCheckInterval, time.Now()
		} else if !time.Now().Before(nextQueryTime) {
			isRotated, err := i.explainRefusal(ctx, rotator)
			if isRotated {
				return true
			}
			if !errors.Is(err, enrolclient.ErrNoVerdict) {
				i.repeatRotation(ctx)
			}
			queryDelay = min(2*queryDelay, maxRefusalQueryDelay)
			nextQueryTime = time.Now().Add(queryDelay)
		}
	}
	return false
}

// explainRefusal asks the voters why the key is refused. It sets isRemovalProven, or reports that the key file has a
// newer key. err wraps enrolclient.ErrNoVerdict if an unfinished rotation may have replaced the key.
func (i *instance) explainRefusal(ctx context.Context, rotator *KeyRotator) (isRotated bool, err error) {
	current := i.privateKey.Public()
	if rotator.isRotated(current) {
		return true, nil
	}
	// A key that is no rotated one, and was never listed, may be about to be added.
	wasListed := i.transport.IsRefusedAsRemoved() || i.transport.CheckRemoval() != nil ||
		len(i.privateKey.GetFormerKeys()) > 0
	if rotator.config.Role == membership.RoleLeaf && wasListed && i.transport.ProveLeafRemoval(ctx) {
		i.isRemovalProven.Store(true)
		i.transport.MarkRemoved("a majority of the voters has logged the removal of this leaf")
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, rotationTimeout)
	defer cancel()
	err = rotator.resumeRotation(ctx, current)
	if err != nil && !errors.Is(err, enrolclient.ErrNoVerdict) {
		i.logger.Warn("cannot finish the rotation of the key", "error", err)
	}
	return rotator.isRotated(current), err
}

// repeatRotation follows a refusal that explainRefusal has not explained, and reports whether a voter confirms that the
// rotated key is a member now. If the voter denies that, it closes Transport.Removed.
func (i *instance) repeatRotation(ctx context.Context) (isMember bool) {
	formerKeys := i.privateKey.GetFormerKeys()
	if len(formerKeys) == 0 || i.isRemovalProven.Load() || enrolment.CheckRotatable(i.role) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, rotationTimeout)
	defer cancel()
	cluster := enrolclient.Client{Network: i.getNetwork(), Seeds: i.transport.ListKnownSeeds()}
	err := cluster.RepeatRotation(ctx, i.privateKey)
	// A node that has no list with any of its keys may be about to be added.
	members := i.transport.Members()
	wasListed := members.FindByKey(members.SelectListedKey(i.privateKey.Public(), formerKeys)) != nil
	if errors.Is(err, enrolclient.ErrUnlisted) && wasListed {
		i.transport.MarkRemoved("a voter confirms that the rotated key of this node is not a member")
	}
	return err == nil
}
