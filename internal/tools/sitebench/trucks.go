package sitebench

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/tools/inventory"
	"github.com/delvane/peerlog/internal/tools/truckload"
)

const (
	membersPerChange = 5000
	// maxStartingTrucks bounds the trucks of all hosts that are not current yet. A new one first asks the voters.
	maxStartingTrucks = 1000
)

// localTruck is a truck of this host.
type localTruck struct {
	inventory.Truck
	truck *truckload.Truck
	// number is unique among the trucks.
	number uint64
}

// truckFleet holds the trucks of one host.
type truckFleet struct {
	host    *hostRun
	cluster client.Config
	// clientKey is that of the first client, which every host has. The keys of the trucks derive from it.
	clientKey identity.PrivateKey
	all       []inventory.Truck // of all hosts
	running   []*localTruck

	changeMutex sync.Mutex // guards hasSpare
	hasSpare    bool
}

func newTruckFleet(host *hostRun) (*truckFleet, error) {
	cluster, err := client.LoadConfig(host.clientConfigPath)
	if err != nil {
		return nil, err
	}
	clientKey, err := identity.LoadPrivateKey(cluster.KeyFile)
	return &truckFleet{host: host, cluster: cluster, clientKey: clientKey, all: host.Inventory.ListTrucks()}, err
}

func (f *truckFleet) deriveKey(name string) identity.PrivateKey {
	seed := sha256.Sum256(f.clientKey.Sign([]byte("peerlog bench truck " + name)))
	return identity.NewPrivateKey(ed25519.NewKeyFromSeed(seed[:]))
}

// addMembers adds the trucks of all hosts that an earlier run has not added.
func (f *truckFleet) addMembers(ctx context.Context) error {
	cluster, err := client.New(f.cluster)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return f.host.retryUntilDone(ctx, "add trucks", func() error {
		list, err := cluster.ListMembers(ctx)
		if err != nil {
			return err
		}
		isListed := map[string]bool{}
		for _, member := range list.Members {
			isListed[member.Name] = true
		}
		var missing []client.Member
		for _, truck := range f.all {
			if member := truck.Member; !isListed[member.Name] {
				member.Key = f.deriveKey(member.Name).Public()
				missing = append(missing, member)
			}
		}
		for members := range slices.Chunk(missing, membersPerChange) {
			if _, err := cluster.ChangeMembers(ctx, client.MemberChange{Add: members}); err != nil {
				return err
			}
		}
		return nil
	})
}

// prepare stops the trucks of this host, or returns once they have started and are current. One that is not after
// the plan's settle timeout is left to show up in the figures.
func (f *truckFleet) prepare(ctx context.Context, stopsFleet bool) error {
	h, startTime := f.host, time.Now()
	if stopsFleet {
		return f.stop()
	}
	if h.Host.Trucks == 0 || len(f.running) > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, h.Plan.SettleTimeout.Duration)
	defer cancel()
	var starts errgroup.Group
	starts.SetLimit(max(1, maxStartingTrucks*h.Host.Trucks/len(f.all)))
	for index, listed := range f.all {
		if listed.Host.Name != h.Host.Name {
			continue
		}
		truck, err := truckload.Start(truckload.Config{
			PrivateKey: f.deriveKey(listed.Member.Name), Cluster: &f.cluster,
			IsRelayOnly: listed.IsRelayOnly, RoundTrip: h.Plan.LeafLink.RoundTrip.Duration,
			IsMetered: h.Inventory.Settings["leaf"].Metered, QueuesWrites: h.Plan.QueuesTruckWrites,
		})
		if err != nil {
			return fmt.Errorf("start %s: %w", listed.Member.Name, err)
		}
		f.running = append(f.running, &localTruck{truck: truck, Truck: listed, number: uint64(index)})
		starts.Go(func() error { return truck.WaitUntilCurrent(ctx) })
	}
	if err := starts.Wait(); err != nil {
		h.Logger.Warn("continuing with a truck that is not up to date", "error", err)
		return nil
	}
	h.Logger.Info("trucks are up to date", "trucks", len(f.running),
		"duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// stop returns the first failure of a truck.
func (f *truckFleet) stop() error {
	var stops errgroup.Group
	for _, running := range f.running {
		stops.Go(running.truck.Close)
	}
	f.running = nil
	return stops.Wait()
}

// changeMember adds a leaf that never connects, or removes the one that the previous call has added.
func (f *truckFleet) changeMember(ctx context.Context) error {
	f.changeMutex.Lock()
	defer f.changeMutex.Unlock()
	cluster, err := client.New(f.cluster)
	if err != nil {
		return err
	}
	defer cluster.Close()
	name := fmt.Sprintf("%sspare-%d", inventory.TruckNamePrefix, f.host.Seed)
	change := client.MemberChange{Remove: []string{name}}
	if !f.hasSpare {
		change = client.MemberChange{Add: []client.Member{{
			Name: name, Key: identity.GeneratePrivateKey().Public(), Role: client.RoleLeaf,
			Read: client.Prefixes{keyPrefix + name + "/"},
		}}}
	}
	if _, err := cluster.ChangeMembers(ctx, change); err != nil {
		return fmt.Errorf("change the member %s: %w", name, err)
	}
	f.hasSpare = !f.hasSpare
	return nil
}
