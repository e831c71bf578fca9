package undo

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/delvane/peerlog/client"
)

// A job does not return from its claim if its key has been put again meanwhile. So if that put is the mistake, the key
// must get the job's value, although it did not exist before the put. Only the log shows the claim: it is a write that
// deletes the job's key, and then creates one key with a lease and the same value.

// deletion is a delete of a key, which may be a claim.
type deletion struct {
	logIndex uint64
	writer   string
	// valueHash is that of the deleted value, or nil if its put has left the log.
	valueHash *[sha256.Size]byte
}

func (d *deletion) mayHaveValue(value []byte) bool {
	return d.valueHash == nil || *d.valueHash == sha256.Sum256(value)
}

// isExpiryAfter reports whether d is the end of a lease after logIndex. A member's delete of a claim completes its job.
func (d *deletion) isExpiryAfter(logIndex uint64) bool {
	return d.writer == client.ClusterWriter && d.logIndex > logIndex
}

// findSupersededJobs completes the steps that created the key of a claimed job, or may have.
func (p *Plan) findSupersededJobs(
	ctx context.Context, c *client.Client, selection Selection, currentIndex uint64,
) error {
	deletions, err := p.findEarlierDeletes(ctx, c, selection.Keys)
	if err != nil {
		return err
	}
	claims := map[uint64]*client.KeyValue{} // by log index; nil for another write
	unclaimed := maps.Clone(p.steps)
	maps.DeleteFunc(unclaimed, func(_ string, step *Step) bool { return !isCreated(step) })
	for key, keyDeletions := range deletions {
		step := p.steps[key]
		for position, deleted := range slices.Backward(keyDeletions) {
			index := deleted.logIndex
			if _, isKnown := claims[index]; !isKnown {
				if claims[index], err = readClaim(ctx, c, selection.ReadablePrefixes, index); err != nil {
					return err
				}
			}
			if claims[index] != nil && deleted.mayHaveValue(claims[index].Value) {
				isAmbiguous := position < len(keyDeletions)-1 || deleted.valueHash == nil
				if err := step.resolveClaim(ctx, c, claims[index], currentIndex, isAmbiguous); err != nil {
					return err
				}
				delete(unclaimed, key)
				break // only the latest claim of a job returns it
			}
			if selection.mayHideClaim(deleted.writer) {
				step.HiddenClaimIndex = index
				break
			}
		}
	}
	return p.findCompactedClaims(ctx, c, selection, slices.Collect(maps.Values(unclaimed)), currentIndex)
}

// mayHideClaim reports whether a claim by writer can be outside ReadablePrefixes.
// That includes the caller's own, because its read grants may have been narrowed since.
func (s *Selection) mayHideClaim(writer string) bool {
	return writer != client.ClusterWriter && !slices.Contains(s.ReadablePrefixes, "")
}

// findEarlierDeletes returns the deletes before FirstIndex of each key that did not exist then.
func (p *Plan) findEarlierDeletes(
	ctx context.Context, c *client.Client, keys client.Range,
) (map[string][]deletion, error) {
	if !slices.ContainsFunc(slices.Collect(maps.Values(p.steps)), isCreated) {
		return nil, nil
	}
	deletions := map[string][]deletion{}
	for startIndex := uint64(1); startIndex < p.FirstIndex; {
		events := c.Watch(ctx, keys, client.FromIndex(startIndex), client.ThroughIndex(p.FirstIndex-1))
		oldestIndex := p.FirstIndex
		valueHashes := map[string]*[sha256.Size]byte{}
		for event, err := range events {
			switch {
			case err != nil:
				if oldestIndex = getOldestIndex(err); oldestIndex <= startIndex {
					return nil, err
				}
				p.IsClaimSearchPartial, p.claimSearchIndex = true, oldestIndex
			case !isCreated(p.steps[event.Key]):
			case event.Type == client.EventPut:
				valueHashes[event.Key] = new(sha256.Sum256(event.Value))
			case event.Type == client.EventDelete:
				deleted := deletion{logIndex: event.ModIndex, writer: event.Writer, valueHash: valueHashes[event.Key]}
				deletions[event.Key] = append(deletions[event.Key], deleted)
			}
		}
		startIndex = oldestIndex
	}
	return deletions, nil
}

// readClaim returns the key that the write at index has claimed, or nil if it is not a claim within prefixes.
// That write is known to delete a key.
func readClaim(ctx context.Context, c *client.Client, prefixes []string, index uint64) (*client.KeyValue, error) {
	const claimEventCount = 2
	var claim *client.KeyValue
	changedKeys := map[string]bool{} // prefixes may overlap
	for _, prefix := range prefixes {
		hasPut := false
		for event, err := range c.Watch(ctx, client.Prefix(prefix), client.FromIndex(index), client.ThroughIndex(index)) {
			if errors.Is(err, client.ErrNotHeld) {
				return nil, fmt.Errorf("log index %d may have claimed a job under the prefix %q; "+
					"run undo on a node that holds all of your read prefixes: %w", index, prefix, err)
			}
			if err != nil {
				return nil, err
			}
			if changedKeys[event.Key] = true; len(changedKeys) > claimEventCount || hasPut {
				return nil, nil
			}
			hasPut = event.Type == client.EventPut // the last event of a claim
			if event.Type == client.EventPut && event.Lease != 0 && event.CreateIndex == index {
				claim = cloneKeyValue(&event.KeyValue)
			}
		}
	}
	return claim, nil
}

// resolveClaim finds how claim, the last one of the step's key before the selection, has ended.
// isAmbiguous means that the value of claim is unverified, or that the key was put and deleted between the two.
// The log does not tell whether that delete cancelled the job or was an undo. The leader knows while the claim lasts.
func (s *Step) resolveClaim(
	ctx context.Context, c *client.Client, claim *client.KeyValue, currentIndex uint64, isAmbiguous bool,
) error {
	end, err := findClaimEnd(ctx, c, claim, currentIndex)
	if err == nil {
		s.recordClaimEnd(claim, end, isAmbiguous)
	}
	return err
}

// recordClaimEnd completes resolveClaim. end is nil if claim is live.
func (s *Step) recordClaimEnd(claim *client.KeyValue, end *deletion, isAmbiguous bool) {
	switch {
	case end == nil:
		s.liveClaim = claim
	case end.writer == "" && end.logIndex >= s.firstIndex:
		// Protocol version 1 reports no writer, so this may be an expiry, and the first selected put its returned job.
		s.AmbiguousClaimIndex = claim.CreateIndex
	case !end.isExpiryAfter(s.firstIndex):
	case isAmbiguous:
		s.AmbiguousClaimIndex = claim.CreateIndex
	default:
		s.Earlier = &client.KeyValue{Key: s.Key, Value: claim.Value, ModIndex: claim.CreateIndex}
	}
}

// findClaimEnd returns the delete of claim, or nil if claim is live at currentIndex.
func findClaimEnd(
	ctx context.Context, c *client.Client, claim *client.KeyValue, currentIndex uint64,
) (*deletion, error) {
	events := c.Watch(ctx, client.Key(claim.Key), client.FromIndex(claim.CreateIndex), client.ThroughIndex(currentIndex))
	for event, err := range events {
		if err != nil {
			return nil, err
		}
		if event.Type == client.EventDelete {
			return &deletion{logIndex: event.ModIndex, writer: event.Writer}, nil
		}
	}
	return nil, nil
}
