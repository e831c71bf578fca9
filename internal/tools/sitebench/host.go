package sitebench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/inventory"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

// Options configures RunHost. All hosts need the same Inventory, Plan and Seed.
type Options struct {
	Inventory *inventory.Inventory
	Plan      *Plan
	Seed      uint64
	Host      *inventory.Host
	// ClusterDirectory has what inventory.WriteCluster wrote for this host and for the first client.
	ClusterDirectory string
	OutputDirectory  string
	// Executable is run as `EXECUTABLE node --config FILE`.
	Executable string
	// CompareReplicas runs on the first host after the last phase, and fails unless all nodes have the same state.
	CompareReplicas func(ctx context.Context, clientConfigPath string) error
	Logger          *slog.Logger
}

type hostRun struct {
	Options
	placements       []inventory.Placement // of all hosts
	clientConfigPath string
	prober           *prober
	network          *netproxy.Network
	nodes            []*localNode
	trucks           *truckFleet
	clients          []*client.Client
	generators       []*bench.Generator
	crashes          []error
	throughput       Throughput
}

// RunHost runs one host's part of the plan, and stops its nodes before it returns.
func RunHost(ctx context.Context, options Options) (err error) {
	h := &hostRun{Options: options, placements: options.Inventory.ListPlacements()}
	firstClient := slices.IndexFunc(h.placements, func(p inventory.Placement) bool { return p.Member.Role == membership.RoleClient })
	h.clientConfigPath = h.placements[firstClient].GetConfigPath(h.ClusterDirectory)
	if _, err := client.LoadConfig(h.clientConfigPath); err != nil {
		return fmt.Errorf("every host needs the first client's directory: %w", err)
	}
	if err := os.MkdirAll(h.OutputDirectory, 0o755); err != nil {
		return err
	}
	if h.trucks, err = newTruckFleet(h); err != nil {
		return err
	}
	if h.prober, err = newProber(h.Inventory, h.Host); err != nil {
		return err
	}
	var probing sync.WaitGroup
	defer probing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probing.Go(h.prober.receiveProbes)
	probing.Go(func() { h.prober.sendProbes(ctx) })
	if h.Host.Voters > 0 {
		probing.Go(func() {
			if err := h.prober.writeEcho.syncAppends(ctx, h.ClusterDirectory); err != nil {
				h.Logger.Warn("this host takes no part in the write echo", "error", err)
			}
		})
	}

	h.network = netproxy.New()
	defer h.network.Close()
	defer func() {
		for _, cluster := range h.clients {
			_ = cluster.Close()
		}
		err = errors.Join(err, h.network.Err(), errors.Join(h.crashes...), h.trucks.stop(), stopNodes(h.nodes))
	}()
	if err := h.openNodes(); err != nil {
		return err
	}
	return h.runPlan(ctx)
}

func (h *hostRun) isFirstHost() bool { return h.Host.Name == h.Inventory.Hosts[0].Name }

func (h *hostRun) runPlan(ctx context.Context) error {
	if _, err := h.prepareStage(ctx, "start", h.Plan.Phases[0].StopsFleet); err != nil {
		return err
	}
	if err := h.measureThroughput(ctx); err != nil {
		return err
	}
	if err := h.startGenerators(ctx); err != nil {
		return err
	}
	if h.isFirstHost() && len(h.trucks.all) > 0 {
		if err := h.trucks.addMembers(ctx); err != nil {
			return err
		}
	}
	if _, err := h.waitForHosts(ctx, "preload"); err != nil {
		return err
	}
	for index, phase := range h.Plan.Phases {
		if err := h.trucks.prepare(ctx, phase.StopsFleet); err != nil {
			return err
		}
		loadStart, err := h.prepareStage(ctx, "phase-"+phase.Name, phase.StopsFleet)
		if err != nil {
			return err
		}
		record := h.runPhase(ctx, index, loadStart)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := record.save(h.OutputDirectory); err != nil {
			return err
		}
	}
	if _, err := h.prepareStage(ctx, "verify", false); err != nil {
		return err
	}
	verifyErr := h.verifyState(ctx)
	stopTime, err := h.waitForHosts(ctx, "stop")
	now, _ := h.prober.readSharedClock()
	_ = syncutil.Sleep(ctx, stopTime+stopDelay-now)
	return errors.Join(verifyErr, err)
}

// prepareStage brings this host's nodes up to date, and then waits for the other hosts.
func (h *hostRun) prepareStage(ctx context.Context, stage string, stopsFleet bool) (releaseTime time.Duration, err error) {
	if err := h.settleNodes(ctx, stopsFleet); err != nil {
		return 0, err
	}
	return h.waitForHosts(ctx, stage)
}

func (h *hostRun) startGenerators(ctx context.Context) error {
	for index, placement := range h.placements {
		if placement.Host.Name != h.Host.Name || placement.Member.Role != membership.RoleClient {
			continue
		}
		cluster, err := client.Open(placement.GetConfigPath(h.ClusterDirectory))
		if err != nil {
			return err
		}
		h.clients = append(h.clients, cluster)
		options := h.Plan.getGeneratorOptions(countGenerators(h.Inventory))
		options.Seed = h.Seed + uint64(index)<<32
		generator, err := bench.NewGenerator(ctx, cluster, options)
		if err != nil {
			return fmt.Errorf("%s: %w", placement.Member.Name, err)
		}
		h.generators = append(h.generators, generator)
	}
	if !h.Plan.Preloads {
		return nil
	}
	var preloads errgroup.Group
	for _, generator := range h.generators {
		preloads.Go(func() error { return generator.Preload(ctx) })
	}
	if err := preloads.Wait(); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return nil
}

// verifyState compares every key of this host's generators with the acknowledged writes.
func (h *hostRun) verifyState(ctx context.Context) error {
	config, err := client.LoadConfig(h.clientConfigPath)
	if err != nil {
		return err
	}
	for _, placement := range h.placements { // the scan is large, so it stays within the site
		if placement.Member.Role == membership.RoleVoter && placement.Member.Site == h.Host.Site {
			config.Node = placement.Member.Name
		}
	}
	reader, err := client.New(config)
	if err != nil {
		return err
	}
	defer reader.Close()
	var checks errgroup.Group
	if h.isFirstHost() {
		checks.Go(func() error { return h.CompareReplicas(ctx, h.clientConfigPath) })
	}
	for _, generator := range h.generators {
		checks.Go(func() error {
			var result bench.Result
			keyCount, err := generator.Verify(ctx, "the cluster", reader, membership.AllPrefixes)
			generator.UpdateViolations(&result)
			h.Logger.Info("compared the keys with the acknowledged writes", "keys", keyCount, "violations", result.ViolationCount, "error", err)
			return errors.Join(err, result.CheckAnswers())
		})
	}
	return checks.Wait()
}
