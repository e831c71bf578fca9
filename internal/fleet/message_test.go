package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/wire"
)

// FuzzDecode checks that whatever decodes survives a second round trip.
func FuzzDecode(f *testing.F) {
	sender := identity.Key{1}
	report := Report{sender, "v1", true, true, true, "note", 7, -time.Second, identity.Key{2}, identity.Key{3}, time.Millisecond, time.Minute, 2, 5}
	reply := &queryReply{isPermitted: true, reports: []Report{report, {Key: identity.Key{2}}}, voter: VoterReport{
		"leader", 3, true, map[identity.Key]time.Duration{{2}: time.Second}, []WriteSample{{8, 9, time.Millisecond, time.Second}},
	}}
	ping := PingResult{[]Route{{"host:1", identity.Key{3}, time.Second, "refused"}}, "error", identity.Key{3}, time.Second, report}
	require.Equal(f, reply, readQueryReply(wire.NewDecoder(reply.encode()), sender))
	require.Equal(f, ping, readPingResult(wire.NewDecoder(ping.encode())))
	f.Add(reply.encode())
	f.Add(ping.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := wire.NewDecoder(data)
		if decoded := readQueryReply(decoder, sender); decoder.Finish() == nil {
			require.Equal(t, decoded, readQueryReply(wire.NewDecoder(decoded.encode()), sender))
		}
		decoder = wire.NewDecoder(data)
		if decoded := readPingResult(decoder); decoder.Finish() == nil {
			require.Equal(t, decoded, readPingResult(wire.NewDecoder(decoded.encode())))
		}
	})
}
