package fleet

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// offlineAge allows two reports to be late. Each hop adds forwardInterval.
	offlineAge = 3 * reportInterval
	// laggingStaleness is several times the bound of a healthy node, which is under 1 s.
	laggingStaleness = 5 * time.Second
)

// Health classifies a node. Scripts and alert rules depend on the values.
type Health string

// The classes of health.
const (
	HealthNotReady   Health = "not_ready"   // its /readyz fails
	HealthLagging    Health = "lagging"     // it is connected, but cannot confirm that it is current
	HealthCatchingUp Health = "catching_up" // it receives a snapshot or replays the log
	HealthOffline    Health = "offline"     // it has no recent report, or is a voter that did not answer
	HealthOK         Health = "ok"
)

// Healths lists every class, most urgent first. Offline is late because it is routine for a leaf.
var Healths = []Health{HealthNotReady, HealthLagging, HealthCatchingUp, HealthOffline, HealthOK}

// Roles lists the roles of nodes, most important first.
var Roles = []membership.Role{membership.RoleVoter, membership.RoleRelay, membership.RoleFollower, membership.RoleLeaf}

// View is the state of a cluster. Scripts depend on its JSON names.
type View struct {
	// Leader is the name of the leader, or empty if no voter that answered leads.
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
	// LogIndex is the leader's, or else the highest among the voters and followers that answered.
	LogIndex uint64 `json:"log_index"`
	// IsRestricted means that the requester may not view the fleet, so Nodes has only those that it asked.
	IsRestricted bool `json:"restricted,omitempty"`
	// Writes has the leader's latest samples, oldest first.
	Writes []WriteSample `json:"writes,omitempty"`
	// FallbackLoad counts the followers and leaves on voters, if there are feed servers that should feed them.
	FallbackLoad FeedLoad `json:"fed_by_voters,omitzero"`
	// Nodes is ordered by Roles, and then as in the member list.
	Nodes []*Node `json:"nodes"`

	reports map[identity.Key]Report // the newest of each node
}

// Node is one row of a View. A nil pointer means unknown.
type Node struct {
	Name      string          `json:"name"`
	Key       identity.Key    `json:"key"`
	Role      membership.Role `json:"role"`
	IsLearner bool            `json:"learner,omitempty"`
	// IsStandby and IsDemoted are the marks of membership.Member.
	IsStandby bool `json:"standby_voter,omitempty"`
	IsDemoted bool `json:"demoted,omitempty"`
	// FeedLoad is nil unless the node is a feed server.
	FeedLoad  *FeedLoad `json:"feed_server,omitempty"`
	Site      string    `json:"site,omitempty"`
	Health    Health    `json:"health"`
	RaftState string    `json:"raft_state,omitempty"`
	Note      string    `json:"note,omitempty"`
	Version   string    `json:"version,omitempty"`
	// ContactAge is the age of the row: the other fields are from that time.
	ContactAge *time.Duration `json:"contact_age_ns,omitempty"`
	LogIndex   uint64         `json:"log_index,omitempty"`
	// MayBeOutdated marks an offline node of which a later report may have been lost.
	// ContactAge and Lag are then upper bounds, and the node may have had another upstream.
	MayBeOutdated bool `json:"may_be_outdated,omitempty"`
	// OldestLogIndex and OldestTime say how far back the node's log reaches.
	OldestLogIndex uint64    `json:"oldest_log_index,omitempty"`
	OldestTime     time.Time `json:"oldest_time,omitzero"`
	// Lag counts log indexes behind the leader, and is unknown without one.
	// For an offline node it includes the writes since.
	Lag       *uint64        `json:"lag,omitempty"`
	Staleness *time.Duration `json:"staleness_ns,omitempty"`
	// Upstream names the feed upstream, or a voter's leader. Path, Relay and RTT describe the connection to it.
	Upstream string        `json:"upstream,omitempty"`
	Path     string        `json:"path,omitempty"`
	Relay    string        `json:"relay,omitempty"`
	RTT      time.Duration `json:"rtt_ns,omitempty"`
	// HasFailed means that the node went offline because of the storage error in Note.
	HasFailed bool `json:"storage_failed,omitempty"`
}

// WarningPrefix starts the note of a node that needs an operator although it may be ready and current. As part of
// the text, it also passes through the nodes of earlier versions.
const WarningPrefix = "warning: "

// HasProblem reports whether the node is not healthy, or has a warning.
func (n *Node) HasProblem() bool {
	return n.Health != HealthOK || strings.HasPrefix(n.Note, WarningPrefix)
}

// CountWarnings returns the number of nodes that are ready and current, and have a warning.
func (v *View) CountWarnings() (count int) {
	for _, n := range v.Nodes {
		if n.Health == HealthOK && n.HasProblem() {
			count++
		}
	}
	return count
}

// ListProblems returns the nodes that have a problem, most urgent first.
func (v *View) ListProblems() []*Node {
	problems := slices.DeleteFunc(slices.Clone(v.Nodes), func(n *Node) bool { return !n.HasProblem() })
	slices.SortStableFunc(problems, func(a, b *Node) int {
		return cmp.Or(slices.Index(Roles, a.Role)-slices.Index(Roles, b.Role), slices.Index(Healths, a.Health)-slices.Index(Healths, b.Health))
	})
	return problems
}

// copyReports returns the reports of the view as they are once elapsed has passed. v may be nil.
func (v *View) copyReports(elapsed time.Duration) map[identity.Key]Report {
	if v == nil {
		return nil
	}
	reports := map[identity.Key]Report{}
	for key, report := range v.reports {
		report.age += elapsed
		reports[key] = report
	}
	return reports
}

// viewBuilder merges the replies to one round of queries.
type viewBuilder struct {
	View
	members     *membership.List
	outcomes    map[identity.Key]outcome
	contactAges map[identity.Key]time.Duration // the lowest of each voter
	failures    map[identity.Key]Report        // the newest of each voter
}

// buildView takes the reports of an earlier view, with their current ages, or nil.
func buildView(members *membership.List, outcomes map[identity.Key]outcome, earlier map[identity.Key]Report) *View {
	b := &viewBuilder{
		View: View{IsRestricted: true, reports: map[identity.Key]Report{}}, members: members, outcomes: outcomes,
		contactAges: map[identity.Key]time.Duration{}, failures: map[identity.Key]Report{},
	}
	replies := map[*membership.Member]*queryReply{}
	for key, result := range outcomes {
		if member := members.FindByKey(key); member != nil && result.reply != nil {
			replies[member] = result.reply
			if member.Role.IsFullReplica() {
				b.LogIndex, b.Term = max(b.LogIndex, result.reply.reports[0].LogIndex), max(b.Term, result.reply.voter.Term)
			}
		}
	}
	for member, reply := range replies {
		if member.Role == membership.RoleVoter && reply.voter.IsLeader && reply.voter.Term == b.Term {
			b.Leader, b.Writes, b.LogIndex = member.Name, reply.voter.Writes, cmp.Or(reply.reports[0].LogIndex, b.LogIndex)
		}
	}
	for member, reply := range replies {
		b.addReply(member, reply)
	}
	// A voter that dies takes its table along. The nodes that it fed keep their last reports.
	for key, report := range earlier {
		known, isKnown := b.reports[key]
		isNewest := !isKnown || known.age > report.age && known.ComputeHealth() == HealthOffline && !known.HasFailed
		if isNewest && isReporting(members.FindByKey(key)) && !report.HasFailed {
			b.reports[key] = report
		}
	}
	for _, role := range Roles {
		for _, member := range members.FilterByRole(role) {
			if _, isAsked := outcomes[member.Key]; isAsked || !b.IsRestricted {
				b.Nodes = append(b.Nodes, b.buildNode(member))
			}
		}
	}
	b.addFeedLoads(members)
	return &b.View
}

func (b *viewBuilder) addReply(sender *membership.Member, reply *queryReply) {
	b.IsRestricted = b.IsRestricted && !reply.isPermitted
	senderLag := computeLag(b.LogIndex, reply.reports[0].LogIndex)
	for index, report := range reply.reports {
		isTrusted := index == 0 || sender.Role.IsFullReplica() && isReporting(b.members.FindByKey(report.Key))
		if known, isKnown := b.reports[report.Key]; isTrusted && (!isKnown || report.age < known.age) {
			report.lag += senderLag
			if reply.reports[0].LogIndex == 0 { // the sum lacks the sender's own lag
				report.lag = computeLag(b.LogIndex, report.LogIndex)
			}
			b.reports[report.Key] = report
		}
	}
	if sender.Role != membership.RoleVoter {
		return
	}
	for _, report := range reply.reports[1:] {
		if known, isKnown := b.failures[report.Key]; isFailedVoter(b.members.FindByKey(report.Key), &report) && (!isKnown || report.age < known.age) {
			b.failures[report.Key] = report
		}
	}
	for key, age := range reply.voter.ContactAges {
		if known, isKnown := b.contactAges[key]; !isKnown || age < known {
			b.contactAges[key] = age
		}
	}
}

func (b *viewBuilder) buildNode(member *membership.Member) *Node {
	n := &Node{Name: member.Name, Key: member.Key, Role: member.Role, IsLearner: member.Learner, Site: member.Site, Health: HealthOffline}
	n.IsStandby, n.IsDemoted = member.StandbyVoter, member.Demoted
	report, hasReport := b.reports[member.Key]
	result := b.outcomes[member.Key]
	if !hasReport {
		b.explainMissingReport(n, result.err)
		return n
	}
	n.Health, n.Note, n.Version, n.ContactAge, n.LogIndex = report.ComputeHealth(), report.Note, report.Version, &report.age, report.LogIndex
	if member.Role == membership.RoleVoter {
		if n.RaftState = result.reply.voter.RaftState; n.Health == HealthOK && n.LogIndex < b.getOverdueIndex() {
			n.Health, n.Note = HealthLagging, "lacks writes that the leader applied over "+laggingStaleness.String()+" ago"
		}
	}
	if n.Health == HealthOffline {
		report.lag, report.Staleness = computeLag(b.LogIndex, report.LogIndex), -1
		if n.HasFailed = report.HasFailed; !n.HasFailed {
			n.Note = ""
		}
		n.MayBeOutdated = report.age > b.getTableAge()
		if n.MayBeOutdated && !n.HasFailed {
			n.Note = "a later report may be missing: a voter has restarted, been removed or not answered"
		}
	} else if n.Health == HealthLagging && n.Note == "" {
		n.Note = "cannot confirm that it has the latest writes"
	}
	if result.reply != nil && member.Role != membership.RoleVoter && report.Upstream.IsZero() {
		// The node answered for itself, so the report's age says nothing about its contact with the cluster.
		n.ContactAge = nil
	}
	n.OldestLogIndex, n.OldestTime = report.OldestLogIndex, report.OldestTime
	if report.LogIndex > 0 && b.Leader != "" {
		n.Lag = &report.lag
	}
	if report.Staleness > 0 {
		n.Staleness = &report.Staleness
	}
	if !report.Upstream.IsZero() {
		n.Upstream, n.RTT = GetName(b.members, report.Upstream), report.RTT
	}
	if !report.Relay.IsZero() {
		n.Path, n.Relay = transport.PathRelayed, GetName(b.members, report.Relay)
	} else if report.RTT > 0 {
		n.Path = transport.PathDirect
	}
	return n
}

// getTableAge returns the time for which the replies contain every report that has reached a voter.
// An older report of a node may have had a successor, which went to another voter.
func (b *viewBuilder) getTableAge() time.Duration {
	age := maxDuration
	for _, voter := range b.members.FilterByRole(membership.RoleVoter) {
		reply := b.outcomes[voter.Key].reply
		if reply == nil {
			return 0
		}
		age = min(age, reply.tableAge)
	}
	return age
}

// explainMissingReport takes the error of the query to n, which is nil if n was not asked.
func (b *viewBuilder) explainMissingReport(n *Node, err error) {
	switch {
	case n.IsDemoted && !n.IsLearner:
		n.Note = "demoted because it was down; it votes again once it has returned and caught up"
	case errors.Is(err, transport.ErrUnreachable):
		n.Note = "no route works (see peerlog ping)"
	case err != nil:
		n.Note = sanitizeText(err.Error(), maxTextBytes)
	case b.getTableAge() == 0:
		n.Note = "its reports may have gone to a voter that has not answered"
	}
	if age, isKnown := b.contactAges[n.Key]; isKnown {
		if n.ContactAge = &age; age < time.Second {
			n.Note += ", but another voter is in contact with it; the nodes that it feeds may appear offline"
		}
		// A later contact means that the voter has recovered from that failure.
		if failure, hasFailed := b.failures[n.Key]; hasFailed && failure.age < age+time.Second {
			n.HasFailed, n.Note = true, failure.Note
		}
	}
}

// getOverdueIndex returns the leader's log index of at least laggingStaleness ago, or 0.
func (v *View) getOverdueIndex() uint64 {
	if index := len(v.Writes) - 1 - int(laggingStaleness/time.Second); index >= 0 {
		return v.Writes[index].LogIndex
	}
	return 0
}

// ComputeHealth classifies the node by this report.
func (r *Report) ComputeHealth() Health {
	switch {
	case r.HasFailed || r.age > offlineAge+r.PollInterval+time.Duration(r.hopCount)*forwardInterval:
		return HealthOffline
	case r.IsCatchingUp:
		return HealthCatchingUp
	case !r.IsReady:
		return HealthNotReady
	case r.Staleness < 0 || r.Staleness > laggingStaleness+r.PollInterval:
		return HealthLagging
	default:
		return HealthOK
	}
}

// GetName returns the name of the member with key, or else the start of key.
func GetName(members *membership.List, key identity.Key) string {
	if member := members.FindByKey(key); member != nil {
		return member.Name
	}
	return key.ShortString()
}
