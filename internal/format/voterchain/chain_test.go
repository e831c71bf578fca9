package voterchain

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
)

// history is a sequence of voter lists, with the link to each but the first.
type history struct {
	clusterID   identity.ClusterID
	privateKeys map[identity.Key]identity.PrivateKey
	lists       []VoterList
	links       []Link
}

func newHistory(founderCount int) *history {
	h := &history{clusterID: identity.NewClusterID(), privateKeys: map[identity.Key]identity.PrivateKey{}}
	founders := VoterList{Version: 1}
	for range founderCount {
		founders.Keys = h.addKey(founders.Keys)
	}
	h.lists = []VoterList{founders}
	return h
}

// fork returns a history that shares the lists so far.
func (h *history) fork() *history {
	forked := *h
	forked.lists, forked.links = slices.Clone(h.lists), slices.Clone(h.links)
	return &forked
}

func (h *history) addKey(keys Keys) Keys {
	privateKey := identity.GeneratePrivateKey()
	h.privateKeys[privateKey.Public()] = privateKey
	return slices.SortedFunc(slices.Values(append(slices.Clip(keys), privateKey.Public())), identity.Key.Compare)
}

func (h *history) getLast() VoterList { return h.lists[len(h.lists)-1] }

func (h *history) sign(link Link, signers Keys) Link {
	for _, signer := range signers {
		link = link.Sign(h.clusterID, h.privateKeys[signer])
	}
	return link
}

// changeVoters appends a list, whose link has the fewest signatures that complete it.
func (h *history) changeVoters(keys Keys, versionStep uint64) Link {
	previous := h.getLast()
	next := VoterList{Version: previous.Version + versionStep, Keys: keys}
	link := h.sign(NewLink(previous.Keys, next), previous.Keys[:(len(previous.Keys)+1)/2])
	h.lists, h.links = append(h.lists, next), append(h.links, link)
	return link
}

func (h *history) addVoter() Link { return h.changeVoters(h.addKey(h.getLast().Keys), 2) }

func (h *history) removeVoter(index int) Link {
	return h.changeVoters(slices.Delete(slices.Clone(h.getLast().Keys), index, index+1), 1)
}

// drawHistory often removes the voter that it has just added, so lists recur.
func drawHistory(random *rand.Rand, changeCount int) *history {
	h := newHistory(1 + random.IntN(5))
	for range changeCount {
		if count := len(h.getLast().Keys); count == 1 || count < 6 && random.IntN(2) == 0 {
			h.addVoter()
		} else {
			h.removeVoter(random.IntN(count))
		}
	}
	return h
}

func (h *history) startChain(listIndex int) Chain {
	return New(h.clusterID).WithBase(h.lists[listIndex])
}

func requireExtension(t *testing.T, chain Chain, source Source, links ...Link) Chain {
	t.Helper()
	extended, err := chain.Extend(links, source)
	require.NoError(t, err)
	return extended
}

func TestEveryOlderListReachesTheNewest(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := drawHistory(random, 8)
		for listIndex := range h.lists {
			source := Source{IsTrusted: random.IntN(2) == 0}
			chain := requireExtension(t, h.startChain(listIndex), source, h.links...)
			require.Equal(t, h.getLast(), chain.GetHead(), "seed %d", seed)
			if source.IsTrusted {
				require.Equal(t, h.links, chain.GetLinks(), "seed %d", seed)
			}
			require.Equal(t, chain, requireExtension(t, chain, source, h.links...), "seed %d", seed)
		}
	}
}

func TestHeadIsAlwaysAListOfTheHistoryAndNeverGoesBack(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		h := drawHistory(random, 8)
		chain := h.startChain(0)
		for range 12 {
			previousVersion := chain.GetHead().Version
			if random.IntN(4) == 0 {
				chain = chain.WithBase(h.lists[random.IntN(len(h.lists))])
			} else {
				offered := slices.DeleteFunc(slices.Clone(h.links), func(Link) bool { return random.IntN(2) == 0 })
				chain, _ = chain.Extend(offered, Source{IsTrusted: random.IntN(2) == 0}) // a gap can look like a fork
			}
			require.Contains(t, h.lists, chain.GetHead(), "seed %d", seed)
			require.GreaterOrEqual(t, chain.GetHead().Version, previousVersion, "seed %d", seed)
		}
		chain = requireExtension(t, chain, Source{IsTrusted: true}, h.links...)
		require.Equal(t, h.getLast(), chain.GetHead(), "seed %d", seed)
	}
}

func TestEveryMajorityOfTheNextListCompletesTheLink(t *testing.T) {
	for founderCount := 1; founderCount <= 8; founderCount++ {
		for _, isAddition := range []bool{true, false} {
			h := newHistory(founderCount)
			if isAddition || founderCount == 1 {
				h.addVoter()
			} else {
				h.removeVoter(0)
			}
			previous, next := h.lists[0].Keys, h.lists[1]
			// The majority with the fewest previous voters starts with the added one.
			majority := slices.Clone(next.Keys)
			if index := slices.IndexFunc(majority, func(key identity.Key) bool { return !previous.Contains(key) }); index > 0 {
				majority[0], majority[index] = majority[index], majority[0]
			}
			link := NewLink(previous, next)
			require.True(t, h.sign(link, majority[:len(majority)/2+1]).IsComplete(), "%d voters", founderCount)
			require.False(t, h.sign(link, previous[:(founderCount-1)/2]).IsComplete(), "%d voters", founderCount)
		}
	}
}

func TestLinkWithoutHalfOfTheKnownVotersIsIgnored(t *testing.T) {
	h := newHistory(5)
	founders := h.lists[0].Keys
	next := VoterList{Version: 9, Keys: h.addKey(nil)}
	strangers := h.addKey(h.addKey(founders[:2]))
	for name, link := range map[string]Link{
		"two of five":               h.sign(NewLink(founders, next), founders[:2]),
		"a list of two of five":     h.sign(NewLink(founders[:2], next), founders),
		"two of five and strangers": h.sign(NewLink(strangers, next), strangers),
	} {
		chain := requireExtension(t, h.startChain(0), Source{IsTrusted: true, Seeds: founders}, link)
		require.Equal(t, h.lists[0], chain.GetHead(), name)
	}
}

func TestLinkOfAnotherClusterIsRefused(t *testing.T) {
	h := newHistory(3)
	chain := New(identity.NewClusterID()).WithBase(h.lists[0])
	extended, err := chain.Extend([]Link{h.addVoter()}, Source{IsTrusted: true})
	require.ErrorContains(t, err, "invalid signature")
	require.Equal(t, chain, extended)
}

func TestHalfOfTheKnownVotersBridgeAChangeWithNoLink(t *testing.T) {
	h := newHistory(4)
	h.removeVoter(3)
	require.Equal(t, h.addVoter().Version, requireExtension(t, h.startChain(0), Source{}, h.links[1]).GetHead().Version)
}

func TestProcessWithNoListNeedsASeed(t *testing.T) {
	h := newHistory(3)
	h.addVoter()
	h.removeVoter(0)
	founders := h.lists[0].Keys
	require.Zero(t, requireExtension(t, New(h.clusterID), Source{Seeds: h.addKey(nil)}, h.links...).GetHead())
	require.Equal(t, h.getLast(), requireExtension(t, New(h.clusterID), Source{Seeds: founders[:1]}, h.links...).GetHead())
	require.Equal(t, h.getLast(), requireExtension(t, New(h.clusterID), Source{IsTrusted: true}, h.links...).GetHead())
}

func TestForkIsReportedAndNoLinkIsAdopted(t *testing.T) {
	for _, versionStep := range []uint64{1, 2, 3, 20} {
		h := newHistory(3)
		forked := h.fork()
		h.addVoter()
		h.addVoter()
		forked.changeVoters(h.addKey(h.lists[0].Keys), versionStep)
		forked.addVoter()
		chain := requireExtension(t, h.startChain(0), Source{}, h.links...)
		extended, err := chain.Extend(forked.links, Source{IsTrusted: true})
		require.ErrorIs(t, err, ErrConflict, "version step %d", versionStep)
		require.Equal(t, chain, extended)
	}
}

func TestSignaturesCombineAtAVoterThatAppliedTheChange(t *testing.T) {
	h := newHistory(5)
	founders := h.lists[0].Keys
	h.addVoter()
	unsigned := NewLink(founders, h.getLast())
	chain := h.startChain(1).WithApplied(h.sign(unsigned, founders[:1]))
	lagging := h.startChain(0)
	for index := 1; index <= 2; index++ {
		_, isFound := chain.FindLink(unsigned.Version)
		require.False(t, isFound)
		lagging = requireExtension(t, lagging, Source{}, chain.ListShared()...)
		require.Equal(t, h.lists[0], lagging.GetHead())
		chain = requireExtension(t, chain, Source{}, h.sign(unsigned, founders[index:index+1]))
	}
	chain = chain.WithApplied(unsigned) // the log has the signatures only with the next change
	require.Equal(t, h.links, chain.ListShared())
	require.Equal(t, h.getLast(), requireExtension(t, lagging, Source{}, chain.ListShared()...).GetHead())
}

func TestRemovalIsCompleteOnlyOnceAMajorityOfTheRestHasAppliedIt(t *testing.T) {
	h := newHistory(4)
	founders := h.lists[0].Keys
	removal := h.removeVoter(0) // signed by the removed voter and one other
	chain := requireExtension(t, h.startChain(0), Source{}, removal)
	require.False(t, chain.IsRemovalComplete(founders[0]))
	require.True(t, requireExtension(t, chain, Source{}, h.sign(removal, founders[2:3])).IsRemovalComplete(founders[0]))

	h.addVoter()
	h.addVoter()
	chain = requireExtension(t, chain, Source{}, h.links...)
	proof := chain.ListRemovalProof(founders[0])
	require.Equal(t, h.links[:2], proof)
	require.True(t, requireExtension(t, h.startChain(0), Source{}, proof...).IsRemovalComplete(founders[0]))
	require.Nil(t, chain.ListRemovalProof(founders[1]))
	require.Nil(t, chain.ListRemovalProof(h.addKey(nil)[0]))
}

func TestChainKeepsTheNewestLinks(t *testing.T) {
	h := newHistory(1)
	for range MaxLinks/2 + 1 {
		h.addVoter()
		h.removeVoter(0)
	}
	chain := requireExtension(t, h.startChain(0), Source{}, h.links...)
	require.Equal(t, h.links[2:], chain.GetLinks())
}

func TestSummarySelectsLinksThatDiffer(t *testing.T) {
	h := newHistory(3)
	h.addVoter()
	h.addVoter()
	summary := ReadSummary(wire.NewDecoder(Summarize(h.links).Append(nil)))
	require.Empty(t, summary.ListMissing(h.links))
	h.links[1] = h.sign(h.links[1], h.lists[1].Keys)
	h.addVoter()
	require.Equal(t, h.links[1:], summary.ListMissing(h.links))
}

func TestRepeatedKeyIsMalformed(t *testing.T) {
	h := newHistory(3)
	link := h.addVoter()
	link.Previous = Keys{link.Previous[0], link.Previous[0], link.Previous[2]}
	decoder := wire.NewDecoder(link.Append(nil))
	ReadLink(decoder)
	require.ErrorIs(t, decoder.Finish(), wire.ErrMalformed)
}

// FuzzExtend checks that no input leads a chain to a list that its voters did not sign.
func FuzzExtend(f *testing.F) {
	h := drawHistory(rand.New(rand.NewPCG(1, 2)), 4)
	for count := range len(h.links) + 1 {
		f.Add(AppendLinks(nil, h.links[:count]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		ReadSummary(wire.NewDecoder(data))
		decoder := wire.NewDecoder(data)
		links := ReadLinks(decoder)
		if decoder.Finish() != nil {
			return
		}
		require.Equal(t, links, ReadLinks(wire.NewDecoder(AppendLinks(nil, links))))
		for _, link := range links {
			require.LessOrEqual(t, len(link.Append(nil)), MaxLinkBytes)
		}
		chain, _ := h.startChain(0).Extend(links, Source{IsTrusted: true})
		require.Contains(t, h.lists, chain.GetHead())
	})
}

func TestLinkThatAForcedRecoveryLostBlocksNoLaterLink(t *testing.T) {
	h := newHistory(3)
	lostLink := h.fork().removeVoter(2)
	recovered := VoterList{Version: 1_000_001, Keys: h.lists[0].Keys}
	h.lists = append(h.lists, recovered)
	laterLink := h.addVoter()
	trusted := Source{IsTrusted: true}

	healthy := requireExtension(t, h.startChain(0).WithBase(recovered), trusted, lostLink)
	require.Empty(t, healthy.GetLinks())

	misled := requireExtension(t, h.startChain(0), trusted, lostLink).WithBase(recovered)
	require.Equal(t, recovered, misled.GetHead())
	require.Equal(t, h.getLast(), requireExtension(t, misled, trusted, laterLink).GetHead())
}

func TestLostLinksAreDroppedAndStrandNoOutdatedProcess(t *testing.T) {
	h := newHistory(3)
	h.addVoter()
	h.removeVoter(0)
	lost := h.fork()
	lostLinks := []Link{lost.removeVoter(2), lost.addVoter()}
	recovered := VoterList{Version: 1_000_001, Keys: h.getLast().Keys}
	h.lists = append(h.lists, recovered)
	h.addVoter()
	h.removeVoter(0)
	mixed := slices.Concat(h.links[:2], lostLinks, h.links[2:])
	trusted := Source{IsTrusted: true}

	outdated := requireExtension(t, h.startChain(0), Source{}, mixed...)
	require.Equal(t, h.getLast(), outdated.GetHead())
	require.Equal(t, h.links, outdated.GetLinks())
	require.Equal(t, h.links, requireExtension(t, outdated, trusted, lostLinks...).GetLinks())

	misled := requireExtension(t, New(h.clusterID), trusted, lost.links...)
	require.Equal(t, h.links[:2], misled.WithBase(recovered).GetLinks())
	require.Equal(t, h.links, misled.WithApplied(h.links...).GetLinks())

	// The keys of a retired list cannot replace a held link by claiming a recovery.
	_, err := misled.Extend(h.links[2:], Source{})
	require.ErrorIs(t, err, ErrConflict)
}
