package resume

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newRandomMessage(seed byte, byteCount int) []byte {
	message := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(message) // never fails
	return message
}

// transferMessage returns what arrives of message on a new stream that carries at most streamBytes.
func transferMessage(t *testing.T, cache *Cache, message []byte, streamBytes int) (received []byte) {
	var offer Offer
	require.NoError(t, offer.SetHashes(cache.EncodeOffer()))
	for part := range offer.SplitMessage(message) {
		if streamBytes -= len(part.Payload); streamBytes < 0 {
			cache.AddPartial(received)
			break
		}
		require.False(t, part.IsLast && part.IsReference)
		if part.IsReference {
			var err error
			part.Payload, err = cache.GetChunk(part.Payload)
			require.NoError(t, err)
		}
		received = append(received, part.Payload...)
	}
	require.True(t, bytes.HasPrefix(message, received))
	return received
}

func TestMessageArrivesThoughEachAttemptDiffers(t *testing.T) {
	for name, body := range map[string][]byte{"random": newRandomMessage(1, 1<<20), "zeros": make([]byte, 1<<20)} {
		var cache Cache
		t.Cleanup(cache.Clear)
		for attempt := 1; ; attempt++ {
			require.Less(t, attempt, 10, name)
			body[50_000]++
			message := slices.Concat(newRandomMessage(2, attempt), body)
			if len(transferMessage(t, &cache, message, 200_000)) == len(message) {
				break
			}
		}
	}
}

func TestCacheExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache Cache
		cache.AddPartial(newRandomMessage(1, 300_000))
		time.Sleep(maxOfferedAge - time.Second)
		var offer Offer
		encoded := cache.EncodeOffer()
		require.NoError(t, offer.SetHashes(encoded))
		require.True(t, offer.IsActive())
		time.Sleep(offerLifetime)
		require.False(t, offer.IsActive())
		require.Empty(t, cache.EncodeOffer())
		_, err := cache.GetChunk(encoded[:hashBytes])
		require.NoError(t, err, "a chunk outlives its last offer")
		time.Sleep(2 * offerLifetime)
		_, err = cache.GetChunk(encoded[:hashBytes])
		require.ErrorContains(t, err, "not cached")
	})
}

func TestOfferIsBounded(t *testing.T) {
	var cache Cache
	t.Cleanup(cache.Clear)
	var offer Offer
	require.False(t, offer.IsActive())
	message := newRandomMessage(1, 20<<20)
	for _, partial := range [][]byte{newRandomMessage(2, 1<<20), message} {
		cache.AddPartial(partial)
		require.NoError(t, offer.SetHashes(cache.EncodeOffer()))
	}
	offer.SplitMessage(message)
	require.False(t, offer.IsActive(), "the sender hashes at most maxHashedBytes and one message")

	require.Error(t, offer.SetHashes(make([]byte, MaxOfferBytes+hashBytes)))
	require.Error(t, offer.SetHashes(make([]byte, hashBytes+1)))
	_, err := cache.GetChunk(make([]byte, hashBytes-1))
	require.Error(t, err)
}
