package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
)

// A recovery can lose committed entries, and records term boundaries that show which. An intact replica with such
// entries is refused by its upstream. A replica in repair reports no position, so it checks its former log itself,
// against the boundaries in its snapshot.

// ErrNoTermBoundaries reports a snapshot that does not show which entries of a leaf's former log a recovery has lost.
var ErrNoTermBoundaries = errors.New("the cluster has had a forced recovery since this leaf's damaged log ended, " +
	"and only an upstream of protocol version 3 tells which of its entries are valid; " +
	"upgrade the voters, or erase the leaf's data to continue without that log")

// ListTermBoundaries returns the boundaries that the recovery elections have recorded.
func (s *Store) ListTermBoundaries() (boundaries []record.TermBoundary, err error) {
	var decodeErr error
	start, end := []byte{record.TermBoundaryTag}, []byte{record.TermBoundaryTag + 1}
	err = s.Scan(start, end, Query{Space: SpaceSystem}, func(pair record.KeyValue) bool {
		var boundary record.TermBoundary
		boundary, decodeErr = record.DecodeTermBoundary(pair)
		boundaries = append(boundaries, boundary)
		return decodeErr == nil
	})
	if err := errors.Join(err, decodeErr); err != nil {
		return nil, fmt.Errorf("read the term boundaries: %w", err)
	}
	return boundaries, nil
}

func isTermBoundary(change *record.Change) bool {
	return change.Kind == record.KindSystemPut && len(change.Key) > 0 && change.Key[0] == record.TermBoundaryTag
}

// AddTermBoundaries adds the term boundaries to each chunk of a snapshot without system keys, which protocol
// version 2 cannot decode.
func (e *Export) AddTermBoundaries() { e.addsTermBoundaries = !e.filter.IncludeSystem }

// appendTermBoundaries includes the zero boundary, which contradicts no entry and shows that the list is complete.
func (e *Export) appendTermBoundaries(builder *chunkBuilder) error {
	if !e.addsTermBoundaries {
		return nil
	}
	boundaries, err := e.store.ListTermBoundaries()
	for _, boundary := range append(boundaries, record.TermBoundary{}) {
		pair := boundary.Encode()
		builder.add(record.Change{Kind: record.KindSystemPut, KeyValue: pair}, uint32(len(pair.Value)))
	}
	return err
}

// takeTermBoundaries cuts the former log by the boundaries in next, and removes those that the store does not hold.
func (i *Import) takeTermBoundaries(next *chunk) error {
	var boundaries []record.TermBoundary
	if i.store.log.HasFormerLog() {
		var err error
		if boundaries, err = next.decodeTermBoundaries(); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
		}
	}
	if !i.filter.IncludeSystem {
		next.changes = slices.DeleteFunc(next.changes, func(change datafile.Change) bool {
			return isTermBoundary(&change.Change)
		})
	}
	last, err := i.store.log.CutFormerLog(func(index, term uint64) bool {
		return slices.ContainsFunc(boundaries, func(boundary record.TermBoundary) bool {
			return boundary.Contradicts(index, term)
		})
	})
	followsForcedRecovery := last.Index != 0 && next.progress.state.Term >= last.Term+record.MinForcedTermSkip
	if err == nil && followsForcedRecovery && !i.filter.IncludeSystem && len(boundaries) == 0 {
		return ErrNoTermBoundaries
	}
	return err
}

func (c *chunk) decodeTermBoundaries() (boundaries []record.TermBoundary, err error) {
	for index := range c.changes {
		change := c.changes[index]
		if !isTermBoundary(&change.Change) {
			continue
		}
		if change.Value, err = c.readValue(&change); err != nil {
			return nil, err
		}
		boundary, err := record.DecodeTermBoundary(change.KeyValue)
		if err != nil {
			return nil, err
		}
		boundaries = append(boundaries, boundary)
	}
	return boundaries, nil
}

// checkFormerLog cuts the former log at position, the end of a snapshot. It drops all of it if it contradicts that
// position although it agrees with every boundary: a recovery by the first release recorded none, so nothing shows
// where the lost entries begin.
func (s *Store) checkFormerLog(position Position) error {
	last, err := s.log.CutFormerLog(func(index, _ uint64) bool { return index > position.RaftIndex })
	if err != nil || last.Index == 0 {
		return err
	}
	isLost := record.TermBoundary{RaftIndex: position.RaftIndex, Term: position.Term}.Contradicts(last.Index, last.Term)
	if header, err := record.DecodeHeader(last.Data); err == nil {
		// Voters with old disks have forgotten their terms too, so two histories can have the same ones.
		isLost = isLost || header.LastLogIndex > position.LogIndex ||
			(last.Index == position.RaftIndex && header.LastLogIndex != position.LogIndex)
	}
	if !isLost {
		return nil
	}
	s.logger.Warn("dropping the damaged log, because the cluster has lost some of its entries",
		"raft_index", last.Index, "term", last.Term)
	return s.DropFormerLog()
}
