package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
)

const viewLifetime = time.Second

// MayViewFleet reports whether member may learn the state and the connections of
// other nodes. A leaf may not, whatever it holds, because leaves get stolen.
func MayViewFleet(member *membership.Member) bool {
	return member != nil && (member.IsAdmin() || member.Role != membership.RoleLeaf && slices.Contains(member.GetReadPrefixes(), ""))
}

// Config connects a Server to its node.
type Config struct {
	Transport *transport.Transport
	// Projections, if set, saves indexing the member list for each query.
	Projections *projection.Tracker
	// GetReport returns the node's current report.
	GetReport func() Report
	// GetVoterReport is nil unless the node is a voter.
	GetVoterReport func() VoterReport
	// EstimateReplicaBytes returns the size of the keys that member holds. It is nil unless the node is a voter.
	EstimateReplicaBytes func(member *membership.Member) int64
	// GetAppliedMembers is nil unless the node is a voter or follower.
	GetAppliedMembers func() *membership.List
	// GetLogIndex returns the applied log index.
	GetLogIndex func() uint64
	Logger      *slog.Logger
}

// Server is one node's part: it sends, receives and serves reports.
type Server struct {
	config Config
	table  table

	viewFlight singleflight.Group // guards the next two
	view       *View
	viewTime   time.Time

	handlers *transport.HandlerGroup
}

// Start serves fleet streams and, except on a voter, reports to the node's upstream.
func Start(config Config) *Server {
	s := &Server{config: config, table: table{entries: map[identity.Key]entry{}, startTime: time.Now()}}
	s.handlers = config.Transport.NewHandlerGroup()
	if config.GetVoterReport == nil {
		s.handlers.Go((&reporter{Server: s}).run)
	}
	s.handlers.Handle(transport.StreamFleet, s.handleStream)
	return s
}

// Close returns once no stream or reporter calls the functions of Config.
func (s *Server) Close() { s.handlers.Close() }

func (s *Server) handleStream(ctx context.Context, stream *transport.Stream) {
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	conn := fragment.NewConn(stream)
	// The requester has its own timeout for a reply that is lost.
	if reply, err := s.serveRequest(conn, stream); err != nil {
		_ = conn.WriteMessage(messageError, []byte(err.Error()))
	} else {
		_ = conn.WriteMessage(messageReply, reply)
	}
}

func (s *Server) serveRequest(conn *fragment.Conn, stream *transport.Stream) ([]byte, error) {
	peer, protocolVersion := stream.Peer(), stream.Version()
	members := s.config.Transport.Members()
	requester := members.FindByKey(peer)
	if requester == nil {
		return nil, fmt.Errorf("key %s is not in the member list of node %s", peer.ShortString(), s.config.Transport.Self().ShortString())
	}
	maxBytes := maxReportBytes
	if requester.Role == membership.RoleFollower {
		maxBytes = maxMessageBytes
	}
	messageType, request, err := conn.ReadMessage(maxBytes, frameTimeout)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(request)
	if actual := decoder.ReadUint(); actual != uint64(protocolVersion) {
		return nil, fmt.Errorf("fleet protocol version is %d, expected %d", actual, protocolVersion)
	}
	switch messageType {
	case messagePush:
		return nil, s.servePush(decoder, protocolVersion, members, requester)
	case messageQuery:
		if !members.MayLocate(peer, s.config.Transport.Self()) {
			return nil, fmt.Errorf("%s %q has no grant to see the state of this leaf", requester.Role, requester.Name)
		}
		request := readQuery(decoder)
		reply := s.buildReply(request, members, requester)
		if members.Version() > request.membersVersion {
			reply.members = s.projectMembers(members, peer, protocolVersion)
		}
		return reply.encode(protocolVersion), decoder.Finish()
	case messagePing:
		return s.servePing(decoder, protocolVersion, requester)
	case messageSize:
		return s.serveSize(decoder, requester)
	case messageRole:
		return s.serveRole(decoder, peer)
	default:
		return nil, fmt.Errorf("%w: fleet request has the type %d", wire.ErrMalformed, messageType)
	}
}

func (s *Server) servePush(
	decoder *wire.Decoder, protocolVersion version.Protocol, members *membership.List, sender *membership.Member,
) error {
	reports := readReports(decoder, protocolVersion, sender.Key)
	if err := decoder.Finish(); err != nil {
		return err
	}
	if len(reports) > 1 && sender.Role != membership.RoleFollower {
		return fmt.Errorf("%s %q may report only about itself", sender.Role, sender.Name)
	}
	own := &reports[0]
	own.Upstream, own.age, own.hopCount, own.lag = s.config.Transport.Self(), 0, 0, 0
	hopLag := computeLag(s.config.GetLogIndex(), own.LogIndex)
	if own.PollInterval > 0 { // see RenewReport
		hopLag = 0
	}
	for index := range reports {
		reports[index].hopCount++
		reports[index].lag += hopLag
	}
	s.table.add(members, reports)
	return nil
}

// RenewReport records a poll of an idle leaf that this node feeds. staleness is negative if it is unknown.
// The leaf's log index moves rarely, but it lacks none of this node's changes to its keys, so it has no lag.
func (s *Server) RenewReport(leaf identity.Key, logIndex uint64, pollInterval, staleness time.Duration) {
	s.table.renew(leaf, s.config.Transport.Self(), func(report *Report) {
		report.PollInterval, report.Staleness, report.lag = pollInterval, staleness, 0
		if report.LogIndex > 0 {
			report.LogIndex = logIndex
		}
	})
}

func (s *Server) buildReply(request query, members *membership.List, requester *membership.Member) *queryReply {
	reply := &queryReply{isPermitted: MayViewFleet(requester), reports: []Report{s.config.GetReport()}}
	if s.config.GetVoterReport != nil {
		reply.voter = s.config.GetVoterReport()
	}
	if reply.isPermitted && request.includesOthers {
		reply.tableAge = s.table.getAge(members)
		reply.reports = s.table.appendSince(reply.reports, 0)
	} else {
		reply.voter.ContactAges, reply.voter.Writes = nil, nil
	}
	if !reply.isPermitted {
		reply.voter.DiskHeadroomBytes, reply.voter.IsFreeingLog = 0, false
		if own := &reply.reports[0]; own.RestrictedNote != nil {
			own.Note = *own.RestrictedNote
		}
	}
	return reply
}

// projectMembers returns the part of members, or of a newer list, that peer may learn of and can decode,
// or nil if there is none. A node that shows its status page admits peers by the result.
func (s *Server) projectMembers(
	members *membership.List, peer identity.Key, protocolVersion version.Protocol,
) (projected *membership.List) {
	if s.config.Projections != nil {
		projected = s.config.Projections.Project(peer)
	}
	if projected.GetIdentity().Version < members.Version() { // the transport learns a list before a snapshot ends
		projected = projection.Project(members, peer)
	}
	if protocolVersion < version.V3 {
		return projected.SelectVersion2AdmissionList(peer)
	}
	return projected
}

func (s *Server) servePing(
	decoder *wire.Decoder, protocolVersion version.Protocol, requester *membership.Member,
) ([]byte, error) {
	target := readKey(decoder)
	switch err := decoder.Finish(); {
	case err != nil:
		return nil, err
	case !requester.IsAdmin():
		return nil, fmt.Errorf("%s %q is not an admin, and may not ping from another node", requester.Role, requester.Name)
	case target == s.config.Transport.Self():
		return nil, errors.New("a node cannot ping itself")
	}
	result, err := Ping(s.handlers.Context(), s.config.Transport, target)
	return result.encode(protocolVersion), err
}

// GetView returns the fleet as this node sees it, which callers must not modify.
// However many callers there are, the voters are queried at most once per viewLifetime.
func (s *Server) GetView() (*View, error) {
	view, err, _ := s.viewFlight.Do("", func() (any, error) {
		var err error
		if s.view == nil || time.Since(s.viewTime) >= viewLifetime {
			s.view, err = s.collectView()
			s.viewTime = time.Now()
		}
		return s.view, err
	})
	return view.(*View), err
}

// collectView dials nobody if this node may not view the fleet.
func (s *Server) collectView() (*View, error) {
	t := s.config.Transport
	members := t.Members()
	if members == nil {
		return nil, errors.New("the node has not received the member list yet")
	}
	own := s.buildReply(query{includesOthers: true}, members, members.FindByKey(t.Self()))
	outcomes := map[identity.Key]outcome{t.Self(): {reply: own}}
	if own.isPermitted {
		ctx, cancel := context.WithTimeout(s.handlers.Context(), 2*lateReplyTimeout)
		defer cancel()
		queryVoters(ctx, t, nil, query{includesOthers: true}, outcomes)
	}
	return buildView(t.Members(), outcomes, s.view.copyReports(time.Since(s.viewTime))), nil
}
