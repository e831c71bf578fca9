package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// fuzzRoundTrip checks that whatever decodes is encoded to something that decodes alike.
func fuzzRoundTrip[T any](f *testing.F, sample T, encode func(T) []byte, decode func([]byte) (T, error)) {
	encoded := encode(sample)
	decoded, err := decode(encoded)
	require.NoError(f, err)
	require.Equal(f, sample, decoded)
	for length := range len(encoded) {
		_, err := decode(encoded[:length])
		require.ErrorIs(f, err, wire.ErrMalformed, "first %d bytes", length)
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if first, err := decode(data); err == nil {
			second, err := decode(encode(first))
			require.NoError(t, err)
			require.Equal(t, first, second)
		}
	})
}

func FuzzPreamble(f *testing.F) {
	fuzzRoundTrip(f, preamble{true, Token{1, 2}}, preamble.encode, decodePreamble)
}

func FuzzHello(f *testing.F) {
	sample := hello{
		clusterID: identity.ClusterID{1}, bootID: identity.BootID{2}, role: membership.RoleLeaf, lane: laneData,
		dialSequence: 300, relay: identity.Key{3}, record: []byte("record"),
		memberState: memberState{listedVersion: 4, summary: []uint64{5, 6}},
	}
	fuzzRoundTrip(f, sample, func(h hello) []byte { return h.encode() }, decodeHello)
}

func FuzzIncomingCircuit(f *testing.F) {
	fuzzRoundTrip(f, incomingCircuit{Token{1}, laneData, []byte("record")}, incomingCircuit.encode, decodeIncomingCircuit)
}

func FuzzQuery(f *testing.F) {
	fuzzRoundTrip(f, query{kind: queryCircuit, key: identity.Key{1}, lane: laneData},
		func(q query) []byte { return append([]byte{q.kind}, q.encode()...) },
		func(data []byte) (query, error) {
			if len(data) == 0 {
				return decodeQuery(0, nil)
			}
			return decodeQuery(data[0], data[1:])
		})
}

func FuzzRefusal(f *testing.F) {
	encoded := encodeRefusal(newRefusal(ErrBusy, time.Second, "text\x1b"))
	require.ErrorIs(f, decodeRefusal(encoded), ErrBusy)
	require.Equal(f, time.Second, getRetryAfter(decodeRefusal(encoded)))
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		err := decodeRefusal(data)
		require.NotContains(t, err.Error(), "\x1b")
		require.GreaterOrEqual(t, getRetryAfter(err), time.Duration(0))
	})
}

// Only the signed bytes verify, and only in their own cluster.
func FuzzAddressRecord(f *testing.F) {
	clusterID := identity.ClusterID{1}
	signed := signAddressRecord(identity.GeneratePrivateKey(), clusterID, 7, []string{"host:1", "[::1]:2"})
	decoded, err := decodeAddressRecord(signed.encoded)
	require.NoError(f, err)
	require.Equal(f, signed, decoded)
	require.NoError(f, decoded.verify(clusterID))
	require.Error(f, decoded.verify(identity.ClusterID{2}))
	for index := range signed.encoded {
		damaged := append([]byte(nil), signed.encoded...)
		damaged[index] ^= 1
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := decodeAddressRecord(data)
		if err != nil {
			return
		}
		require.NoError(t, validateAddresses(record.addresses))
		if record.key == signed.key && record.verify(clusterID) == nil {
			require.Equal(t, signed, record)
		}
	})
}

func TestHelloOfAnotherVersion(t *testing.T) {
	_, err := decodeHello([]byte{9, 1, 2, 3})
	require.ErrorIs(t, err, ErrVersion)
}

func TestHelloWithoutARoleIsRefused(t *testing.T) {
	_, err := decodeHello((&hello{lane: laneData}).encode())
	require.ErrorContains(t, err, "role has value 0")
}

func TestConfigErrors(t *testing.T) {
	key := identity.GeneratePrivateKey()
	for expected, config := range map[string]Config{
		"private key is missing":         {Role: membership.RoleVoter},
		"role is missing":                {PrivateKey: key},
		"a relay needs a listen address": {PrivateKey: key, Role: membership.RoleRelay},
		"seed 1 needs a key and a role":  {PrivateKey: key, Role: membership.RoleLeaf, Seeds: []Seed{{}}},
		"expected host:port":             {PrivateKey: key, Role: membership.RoleLeaf, AdvertiseAddresses: []string{"host"}},
	} {
		_, err := New(config)
		require.ErrorContains(t, err, expected)
	}
}

func TestRunClockSkipsAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := runClock{lastTime: time.Now()}
		time.Sleep(tickInterval)
		require.Equal(t, tickInterval, clock.advance())
		time.Sleep(time.Hour)
		require.Less(t, clock.advance()-tickInterval, min(stallTimeout, probeTimeout))
	})
}

type fixedListener struct{ net.Listener }

func (fixedListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }

// A node whose clock has gone back must still be able to replace its record.
func TestOwnerSupersedesTheRecordOfItsOlderProcess(t *testing.T) {
	key := identity.GeneratePrivateKey()
	node, err := New(Config{PrivateKey: key, Role: membership.RoleFollower})
	require.NoError(t, err)
	node.listener = fixedListener{}
	node.addresses.refreshOwnRecordLocked(0)
	learn := func(sequence uint64) {
		record := signAddressRecord(key, identity.ClusterID{}, sequence, []string{"old:1"})
		_, err := node.addresses.learnRecord(record.encoded, nil)
		require.NoError(t, err)
	}
	future := node.addresses.ownRecord.sequence + uint64(time.Hour.Microseconds())
	learn(future)
	require.Equal(t, future+1, node.addresses.ownRecord.sequence)
	require.Equal(t, []string{"127.0.0.1:1"}, node.addresses.ownRecord.addresses)
	learn(future + 2)
	require.Equal(t, future+1, node.addresses.ownRecord.sequence, "two processes with one key must not loop")
}

func FuzzPeerCache(f *testing.F) {
	voters := voterchain.VoterList{Version: 3, Keys: voterchain.Keys{{4}, {5}}}
	addresses := knownAddresses{working: "a:1", advertised: []string{"b:1"}}
	sample := &cacheContent{
		clusterID: identity.ClusterID{1}, listedVersion: 2,
		voters: voters,
		relays: voterchain.Keys{{6}}, removedSeeds: voterchain.Keys{{7}},
		links: []voterchain.Link{voterchain.NewLink(voterchain.Keys{{4}}, voters)},
		peers: []cachedPeer{{key: identity.Key{4}, knownAddresses: addresses}},
	}
	fuzzRoundTrip(f, sample, (*cacheContent).encode, decodeCacheContent)
}

func FuzzRemovalNotice(f *testing.F) {
	sample := removalNotice{voter: identity.Key{1}, membersVersion: 300, signature: [64]byte{2}}
	fuzzRoundTrip(f, sample, removalNotice.encode, decodeRemovalNotice)
}
