package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestReservationsAreSingleUseAndBounded(t *testing.T) {
	table := newReservationTable()
	source, otherSource := identity.GeneratePrivateKey().Public(), identity.GeneratePrivateKey().Public()
	otherToken := table.add(issuedReservation{source: otherSource})
	var tokens []Token
	for index := range byte(maxReservationsPerKey + 1) {
		tokens = append(tokens, table.add(issuedReservation{source: source, request: query{key: identity.Key{index}}}))
	}
	takeToken := func(token Token) bool {
		_, isFound := table.take(token)
		return isFound
	}
	require.False(t, takeToken(tokens[0]), "the oldest token above the limit")
	require.True(t, takeToken(tokens[1]))
	require.False(t, takeToken(tokens[1]), "a used token")
	table.removeSources(func(key identity.Key) bool { return key == source })
	require.False(t, takeToken(tokens[2]), "a token of a removed key")
	require.True(t, takeToken(otherToken))
	require.Empty(t, table.byToken)
}

func TestRepeatedReservationsForOnePeerDoNotEvictAnother(t *testing.T) {
	table := newReservationTable()
	upstreamToken := table.add(issuedReservation{request: query{key: identity.Key{1}}})
	var neighborToken Token
	for range 2 * maxReservationsPerKey {
		neighborToken = table.add(issuedReservation{request: query{key: identity.Key{2}}})
	}
	require.Len(t, table.byToken, 2)
	require.Contains(t, table.byToken, upstreamToken)
	require.Contains(t, table.byToken, neighborToken)
}
