package fleet

import (
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A fleet stream carries one request, which starts with the version of the connection, and one
// messageReply or messageError (text). Numbers are varints, durations are microseconds,
// and a key is a length of 0 or 32 and the bytes. The fields in brackets need version 2.
//
//	push:     reports, the sender's first           reply: empty
//	query:    member list version | includes others reply: members | is permitted | voter | reports, the node's first
//	ping:     key                                   reply: count | route... | error | relay | RTT | report
//	[size]:   empty                                 reply: log index | bytes of the requester's keys
//	role:     empty, from version 3                 reply: member list version | voters | role | obeys floor
//
//	reports:  count | report...
//	report:   key | version | is ready | is catching up | has failed | note | log index | staleness | upstream | relay | RTT | age | hop count | lag
//	          | [oldest log index | oldest time in Unix seconds, or 0] | poll interval, from version 3
//	members:  member list (bytes), empty unless it is newer than the requester's
//	voter:    Raft state | term | is leader | count | (key | contact age)... | count | (log index | writes per second | p50 | p99)...
//	          | [table age | disk headroom]
//	route:    address | relay | handshake duration | error
const (
	messagePush uint8 = iota + 1
	messageQuery
	messagePing
	messageReply
	messageError
	messageSize
	messageRole
)

const (
	maxLabelBytes   = 64 // of a version or a Raft state
	maxTextBytes    = 512
	maxDuration     = 10 * 365 * 24 * time.Hour // so that sums do not overflow
	maxPollInterval = time.Minute
	maxRouteCount   = 64
	maxUnixSeconds  = 1 << 37 // JSON has no form for a time after the year 9999

	minReportBytes = len(identity.Key{}) + 14
	maxReportBytes = maxLabelBytes + maxTextBytes + 224
	// maxMessageBytes fits the member list and a report of every member.
	maxMessageBytes = membership.MaxEncodedBytes + membership.MaxMembers*maxReportBytes
)

// sanitizeText makes text safe for a terminal, and at most maxBytes long.
func sanitizeText(text string, maxBytes int) string {
	return strings.Map(func(r rune) rune {
		if r == utf8.RuneError || !strconv.IsPrint(r) {
			return ' '
		}
		return r
	}, text[:min(len(text), maxBytes)])
}

func appendText(buffer []byte, text string, maxBytes int) []byte {
	return wire.AppendBytes(buffer, text[:min(len(text), maxBytes)])
}

func readText(d *wire.Decoder, maxBytes int) string {
	text := d.ReadBytes()
	if len(text) > maxBytes {
		d.Failf("text has %d bytes, above the limit of %d", len(text), maxBytes)
		return ""
	}
	return sanitizeText(string(text), maxBytes)
}

func appendKey(buffer []byte, key identity.Key) []byte {
	if key.IsZero() {
		return wire.AppendBytes(buffer, "")
	}
	return wire.AppendBytes(buffer, key[:])
}

func readKey(d *wire.Decoder) (key identity.Key) {
	encoded := d.ReadBytes()
	if len(encoded) != 0 && len(encoded) != len(key) {
		d.Failf("key has %d bytes, expected 0 or %d", len(encoded), len(key))
	}
	copy(key[:], encoded)
	return key
}

func appendDuration(buffer []byte, duration time.Duration) []byte {
	return wire.AppendInt(buffer, duration.Microseconds())
}

func readSignedDuration(d *wire.Decoder) time.Duration {
	limit := maxDuration.Microseconds()
	return time.Duration(max(-limit, min(d.ReadInt(), limit))) * time.Microsecond
}

func readDuration(d *wire.Decoder) time.Duration { return max(readSignedDuration(d), 0) }

func appendTime(buffer []byte, value time.Time) []byte {
	return wire.AppendUint(buffer, uint64(max(value.Unix(), 0)))
}

func readTime(d *wire.Decoder) time.Time {
	seconds := d.ReadUint()
	if seconds == 0 || seconds > maxUnixSeconds {
		return time.Time{}
	}
	return time.Unix(int64(seconds), 0).UTC()
}

func appendReport(buffer []byte, protocolVersion version.Protocol, r *Report) []byte {
	buffer = appendText(appendKey(buffer, r.Key), r.Version, maxLabelBytes)
	buffer = wire.AppendBool(wire.AppendBool(buffer, r.IsReady), r.IsCatchingUp)
	buffer = appendText(wire.AppendBool(buffer, r.HasFailed), r.Note, maxTextBytes)
	buffer = appendDuration(wire.AppendUint(buffer, r.LogIndex), r.Staleness)
	buffer = appendDuration(appendKey(appendKey(buffer, r.Upstream), r.Relay), r.RTT)
	buffer = wire.AppendUint(wire.AppendUint(appendDuration(buffer, r.age), r.hopCount), r.lag)
	buffer = appendTime(wire.AppendUint(buffer, r.OldestLogIndex), r.OldestTime)
	if protocolVersion >= version.V3 {
		buffer = appendDuration(buffer, r.PollInterval)
	}
	return buffer
}

func readReport(d *wire.Decoder, protocolVersion version.Protocol) Report {
	r := Report{
		Key: readKey(d), Version: readText(d, maxLabelBytes), IsReady: d.ReadBool(), IsCatchingUp: d.ReadBool(),
		HasFailed: d.ReadBool(), Note: readText(d, maxTextBytes),
		LogIndex: d.ReadUint(), Staleness: readSignedDuration(d), Upstream: readKey(d), Relay: readKey(d), RTT: readDuration(d),
		age: readDuration(d), hopCount: min(d.ReadUint(), membership.MaxMembers), lag: d.ReadUint(),
	}
	r.OldestLogIndex = d.ReadUint()
	r.OldestTime = readTime(d)
	if protocolVersion >= version.V3 {
		r.PollInterval = min(readDuration(d), maxPollInterval)
	}
	return r
}

func appendReports(buffer []byte, protocolVersion version.Protocol, reports []Report) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(reports)))
	for index := range reports {
		buffer = appendReport(buffer, protocolVersion, &reports[index])
	}
	return buffer
}

// readReports fails unless the first report is that of sender.
func readReports(d *wire.Decoder, protocolVersion version.Protocol, sender identity.Key) []Report {
	reports := make([]Report, d.ReadCount(minReportBytes))
	for index := range reports {
		reports[index] = readReport(d, protocolVersion)
	}
	if len(reports) == 0 || reports[0].Key != sender {
		d.Failf("the first report is not that of the sender, %s", sender.ShortString())
	}
	return reports
}

type query struct {
	membersVersion uint64
	includesOthers bool
}

func (q query) encode() []byte {
	return wire.AppendBool(wire.AppendUint(nil, q.membersVersion), q.includesOthers)
}

func readQuery(d *wire.Decoder) query { return query{d.ReadUint(), d.ReadBool()} }

type queryReply struct {
	members     *membership.List
	isPermitted bool // the requester may view the fleet
	voter       VoterReport
	// tableAge is the time for which the voter has kept every report that reached it; see table.getAge.
	tableAge time.Duration
	reports  []Report
}

func (r *queryReply) encode(protocolVersion version.Protocol) []byte {
	buffer := wire.AppendBool(membership.AppendOptionalList(nil, r.members), r.isPermitted)
	buffer = wire.AppendBool(wire.AppendUint(appendText(buffer, r.voter.RaftState, maxLabelBytes), r.voter.Term), r.voter.IsLeader)
	buffer = wire.AppendUint(buffer, uint64(len(r.voter.ContactAges)))
	for key, age := range r.voter.ContactAges {
		buffer = appendDuration(appendKey(buffer, key), age)
	}
	buffer = wire.AppendUint(buffer, uint64(len(r.voter.Writes)))
	for _, sample := range r.voter.Writes {
		buffer = wire.AppendUint(wire.AppendUint(buffer, sample.LogIndex), sample.WritesPerSecond)
		buffer = appendDuration(appendDuration(buffer, sample.CommitP50), sample.CommitP99)
	}
	buffer = wire.AppendInt(appendDuration(buffer, r.tableAge), r.voter.DiskHeadroomBytes)
	if protocolVersion >= version.V4 {
		buffer = wire.AppendBool(buffer, r.voter.IsFreeingLog)
	}
	return appendReports(buffer, protocolVersion, r.reports)
}

func readQueryReply(d *wire.Decoder, protocolVersion version.Protocol, sender identity.Key) *queryReply {
	r := &queryReply{members: membership.ReadOptionalList(d)}
	r.isPermitted = d.ReadBool()
	r.voter = VoterReport{RaftState: readText(d, maxLabelBytes), Term: d.ReadUint(), IsLeader: d.ReadBool(), ContactAges: map[identity.Key]time.Duration{}}
	for range d.ReadCount(len(identity.Key{})) {
		key := readKey(d)
		r.voter.ContactAges[key] = readDuration(d)
	}
	for range d.ReadCount(4) {
		r.voter.Writes = append(r.voter.Writes, WriteSample{d.ReadUint(), d.ReadUint(), readDuration(d), readDuration(d)})
	}
	r.tableAge = readDuration(d)
	r.voter.DiskHeadroomBytes = d.ReadInt()
	r.voter.IsFreeingLog = protocolVersion >= version.V4 && d.ReadBool()
	r.reports = readReports(d, protocolVersion, sender)
	return r
}

func (p *PingResult) encode(protocolVersion version.Protocol) []byte {
	routes := p.Routes[:min(len(p.Routes), maxRouteCount)]
	buffer := wire.AppendUint(nil, uint64(len(routes)))
	for _, route := range routes {
		buffer = appendKey(appendText(buffer, route.Address, maxTextBytes), route.Relay)
		buffer = appendText(appendDuration(buffer, route.HandshakeDuration), route.Error, maxTextBytes)
	}
	buffer = appendDuration(appendKey(appendText(buffer, p.Error, maxTextBytes), p.Relay), p.RTT)
	return appendReport(buffer, protocolVersion, &p.Report)
}

func readPingResult(d *wire.Decoder, protocolVersion version.Protocol) (p PingResult) {
	for range min(d.ReadCount(4), maxRouteCount) {
		p.Routes = append(p.Routes, Route{readText(d, maxTextBytes), readKey(d), readDuration(d), readText(d, maxTextBytes)})
	}
	p.Error, p.Relay, p.RTT = readText(d, maxTextBytes), readKey(d), readDuration(d)
	p.Report = readReport(d, protocolVersion)
	return p
}
