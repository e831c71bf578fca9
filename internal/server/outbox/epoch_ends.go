package outbox

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// The confirmed file describes only the latest epoch. The epochs file has the same facts for each earlier one that had
// pending writes when the latest began, so that their loss is noticed even if no segment of theirs is left.

// loadEpochEnds ignores a file that is not intact, because the segments usually have the same information.
func (s *Store) loadEpochEnds(exists bool) error {
	if !exists {
		return nil
	}
	content, err := s.readFileLocked(epochsName)
	encoded, isIntact := wire.StripChecksum(content)
	if !isIntact {
		return err
	}
	decoder := wire.NewDecoder(encoded)
	for decoder.Len() > 0 {
		last := queued.Position{EpochNumber: decoder.ReadUint(), Sequence: decoder.ReadUint()}
		s.epochEnds = append(s.epochEnds, confirmation{last: last, nonce: decoder.ReadUint()})
	}
	return decoder.Finish()
}

func (s *Store) findEpochEnd(epochNumber uint64) (_ confirmation, isFound bool) {
	index := slices.IndexFunc(s.epochEnds, func(end confirmation) bool { return end.last.EpochNumber == epochNumber })
	if index < 0 {
		return confirmation{}, false
	}
	return s.epochEnds[index], true
}

// saveEpochEndsLocked precedes the first segment of an epoch.
func (s *Store) saveEpochEndsLocked() error {
	ends, err := s.listPendingEpochEndsLocked()
	if err != nil || len(ends) == 0 && len(s.epochEnds) == 0 {
		return err
	}
	var encoded []byte
	for _, end := range ends {
		encoded = wire.AppendUint(wire.AppendUint(encoded, end.last.EpochNumber), end.last.Sequence)
		encoded = wire.AppendUint(encoded, end.nonce)
	}
	if err := disk.ReplaceFile(s.options.FS, s.getPath(epochsName), wire.AppendChecksum(encoded, 0)); err != nil {
		return err
	}
	s.epochEnds = ends
	return nil
}

func (s *Store) listPendingEpochEndsLocked() (ends []confirmation, _ error) {
	for _, pending := range s.segments {
		if pending.countWritesAfter(s.progress.resolved) == 0 {
			continue
		}
		if len(ends) == 0 || ends[len(ends)-1].last.EpochNumber != pending.first.EpochNumber {
			stored, _ := s.findEpochEnd(pending.first.EpochNumber)
			ends = append(ends, stored)
		}
		end := &ends[len(ends)-1]
		if end.last = pending.getLastPosition(); end.nonce != 0 {
			continue
		}
		var err error
		if end.nonce, err = s.readNonceLocked(pending); err != nil {
			return nil, err
		}
	}
	return ends, nil
}

// readNonceLocked returns the nonce of the epoch of source, or 0 if source does not show it.
func (s *Store) readNonceLocked(source *segment) (uint64, error) {
	if source.sizeBytes == 0 {
		return source.nonce, nil
	}
	content, err := s.readFileLocked(source.getName())
	if entries, _ := decodeRecords(content); len(entries) > 0 {
		return entries[0].Epoch.Nonce, err
	}
	return 0, err
}
