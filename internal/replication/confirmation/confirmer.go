package confirmation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// roundTimeout covers a dial through a relay.
	roundTimeout = 3 * time.Second
	// contradictionLifetime outlasts the restart that follows another voter's confirmation. A contradiction must end
	// once its voter is stopped or erased, so that `peerlog recover` can go on without that voter.
	contradictionLifetime = 5 * time.Second
)

type answer struct {
	verdict verdict
	time    time.Time
}

// Confirmer compares the log of a voter with those of the other voters. Nothing may change the log meanwhile.
type Confirmer struct {
	Transport *transport.Transport
	Log       *wal.Log
	// Store is nil if the state does not open.
	Store *store.Store
	// SeedVoters are sorted. They stand for the voters while Transport has neither a member list nor a cache.
	SeedVoters voterchain.Keys

	mutex sync.Mutex // guards answers
	// answers outlast a round, because a voter that has answered may be restarting during the next one.
	answers map[identity.Key]answer
}

// Result is what the voters have answered so far.
type Result struct {
	IsConfirmed bool
	// ConsistentCount includes this voter.
	ConsistentCount int
	// ContradictingKeys are the voters whose logs have another history.
	ContradictingKeys []identity.Key
}

// RunRound asks every other voter once. It returns early once they have confirmed the log.
func (c *Confirmer) RunRound(ctx context.Context) (Result, error) {
	own, err := getLogBounds(c.Log)
	if err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	voterLists := c.listVoterLists()
	keys := slices.Concat(voterLists...)
	slices.SortFunc(keys, identity.Key.Compare)
	var requests sync.WaitGroup
	for _, voter := range slices.Compact(keys) {
		if voter == c.Transport.Self() {
			continue
		}
		requests.Go(func() {
			c.recordVerdict(voter, c.askVoter(ctx, voter, own))
			if c.countVerdicts(voterLists).IsConfirmed {
				cancel()
			}
		})
	}
	requests.Wait()
	return c.countVerdicts(voterLists), c.Log.Err()
}

// listVoterLists returns the newest voters that the transport knows, and those of its member list. The two differ if
// this voter has missed a change.
func (c *Confirmer) listVoterLists() []voterchain.Keys {
	newest := c.Transport.GetVoterList().Keys
	if len(newest) == 0 {
		return []voterchain.Keys{c.SeedVoters}
	}
	return []voterchain.Keys{newest, voterchain.ListKeys(c.Transport.Members().FilterByRole(membership.RoleVoter))}
}

// askVoter takes a failure for no answer. If the failure is that of the own log, RunRound returns it.
func (c *Confirmer) askVoter(ctx context.Context, voter identity.Key, own logBounds) verdict {
	var result verdict
	switch other, err := requestSample(ctx, c.Transport, voter, own); {
	case errors.Is(err, transport.ErrVersion):
		result, _ = c.askVersion2(ctx, voter, own)
	case err == nil:
		result, _ = compareSample(c.Log, own, other)
	}
	return result
}

func (c *Confirmer) recordVerdict(voter identity.Key, latest verdict) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.answers == nil {
		c.answers = map[identity.Key]answer{}
	}
	if latest != verdictUnknown {
		c.answers[voter] = answer{verdict: latest, time: time.Now()}
	}
}

func (c *Confirmer) countVerdicts(voterLists []voterchain.Keys) Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result := Result{ConsistentCount: 1}
	for voter, latest := range c.answers {
		switch {
		case latest.verdict == verdictConsistent:
			result.ConsistentCount++
		case time.Since(latest.time) < contradictionLifetime:
			result.ContradictingKeys = append(result.ContradictingKeys, voter)
		}
	}
	slices.SortFunc(result.ContradictingKeys, identity.Key.Compare)
	hasMajority := func(voters voterchain.Keys) bool {
		consistentCount := 0
		for _, voter := range voters {
			if voter == c.Transport.Self() || c.answers[voter].verdict == verdictConsistent {
				consistentCount++
			}
		}
		return consistentCount > len(voters)/2
	}
	result.IsConfirmed = slices.ContainsFunc(voterLists, hasMajority)
	return result
}
