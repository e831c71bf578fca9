package comparison

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
)

func TestDecideVerdict(t *testing.T) {
	decided := verdict{outcome: outcomeDecided, hash: rangeHash{'a'}}
	disputed, incomplete := verdict{outcome: outcomeDisputed}, verdict{outcome: outcomeIncomplete}
	for _, test := range []struct {
		voterCount                  int
		voterHashes, followerHashes string
		expected                    verdict
	}{
		{voterCount: 3, voterHashes: "aab", followerHashes: "bbb", expected: decided},
		{voterCount: 3, voterHashes: "ab", followerHashes: "aaa", expected: disputed},
		{voterCount: 3, voterHashes: "a", followerHashes: "ab", expected: incomplete},
		{voterCount: 4, voterHashes: "aabb", expected: disputed},
		{voterCount: 7, voterHashes: "aaab", expected: disputed},
		{voterCount: 7, voterHashes: "aaaabbb", expected: decided},
		{voterCount: 1, voterHashes: "a", expected: decided},
		{voterCount: 1, voterHashes: "a", followerHashes: "b", expected: disputed},
		{voterCount: 1, voterHashes: "a", followerHashes: "ab", expected: decided},
		{voterCount: 1, voterHashes: "a", followerHashes: "abb", expected: disputed},
		{voterCount: 1, followerHashes: "aa", expected: incomplete},
	} {
		var reports []report
		for index, hash := range []byte(test.voterHashes + test.followerHashes) {
			reports = append(reports, report{hash: rangeHash{hash}, isVoter: index < len(test.voterHashes)})
		}
		require.Equal(t, test.expected, decideVerdict(reports, test.voterCount), "%+v", test)
	}
}

// TestOldestMatchTimeMatchesModel uses ranges with random bounds, as the passes over changing keys do.
func TestOldestMatchTimeMatchesModel(t *testing.T) {
	const keyCount = 4 // in each space
	random, tracked := rand.New(rand.NewPCG(1, 0)), newProgress(time.Unix(0, 0))
	model := make([]int64, 2*keyCount)
	for second := int64(1); second < 2000; second++ {
		space, start := random.IntN(2), random.IntN(keyCount)
		end := start + 1 + random.IntN(keyCount-start)
		keys := store.HashRange{Space: store.Space(space), Start: make([]byte, start)}
		if end < keyCount {
			keys.End = make([]byte, end)
		}
		tracked.recordMatch(keys, time.Unix(second, 0))
		for key := start; key < end; key++ {
			model[space*keyCount+key] = second
		}
		require.Equal(t, slices.Min(model), tracked.getOldestMatchTime().Unix())
	}
}
