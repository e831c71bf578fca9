package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/replication/recovery"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// logEnd is the last entry in the log of a node.
type logEnd struct {
	nodeName    string
	term, index uint64
	// isLowerBound is set for a node that reports no last entry, as while its storage is closed.
	isLowerBound bool
	// oldestLogIndex begins the log, or is 0 if the node does not report it.
	oldestLogIndex uint64
	// logIndex ends the log. It is 0 if that is unknown.
	logIndex uint64
}

func (e logEnd) String() string {
	if e.isLowerBound {
		return fmt.Sprintf("%s (Raft index %d or above)", e.nodeName, e.index)
	}
	if e.logIndex != 0 {
		return fmt.Sprintf("%s (term %d, Raft index %d, log index %d)", e.nodeName, e.term, e.index, e.logIndex)
	}
	return fmt.Sprintf("%s (term %d, Raft index %d)", e.nodeName, e.term, e.index)
}

// compareLogEnds orders logs as a Raft election does. Neither the current term nor the applied index
// can do that: a heartbeat raises the first, and the second omits acknowledged entries after a restart.
func compareLogEnds(a, b logEnd) int {
	if a.isLowerBound || b.isLowerBound {
		return cmp.Compare(a.index, b.index)
	}
	return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.index, b.index))
}

// survivorComparison names the other voters and followers of a survivor's cluster.
type survivorComparison struct {
	Compared    []string `json:"compared"`
	NotCompared []string `json:"not_compared"`
	// LaterMembersVersion is set if the admin's client has seen a list that no compared node has.
	LaterMembersVersion uint64 `json:"later_members_version,omitempty"`

	// longest is the running node whose log reaches furthest back, or nil.
	longest *logEnd
	// isCompactedOnLongest reports whether that node confirms that it lacks the events of logIndex.
	isCompactedOnLongest func(logIndex uint64) bool
	// missing is the part of the log that the survivor lacks.
	missing backup.MissingEvents
}

func (c *survivorComparison) formatReport() string {
	var text strings.Builder
	if c != nil && len(c.Compared) > 0 {
		fmt.Fprintf(&text, "No newer log is on %s.\n", strings.Join(c.Compared, ", "))
	}
	if c != nil && len(c.NotCompared) > 0 {
		fmt.Fprintf(&text, "The logs of these nodes were not compared: %s.\n"+
			"If one still has its data, start it with this release and restore again, because it may have more writes.\n",
			strings.Join(c.NotCompared, ", "))
	}
	if c != nil && c.LaterMembersVersion > 0 {
		fmt.Fprintf(&text, "This client has seen version %d of the member list, which the node lacks, so the writes "+
			"since then may be lost.\nIf a follower was added meanwhile, add it to this client's seeds and restore again.\n",
			c.LaterMembersVersion)
	}
	return text.String()
}

// compareSurvivors fails if a running voter or follower has a newer log than survivor.
// It connects with the key of config, whose node must be stopped.
func compareSurvivors(
	ctx context.Context, options *restoreOptions, config *node.Config, survivor *backup.Replica,
) (*survivorComparison, error) {
	members, err := survivor.ReadNewestMembers()
	if err != nil {
		return nil, err
	}
	if members == nil {
		return nil, backup.ErrNoData
	}
	clientConfig := config.GetClientConfig()
	addKnownSeeds(&clientConfig, members)
	ownMembers := members
	if members, err = queryRelayMembers(ctx, clientConfig, members); err != nil {
		return nil, err
	}
	addKnownSeeds(&clientConfig, members)
	seenVersion := addAdminSeeds(&clientConfig, options.clientConfigPath, members)
	keyed, _, err := startClientTransport(clientConfig)
	if err != nil {
		return nil, err
	}
	defer keyed.Close()
	others := slices.DeleteFunc(slices.Clone(clientConfig.Seeds), func(seed client.Seed) bool {
		return !seed.Role.IsFullReplica() || seed.Key == keyed.Self()
	})
	ends := make([]*logEnd, len(others))
	var queries sync.WaitGroup
	for index, other := range others {
		queries.Go(func() { ends[index] = queryLogEnd(ctx, keyed, members, other) })
	}
	var removalErr error
	queries.Go(func() { removalErr = checkNotRemoved(ctx, clientConfig, ownMembers) })
	queries.Wait()
	if removalErr != nil {
		return nil, removalErr
	}

	own := logEnd{nodeName: "this node"}
	own.index, own.term = survivor.Log.Last()
	newest := own
	comparison := &survivorComparison{Compared: []string{}, NotCompared: []string{}}
	if seenVersion > members.Version() {
		comparison.LaterMembersVersion = seenVersion
	}
	for index, end := range ends {
		if end != nil && compareLogEnds(*end, own) > 0 && compareLogEnds(*end, newest) > 0 {
			newest = *end
		}
		if end != nil && end.oldestLogIndex > 0 &&
			(comparison.longest == nil || end.oldestLogIndex < comparison.longest.oldestLogIndex) {
			comparison.longest = end
			comparison.isCompactedOnLongest = func(logIndex uint64) bool {
				return isCompactedOnNode(ctx, clientConfig, others[index].Key, logIndex)
			}
		}
		if end != nil && !end.isLowerBound {
			comparison.Compared = append(comparison.Compared, end.nodeName)
		} else if member := members.FindByKey(others[index].Key); member != nil {
			comparison.NotCompared = append(comparison.NotCompared, member.Name)
		}
	}
	if newest != own {
		return nil, fmt.Errorf("%v has a newer log than %v. Stop %s and restore from it, "+
			"or pass --ignore-other-survivors to lose its later writes", newest, own, newest.nodeName)
	}
	comparison.missing, err = survivor.FindMissingEvents()
	return comparison, cmp.Or(err, ctx.Err())
}

// checkNoOlderEvents fails if a running node reaches back into a part of the log that the survivor lacks,
// unless restored covers that part.
func (c *survivorComparison) checkNoOlderEvents(restored *backup.EventSummary) error {
	if c == nil || c.longest == nil {
		return nil
	}
	if c.missing.IsCoveredBy(restored, c.longest.oldestLogIndex) && !c.mayHoldGap(restored.Ranges) {
		return nil
	}
	return fmt.Errorf("this node has the newest log, but lacks events up to log index %d, "+
		"and the log of %s begins at %d. Stop %[2]s, save its events with `peerlog backup --from-node CONFIG FILE` "+
		"on its machine, and pass that file as --events-from, or pass --ignore-other-survivors to lose them",
		c.missing.LastIndex, c.longest.nodeName, c.longest.oldestLogIndex)
}

// mayHoldGap reports whether the longest log may have either end of a gap between ranges.
// The ranges alone do not tell such a gap from the log indexes that an earlier restore has skipped.
func (c *survivorComparison) mayHoldGap(ranges []backup.IndexRange) bool {
	for index := 1; index < len(ranges); index++ {
		first, last := max(ranges[index-1].Last+1, c.longest.oldestLogIndex), ranges[index].First-1
		if first <= min(last, c.missing.LastIndex) && (!c.isCompactedOnLongest(first) || !c.isCompactedOnLongest(last)) {
			return true
		}
	}
	return false
}

// isCompactedOnNode reports whether the node with key confirms that it lacks the events of logIndex.
func isCompactedOnNode(ctx context.Context, config client.Config, key identity.Key, logIndex uint64) bool {
	keyed, _, err := startClientTransport(config)
	if err != nil {
		return false
	}
	defer keyed.Close()
	ctx, cancel := context.WithTimeout(ctx, memberQueryTimeout)
	defer cancel()
	requester := rpc.New(rpc.Config{Transport: keyed, Seeds: []identity.Key{key}})
	defer requester.Close()
	_, err = requester.OnNode(key).Execute(ctx, &protocol.Request{Kind: protocol.KindGetStatus, Index: logIndex})
	if err != nil {
		return protocol.GetCode(err) == protocol.CodeCompacted
	}
	// An older node ignores that Index. It refuses a watch instead, if it has had a quorum since its start.
	request := &protocol.WatchRequest{
		KeyRange: protocol.NewPrefixRange(nil), StartIndex: logIndex, EndIndex: logIndex,
		IncludeEvents: true, OmitPuts: true, OmitDeletes: true,
	}
	err = requester.OnNode(key).Watch(ctx, request, func(*protocol.WatchResponse) error { return nil })
	return protocol.GetCode(err) == protocol.CodeCompacted
}

// queryStatusLogEnd returns nil if the node serves no status.
func queryStatusLogEnd(
	ctx context.Context, keyed *transport.Transport, members *membership.List, seed client.Seed,
) *logEnd {
	response, err := queryOldNode(ctx, keyed, seed.Key, &protocol.Request{Kind: protocol.KindGetStatus})
	var status node.Status
	if err != nil || json.Unmarshal(response.Status, &status) != nil {
		return nil
	}
	return newLogEnd(fleet.GetName(members, seed.Key), &status)
}

// queryLogEnd returns nil if the node does not answer. A node that has retired or is founding a successor serves only
// the report for `peerlog recover`, and a node of protocol version 2 serves only its status.
func queryLogEnd(ctx context.Context, keyed *transport.Transport, members *membership.List, seed client.Seed) *logEnd {
	ctx, cancel := context.WithTimeout(ctx, memberQueryTimeout)
	defer cancel()
	reports := make(chan *recovery.Report, 1)
	go func() {
		report, _ := recovery.QueryReport(ctx, keyed, seed.Key, recovery.Query{}) // nil after an error
		reports <- report
	}()
	if end := queryStatusLogEnd(ctx, keyed, members, seed); end != nil {
		return end
	}
	report := <-reports
	if report == nil {
		return nil
	}
	name := fleet.GetName(members, seed.Key)
	return &logEnd{nodeName: name, term: report.LogEnd.Term, index: report.LogEnd.RaftIndex, logIndex: report.LogIndex}
}

func newLogEnd(name string, status *node.Status) *logEnd {
	if status.LastEntry == nil {
		return &logEnd{nodeName: name, index: status.RaftIndex, isLowerBound: true}
	}
	end := &logEnd{
		nodeName: name, term: status.LastEntry.Term, index: status.LastEntry.RaftIndex, oldestLogIndex: status.OldestLogIndex,
	}
	if status.RaftIndex == end.index {
		end.logIndex = status.LogIndex
	}
	return end
}

// addAdminSeeds adds the voters and followers of the admin's configuration, if there is one, to config. It returns the
// newest version of the member list that the admin's client has seen, or 0.
func addAdminSeeds(config *client.Config, adminConfigPath string, known *membership.List) (seenVersion uint64) {
	admin, err := loadClientConfig(adminConfigPath)
	if err != nil || admin.ClusterID != config.ClusterID {
		return 0
	}
	for _, seed := range admin.Seeds {
		isKnown := slices.ContainsFunc(config.Seeds, func(known client.Seed) bool { return known.Key == seed.Key })
		if !isKnown && seed.Role.IsFullReplica() {
			config.Seeds = append(config.Seeds, seed)
		}
	}
	return addCachedFollowers(config, admin, known)
}

// queryRelayMembers returns the newest of known and the relays' lists, which name the nodes that were added while the
// survivor was offline. Voters and followers need not be asked: one with a newer list also has a newer log.
func queryRelayMembers(ctx context.Context, config client.Config, known *membership.List) (*membership.List, error) {
	keyed, _, err := startClientTransport(config)
	if err != nil {
		return nil, err
	}
	defer keyed.Close()
	var relays []identity.Key
	for _, seed := range config.Seeds {
		if seed.Role == membership.RoleRelay {
			relays = append(relays, seed.Key)
		}
	}
	if len(relays) == 0 {
		return known, nil
	}
	ctx, cancel := context.WithTimeout(ctx, memberQueryTimeout)
	defer cancel()
	_, _ = fleet.Collect(ctx, keyed, relays) // fails if no node answers, which leaves known as the newest list
	if list := keyed.Members(); list != nil && list.Version() > known.Version() {
		return list, nil
	}
	return known, nil
}

// checkNoNewerWrites fails if a voter or follower that options lead to has writes after restored, a backup's position.
func checkNoNewerWrites(
	ctx context.Context, options *restoreOptions, clusterID identity.ClusterID, restored *backup.Replica,
) (*survivorComparison, error) {
	configs, err := options.loadClientConfigs(clusterID)
	if err != nil {
		return nil, err
	}
	position := restored.Store.Position()
	own := logEnd{nodeName: "the backup", term: position.Term, index: position.RaftIndex, logIndex: position.LogIndex}
	var ends []*logEnd
	var askedNames []string
	for _, config := range configs {
		if _, err := identity.LoadPrivateKey(config.KeyFile); err != nil && len(configs) > 1 {
			continue // the other key asks the same nodes
		}
		running, names, err := queryLogEnds(ctx, config, restored.Store.Members())
		if err != nil {
			return nil, err
		}
		ends, askedNames = append(ends, running...), append(askedNames, names...)
	}
	if options.membersNodeConfigPath != "" {
		stopped, err := readStoppedLogEnd(options.membersNodeConfigPath)
		if err != nil {
			return nil, err
		}
		ends = append(ends, stopped)
	}
	newest := own
	for _, end := range ends {
		// A log also grows by entries that hold no write, such as those of an election.
		hasWrites := end != nil && (end.logIndex == 0 || end.logIndex > own.logIndex)
		if hasWrites && compareLogEnds(*end, newest) > 0 {
			newest = *end
		}
	}
	if newest != own {
		return nil, fmt.Errorf("%v has a newer log than %v. Run `peerlog recover`, or stop that node and pass its "+
			"configuration as --from-node, or pass --ignore-other-survivors to lose its later writes", newest, own)
	}
	comparison := &survivorComparison{Compared: []string{}, NotCompared: []string{}}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(askedNames))) {
		if slices.ContainsFunc(ends, func(end *logEnd) bool { return end != nil && end.nodeName == name }) {
			comparison.Compared = append(comparison.Compared, name)
		} else {
			comparison.NotCompared = append(comparison.NotCompared, name)
		}
	}
	return comparison, ctx.Err()
}

// queryLogEnds asks the voters and followers of config, of known and of the relays' lists. A silent one yields nil.
// It also returns the names of the members that it has asked.
func queryLogEnds(
	ctx context.Context, config client.Config, known *membership.List,
) (ends []*logEnd, askedNames []string, err error) {
	addKnownSeeds(&config, known)
	members, err := queryRelayMembers(ctx, config, known)
	if err != nil {
		return nil, nil, err
	}
	addKnownSeeds(&config, members)
	addCachedFollowers(&config, config, members)
	keyed, _, err := startClientTransport(config)
	if err != nil {
		return nil, nil, err
	}
	defer keyed.Close()
	ends = make([]*logEnd, len(config.Seeds))
	var queries sync.WaitGroup
	for index, seed := range config.Seeds {
		if !seed.Role.IsFullReplica() {
			continue
		}
		queries.Go(func() { ends[index] = queryLogEnd(ctx, keyed, members, seed) })
		if member := members.FindByKey(seed.Key); member != nil {
			askedNames = append(askedNames, member.Name)
		}
	}
	queries.Wait()
	return ends, askedNames, nil
}

func readStoppedLogEnd(configPath string) (*logEnd, error) {
	end := &logEnd{nodeName: configPath}
	_, err := useStoppedNode(configPath, func(replica *backup.Replica, _ *node.Config) error {
		end.index, end.term = replica.Log.Last()
		if applied := replica.Store.Position(); applied.RaftIndex == end.index {
			end.logIndex = applied.LogIndex
		}
		return nil
	})
	return end, err
}
