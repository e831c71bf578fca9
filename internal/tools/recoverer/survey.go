// Package recoverer is the operator's side of a succession: it surveys the nodes that it can reach, proposes a
// successor cluster from their reports, and carries out the proposal. Only the last step changes anything.
package recoverer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/replication/recovery"
	"github.com/delvane/peerlog/internal/server/fleet"
)

const (
	// queryTimeout is how long a survey waits for the nodes, most of which may be down.
	queryTimeout = 5 * time.Second
	// adoptionDelay lets this process and the nodes adopt a succession that a handshake has revealed.
	adoptionDelay    = 3 * time.Second
	maxAdoptionWaits = 2
	// maxRestartWaits covers the restart that follows an adoption, during which a node refuses connections.
	maxRestartWaits = 20
)

// Survey is what the reachable voters, followers and relays have said.
type Survey struct {
	// ClusterID is that of the cluster to succeed, and Chain leads to it.
	ClusterID identity.ClusterID
	Chain     succession.Chain
	Reports   map[identity.Key]*recovery.Report
	// Failures has each other node that was asked.
	Failures map[identity.Key]error
	// Lists has the member lists of the reports, by the key of a node that holds one. See listSuppliers.
	Lists map[identity.Key]*membership.List
	// OutdatedLogIndexes has the readable log index of each running node that knows no successions.
	OutdatedLogIndexes map[identity.Key]uint64
	// View has the last reports of the leaves. It is nil if no node has supplied one.
	View *fleet.View

	// LeafReports has the leaves that were asked themselves, and have answered.
	LeafReports map[identity.Key]*recovery.Report
	// KnownVoters is the newest list of the peer cache and the nodes' voter links. SeedVoters are the configured ones.
	KnownVoters voterchain.VoterList
	SeedVoters  []identity.Key

	// knownMembers is the newest list of the peer cache and the nodes, or nil.
	knownMembers *membership.List
	// connectivity is that between the voters that have answered. It is empty if one has a leader.
	connectivity connectivity
	query        recovery.Query
}

// readOnlyCache keeps a member list that was never committed out of the client's cache.
type readOnlyCache struct{ transport.PeerCache }

func (readOnlyCache) Save([]byte) error { return nil }

func startTransport(config transport.Config, chain succession.Chain) (*transport.Transport, error) {
	if config.PeerCache != nil {
		config.PeerCache = readOnlyCache{config.PeerCache}
	}
	if chain != nil {
		config.Succession.Adopted = chain
	}
	t, err := transport.New(config)
	if err != nil {
		return nil, err
	}
	if err := t.Start(); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// ReadCachedChain returns the successions in the peer cache of config.
func ReadCachedChain(config transport.Config) (succession.Chain, error) {
	t, err := startTransport(config, nil)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	return t.GetSuccessions(), nil
}

// TakeSurvey asks the nodes of config, which describes a client, and those of every member list that they have.
// summary is Options.Backup.
func TakeSurvey(ctx context.Context, config transport.Config, summary *backup.Summary) (*Survey, error) {
	query := recovery.Query{IncludesStorage: true, MissingEvents: listMissingEvents(summary)}
	t, err := startTransport(config, nil)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	var survey *Survey
	adopters := map[identity.Key]bool{}
	for waitCount := 0; ; waitCount++ {
		survey = queryNodes(ctx, t, config.Seeds, query)
		if survey.ClusterID == t.GetClusterID() && !survey.awaitsAdoption(adopters, waitCount) {
			break
		}
		if err := syncutil.Sleep(ctx, adoptionDelay); err != nil {
			return nil, err
		}
	}
	if len(survey.Reports) == 0 {
		return nil, cmp.Or(ctx.Err(), survey.describeSilence(t.Members()))
	}
	if err := survey.completeChain(ctx, t); err != nil {
		return nil, err
	}
	survey.queryOutdatedNodes(ctx, t)
	survey.connectivity = queryConnectivity(ctx, t, survey.listRecoveringVoters(), survey)
	viewCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	survey.View, _ = fleet.Collect(viewCtx, t, slices.Collect(maps.Keys(survey.Reports))) // retired nodes serve none
	survey.inferAppliedLogIndexes()
	survey.KnownVoters, survey.knownMembers = t.GetVoterList(), t.Members()
	for _, seed := range config.Seeds {
		if seed.Role == membership.RoleVoter && !slices.Contains(survey.SeedVoters, seed.Key) {
			survey.SeedVoters = append(survey.SeedVoters, seed.Key)
		}
	}
	if !survey.hasLeader() && (summary != nil || ProposeDeclaration(survey) == nil) {
		survey.queryLeaves(ctx, t)
	}
	return survey, ctx.Err()
}

// awaitsAdoption reports whether a node may yet answer once it has adopted a succession. It adds the nodes that are in
// another one to adopters. A node that stays there for maxAdoptionWaits is in a successor that conflicts.
func (s *Survey) awaitsAdoption(adopters map[identity.Key]bool, waitCount int) (isAwaited bool) {
	for key, failure := range s.Failures {
		if errors.Is(failure, transport.ErrOtherSuccession) {
			adopters[key] = true
			isAwaited = isAwaited || waitCount < maxAdoptionWaits
		} else if adopters[key] && !s.isRunning(key) && !s.Chain.HasRetired(key) { // a retired voter exits instead
			isAwaited = isAwaited || waitCount < maxRestartWaits
		}
	}
	return isAwaited
}

// queryNodes repeats its queries while they lead to a newer member list, which may name further nodes.
func queryNodes(ctx context.Context, t *transport.Transport, seeds []transport.Seed, query recovery.Query) *Survey {
	survey := &Survey{
		ClusterID: t.GetClusterID(),
		Chain:     t.GetSuccessions(),
		Reports:   map[identity.Key]*recovery.Report{},
		Failures:  map[identity.Key]error{},
		Lists:     map[identity.Key]*membership.List{},
		query:     query,
	}
	for known := t.Members(); ctx.Err() == nil; known = t.Members() {
		survey.queryReports(ctx, t, survey.listUnanswered(t, seeds))
		for _, key := range survey.listSuppliers() {
			if survey.Lists[key] != nil {
				continue
			}
			listCtx, cancel := context.WithTimeout(ctx, queryTimeout)
			list, err := recovery.QueryMembers(listCtx, t, key)
			cancel()
			if err != nil {
				delete(survey.Reports, key)
				survey.Failures[key] = fmt.Errorf("read its member list: %w", err)
				continue
			}
			survey.Lists[key] = list
		}
		for _, list := range survey.Lists {
			t.SetMembers(list) // it keeps the newest
		}
		if t.Members() == known {
			break
		}
	}
	return survey
}

// listUnanswered returns the voters, followers and relays that t may dial, and that have not answered.
func (s *Survey) listUnanswered(t *transport.Transport, seeds []transport.Seed) []identity.Key {
	keys := slices.Clone(t.GetVoterList().Keys)
	for _, seed := range seeds {
		if seed.Role != membership.RoleLeaf {
			keys = append(keys, seed.Key)
		}
	}
	for _, role := range []membership.Role{membership.RoleVoter, membership.RoleFollower, membership.RoleRelay} {
		for _, member := range t.Members().FilterByRole(role) {
			keys = append(keys, member.Key)
		}
	}
	slices.SortFunc(keys, identity.Key.Compare)
	return slices.DeleteFunc(slices.Compact(keys), func(key identity.Key) bool {
		return s.Reports[key] != nil || !t.IsTrusted(key)
	})
}

func (s *Survey) queryReports(ctx context.Context, t *transport.Transport, keys []identity.Key) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, key := range keys {
		queries.Go(func() {
			report, err := recovery.QueryReport(ctx, t, key, s.query)
			mutex.Lock()
			defer mutex.Unlock()
			if s.Failures[key] = err; err == nil {
				s.Reports[key] = report
				delete(s.Failures, key)
			}
		})
	}
	queries.Wait()
}

// queryOutdatedNodes reads the status of the nodes of version 2, which may have newer writes than any other.
func (s *Survey) queryOutdatedNodes(ctx context.Context, t *transport.Transport) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	s.OutdatedLogIndexes = map[identity.Key]uint64{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for key, failure := range s.Failures {
		if !errors.Is(failure, transport.ErrVersion) {
			continue
		}
		queries.Go(func() {
			requester := rpc.New(rpc.Config{Transport: t, Seeds: []identity.Key{key}})
			defer requester.Close()
			response, err := requester.OnNode(key).Execute(ctx, &protocol.Request{Kind: protocol.KindGetStatus})
			var status client.NodeStatus
			if err == nil && json.Unmarshal(response.Status, &status) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				s.OutdatedLogIndexes[key] = status.LogIndex
			}
		})
	}
	queries.Wait()
}

// listSuppliers returns one node for each combination of a log term and a list version. Within one term a version
// identifies a list, so a fleet sends only a few.
func (s *Survey) listSuppliers() (keys []identity.Key) {
	for key := range s.Lists {
		keys = append(keys, key)
	}
	for _, key := range s.listByAge() {
		if s.Reports[key].MembersVersion > 0 && s.findSupplier(keys, key).IsZero() {
			keys = append(keys, key)
		}
	}
	return keys
}

// findSupplier returns the one of suppliers that has the same list as node, or zero.
func (s *Survey) findSupplier(suppliers []identity.Key, node identity.Key) identity.Key {
	report := s.Reports[node]
	for _, key := range suppliers {
		other := s.Reports[key]
		// A relay is not trusted to supply the list of another node.
		if other.MembersVersion == report.MembersVersion && other.LogEnd.Term == report.LogEnd.Term &&
			other.Role == report.Role && (report.Role.IsFullReplica() || key == node) {
			return key
		}
	}
	return identity.Key{}
}

// inferAppliedLogIndexes completes the reports of protocol version 3, which have no AppliedLogIndex.
// It stays 0 for a voter with unapplied entries that is not readable.
func (s *Survey) inferAppliedLogIndexes() {
	viewedLogIndexes := s.getCurrentLogIndexes()
	for key, report := range s.Reports {
		switch {
		case report.AppliedLogIndex > 0 || !report.Role.IsFullReplica():
		case findEndIndex(report.HeldRanges) == report.LogEnd.RaftIndex: // those ranges end at the applied entry
			report.AppliedLogIndex = report.LogIndex
		default:
			report.AppliedLogIndex = min(viewedLogIndexes[key], report.LogIndex)
		}
	}
}

func (s *Survey) hasLeader() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.Reports)), func(report *recovery.Report) bool {
		return report.HasLeader
	})
}

// isRunning includes a node with an empty disk or an outdated list, which refuses this process's key.
func (s *Survey) isRunning(node identity.Key) bool {
	return s.Reports[node] != nil || errors.Is(s.Failures[node], transport.ErrNotMember)
}

// getList returns the member list of a node that has answered, or nil.
func (s *Survey) getList(node identity.Key) *membership.List {
	return s.Lists[s.findSupplier(slices.Collect(maps.Keys(s.Lists)), node)]
}

// listByAge returns the nodes that have answered, newest log first. Of two equal logs, a voter's comes first.
func (s *Survey) listByAge() []identity.Key {
	return slices.SortedFunc(maps.Keys(s.Reports), func(a, b identity.Key) int {
		first, second := s.Reports[a], s.Reports[b]
		return cmp.Or(second.LogEnd.Compare(first.LogEnd), cmp.Compare(second.MembersVersion, first.MembersVersion),
			cmp.Compare(first.Role, second.Role), a.Compare(b))
	})
}

// completeChain fetches the successions that precede a configured cluster_id, so that older nodes can follow them.
func (s *Survey) completeChain(ctx context.Context, t *transport.Transport) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for _, key := range s.listByAge() {
		if report := s.Reports[key]; report.Role.IsFullReplica() && report.ChainLength > len(s.Chain) {
			chain, err := recovery.QueryChain(ctx, t, key)
			if err != nil {
				return fmt.Errorf("read the successions of %s: %w", key.ShortString(), err)
			}
			if chain.GetClusterID(identity.ClusterID{}) == s.ClusterID {
				s.Chain = chain
			}
		}
	}
	return nil
}

func (s *Survey) describeSilence(members *membership.List) error {
	err := errors.New("no voter, follower or relay has answered; if the voters have lost their data, pass --as-voter")
	for _, key := range slices.SortedFunc(maps.Keys(s.Failures), identity.Key.Compare) {
		err = fmt.Errorf("%w\n  %s: %w", err, fleet.GetName(members, key), s.Failures[key])
	}
	return err
}

// getName returns the name of key in any list, or else its first digits.
func (s *Survey) getName(key identity.Key) string {
	for _, list := range append(slices.Collect(maps.Values(s.Lists)), s.knownMembers) {
		if member := list.FindByKey(key); member != nil {
			return member.Name
		}
	}
	return key.ShortString()
}
