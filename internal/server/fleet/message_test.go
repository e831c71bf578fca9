package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
)

func newSampleReport(sender identity.Key) Report {
	return Report{
		Key: sender, Version: "v1", IsReady: true, IsCatchingUp: true, HasFailed: true, Note: "note", LogIndex: 7,
		OldestLogIndex: 4, OldestTime: time.Unix(1_800_000_000, 0).UTC(), Staleness: -time.Second,
		Upstream: identity.Key{2}, Relay: identity.Key{3}, RTT: time.Millisecond, age: time.Minute, hopCount: 2, lag: 5,
	}
}

// FuzzDecode checks that whatever decodes survives a second round trip.
func FuzzDecode(f *testing.F) {
	sender := identity.Key{1}
	report := newSampleReport(sender)
	reply := &queryReply{isPermitted: true, tableAge: time.Hour, reports: []Report{report, {Key: identity.Key{2}}}}
	reply.voter = VoterReport{
		RaftState: "leader", Term: 3, IsLeader: true, ContactAges: map[identity.Key]time.Duration{{2}: time.Second},
		Writes: []WriteSample{{LogIndex: 8, WritesPerSecond: 9, CommitP50: time.Millisecond, CommitP99: time.Second}},
	}
	ping := PingResult{
		Routes: []Route{{Address: "host:1", Relay: identity.Key{3}, HandshakeDuration: time.Second, Error: "refused"}},
		Error:  "error", Relay: identity.Key{3}, RTT: time.Second, Report: report,
	}
	require.Equal(f, reply, readQueryReply(wire.NewDecoder(reply.encode(version.V2)), version.V2, sender))
	require.Equal(f, ping, readPingResult(wire.NewDecoder(ping.encode(version.V2)), version.V2))
	protocols := []version.Protocol{version.V1, version.V2}
	for _, protocol := range protocols {
		f.Add(reply.encode(protocol))
		f.Add(ping.encode(protocol))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, protocol := range protocols {
			decoder := wire.NewDecoder(data)
			if decoded := readQueryReply(decoder, protocol, sender); decoder.Finish() == nil {
				require.Equal(t, decoded, readQueryReply(wire.NewDecoder(decoded.encode(protocol)), protocol, sender))
			}
			decoder = wire.NewDecoder(data)
			if decoded := readPingResult(decoder, protocol); decoder.Finish() == nil {
				require.Equal(t, decoded, readPingResult(wire.NewDecoder(decoded.encode(protocol)), protocol))
			}
		}
	})
}
