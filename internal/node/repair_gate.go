package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const repairQueryTimeout = 2 * time.Second

// repairGate keeps a voter or follower from changing its files unless the voters can replace them. So a minority
// repairs itself, a start of every voter on the wrong volumes changes nothing, and a last survivor keeps its data.
//
// A leader alone would not do as the condition: after a power loss, the election needs this voter's report of its loss.
type repairGate struct {
	// config has the voter's key in the role of a client, so the voter takes no part in Raft meanwhile.
	config  transport.Config
	isVoter bool
}

// newRepairGate prefers the voters of the peer cache, which follows the member list, to those of the configuration.
func (p *process) newRepairGate() repairGate {
	seeds := p.config.Seeds
	if content, err := (peerCache{p.directory}).Load(); err == nil {
		if _, cached, err := transport.ReadCachedSeeds(content, p.privateKey.Public()); err == nil && len(cached) > 0 {
			seeds = addConfiguredSeeds(cached, seeds)
		}
	}
	return repairGate{isVoter: p.roleRecord.role == membership.RoleVoter, config: transport.Config{
		PrivateKey: p.privateKey,
		ClusterID:  p.config.ClusterID,
		BootID:     identity.NewBootID(),
		Role:       membership.RoleClient,
		RelayOnly:  p.config.RelayOnly,
		Seeds:      seeds,
		Network:    p.getNetwork(),
		// An adoption may wait for a dead voter, which takes as long as the whole query.
		Succession: transport.SuccessionConfig{Adopted: p.successions.Adopted},
	}}
}

// addConfiguredSeeds adds the configured addresses and relays to cached. A configured voter that the cache
// lacks may have been removed, so it is added as a follower: it is asked for a leader, but is not counted.
func addConfiguredSeeds(cached, configured []transport.Seed) []transport.Seed {
	for _, seed := range configured {
		index := slices.IndexFunc(cached, func(other transport.Seed) bool { return other.Key == seed.Key })
		if index >= 0 {
			cached[index].Addresses = slices.Concat(seed.Addresses, cached[index].Addresses)
			continue
		}
		if seed.Role == membership.RoleVoter {
			seed.Role = membership.RoleFollower
		}
		cached = append(cached, seed)
	}
	return cached
}

// check returns nil if a leader has a quorum, or if enough voters have data to elect one after a power loss.
func (g repairGate) check(ctx context.Context) error {
	keyed, err := transport.New(g.config)
	if err != nil {
		return err
	}
	defer keyed.Close()
	if err := keyed.Start(); err != nil {
		return err
	}
	var tally voterTally
	if g.isVoter {
		tally.voterCount = 1
	}
	var others []transport.Seed
	for _, seed := range g.config.Seeds {
		if seed.Key == keyed.Self() || !seed.Role.IsFullReplica() {
			continue
		}
		others = append(others, seed)
		if seed.Role == membership.RoleVoter {
			tally.voterCount++
		}
	}

	if tally.queryNodes(ctx, keyed, others) || tally.queryNodes(ctx, keyed, g.listLearnedVoters(keyed)) {
		return nil
	}
	return fmt.Errorf("this node changes no file until the voters have a leader, or a majority plus one has data "+
		"(%d of %d have); mount the right volumes, start the other voters, or run `peerlog recover`",
		tally.withDataCount, tally.voterCount)
}

// listLearnedVoters returns the voters that the dials have revealed to a node that missed their addition.
// Each has the role of a follower, as in addConfiguredSeeds.
func (g repairGate) listLearnedVoters(keyed *transport.Transport) (learned []transport.Seed) {
	for _, key := range keyed.GetVoterList().Keys {
		isSeed := slices.ContainsFunc(g.config.Seeds, func(seed transport.Seed) bool { return seed.Key == key })
		if !isSeed && key != keyed.Self() {
			learned = append(learned, transport.Seed{Key: key, Role: membership.RoleFollower})
		}
	}
	return learned
}

// voterTally counts the answers of the other voters.
type voterTally struct {
	mutex         sync.Mutex
	voterCount    int
	withDataCount int
	hasQuorum     bool
}

func (t *voterTally) addStatus(role membership.Role, status Status) (isSufficient bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hasLog := status.LastEntry != nil && status.LastEntry.RaftIndex > 0
	if role == membership.RoleVoter && hasLog && status.State != consensus.StateCatchingUp {
		t.withDataCount++
	}
	return t.isSufficient()
}

// isSufficient needs a majority plus one, as a recovery does. With fewer, only this voter's right volume can help.
func (t *voterTally) isSufficient() bool { return t.hasQuorum || t.withDataCount > t.voterCount/2+1 }

// queryNodes is queryNode for all of seeds at once.
func (t *voterTally) queryNodes(ctx context.Context, keyed *transport.Transport, seeds []transport.Seed) bool {
	ctx, cancel := context.WithTimeout(ctx, repairQueryTimeout)
	defer cancel()
	var queries sync.WaitGroup
	for _, seed := range seeds {
		queries.Go(func() {
			if t.queryNode(ctx, keyed, seed) {
				cancel()
			}
		})
	}
	queries.Wait()
	return t.isSufficient()
}

// queryNode adds the answers of seed, and reports whether the tally is sufficient. The leader in a status may have
// lost its quorum to the voters that are asking, so only a linearizable read shows a quorum.
func (t *voterTally) queryNode(ctx context.Context, keyed *transport.Transport, seed transport.Seed) bool {
	requester := rpc.New(rpc.Config{Transport: keyed, Seeds: []identity.Key{seed.Key}})
	defer requester.Close()
	node := requester.OnNode(seed.Key)
	var status Status
	response, err := node.Execute(ctx, &protocol.Request{Kind: protocol.KindGetStatus})
	if err != nil || json.Unmarshal(response.Status, &status) != nil {
		return false
	}
	if t.addStatus(seed.Role, status) {
		return true
	}
	if seed.Role == membership.RoleVoter && status.Leader == "" { // a follower does not track the leader
		return false
	}
	if _, err := node.Execute(ctx, &protocol.Request{Kind: protocol.KindListMembers}); err != nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasQuorum = true
	return true
}

// beginRepair requests the repair of the replica with damage, if it is this node's and can be replaced.
// It returns the problem to report. A refusal after a failed opening is followed by another opening,
// because the right volume may return.
func (p *process) beginRepair(ctx context.Context, damage error) error {
	for {
		refusal := p.checkRepair(ctx)
		if refusal == nil {
			break
		}
		problem := fmt.Errorf("%w; %w", damage, refusal)
		if problem.Error() != p.loggedRefusal {
			p.loggedRefusal = problem.Error()
			p.logger.Error("the data is damaged or incomplete, and stays as it is", "error", problem)
		}
		p.setProblem(problem)
		if !p.hasOpenedStorage || syncutil.Sleep(ctx, reopenDelay) != nil {
			return problem
		}
	}
	if errors.Is(damage, errSnapshotFitsInPlace) {
		p.logger.Warn("replacing the outdated data by a copy from peers", "reason", damage)
	} else {
		p.logger.Error("data is damaged; replacing it by a copy from peers", "error", damage)
	}
	p.populatedPaths = nil
	p.loggedRefusal = ""
	if err := p.directory.requestRepair(); err != nil {
		p.logger.Error("cannot begin the repair", "error", err)
		return errors.Join(damage, err)
	}
	return damage
}

// checkRepair checks the volumes last, because the query of the voters takes time in which one may be mounted.
func (p *process) checkRepair(ctx context.Context) error {
	d := p.directory
	locations := []*pinnedDirectory{
		findNearestDirectory(d.fs, d.GetLogPath()),
		findNearestDirectory(d.fs, d.GetStatePath()),
	}
	if p.config.Role.IsFullReplica() {
		if err := p.newRepairGate().check(ctx); err != nil {
			return err
		}
	}
	for _, location := range locations {
		if location == nil {
			return errors.New("the disk of the replica fails")
		}
		if err := disk.CheckAttached(d.fs, location.path, location.opened); err != nil {
			return err
		}
	}
	return d.getParts().CheckRepairable()
}
