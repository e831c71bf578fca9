package sitebench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	barrierPollInterval = 250 * time.Millisecond
	// releaseDelay lets every host learn of a release before it takes effect.
	releaseDelay = time.Second
	// stopDelay keeps the voters up until even a slow host has read the last release.
	stopDelay        = 4 * time.Second
	progressInterval = 10 * time.Second
)

// retryUntilDone repeats attempt until it succeeds or ctx ends, and logs the obstacle now and then.
func (h *hostRun) retryUntilDone(ctx context.Context, stage string, attempt func() error) error {
	progress := rate.Sometimes{Interval: progressInterval}
	for err := attempt(); err != nil; err = attempt() {
		progress.Do(func() { h.Logger.Info("waiting", "stage", stage, "reason", err) })
		if syncutil.Sleep(ctx, barrierPollInterval) != nil {
			return fmt.Errorf("%s: %w: %w", stage, err, ctx.Err())
		}
	}
	return nil
}

// waitForHosts returns once every host has reached stage, with a time on the shared
// clock that is the same for all of them. The hosts meet in keys of the cluster itself.
func (h *hostRun) waitForHosts(ctx context.Context, stage string) (releaseTime time.Duration, err error) {
	// A client that stayed open would add to the leader's measured cost.
	cluster, err := client.Open(h.clientConfigPath)
	if err != nil {
		return 0, err
	}
	defer cluster.Close()
	releaseKey := fmt.Sprintf("bench/run/%d/%s", h.Seed, stage)
	arrivalPrefix := releaseKey + "/"
	isSeedUsed := false
	err = h.retryUntilDone(ctx, stage, func() error {
		result, err := cluster.Txn(ctx, client.Txn{
			If: []client.Compare{client.ModIndex(releaseKey).Equal(0)}, Then: []client.Op{client.OpPut(arrivalPrefix+h.Host.Name, nil)},
		})
		isSeedUsed = !result.Succeeded
		return err
	})
	if err == nil && isSeedUsed {
		err = fmt.Errorf("this cluster has already had a run with the seed %d; choose another", h.Seed)
	}
	if err == nil && h.isFirstHost() {
		err = h.retryUntilDone(ctx, stage, func() error { return h.releaseHosts(ctx, cluster, arrivalPrefix, releaseKey) })
	}
	if err != nil {
		return 0, err
	}
	err = h.retryUntilDone(ctx, stage, func() error {
		if _, isKnown := h.prober.readSharedClock(); !isKnown {
			return fmt.Errorf("no UDP echo from %s", h.prober.reference)
		}
		release, err := cluster.Get(ctx, releaseKey)
		if errors.Is(err, client.ErrKeyNotFound) {
			return errors.New("another host is not ready")
		}
		if err == nil {
			releaseTime, err = time.ParseDuration(string(release.Value))
		}
		return err
	})
	return releaseTime, err
}

func (h *hostRun) releaseHosts(ctx context.Context, cluster *client.Client, arrivalPrefix, releaseKey string) error {
	var missingNames []string
	for _, host := range h.Inventory.Hosts {
		missingNames = append(missingNames, host.Name)
	}
	for arrival, err := range cluster.Scan(ctx, client.Prefix(arrivalPrefix)) {
		if err != nil {
			return err
		}
		missingNames = slices.DeleteFunc(missingNames, func(name string) bool { return arrivalPrefix+name == arrival.Key })
	}
	if len(missingNames) > 0 {
		return fmt.Errorf("%d hosts are not ready, among them %s", len(missingNames), missingNames[0])
	}
	if h.Plan.Leader != "" {
		if err := cluster.MoveLeader(ctx, h.Plan.Leader); err != nil {
			return err
		}
	}
	releaseTime := (h.prober.readLocalClock() + releaseDelay).Truncate(probeInterval)
	_, err := cluster.Put(ctx, releaseKey, []byte(releaseTime.String()))
	return err
}
