package store

import (
	"sync/atomic"

	"github.com/delvane/peerlog/internal/base/wire"
)

// interimManifestName holds interimRetention.limitBytes as one varint.
const interimManifestName = "RETENTION"

// interimRetention stands in for the RetentionPolicy on a voter whose cluster has logged none, as during an upgrade.
//
// It is the largest log that the disk has had room for, and at least the log that the voter began with. It never
// falls, so a full disk deletes nothing, while a log that the disk has always bounded keeps its size and needs no
// more space. See journal/retention-floor.md.
type interimRetention struct {
	limitBytes atomic.Int64 // 0 before the first measurement
	// storedBytes is the content of the file. It needs maintenanceMutex.
	storedBytes int64
}

func (s *retentionManager) hasInterimRetention() bool {
	return s.floor.isVoter && s.floor.policy.Load() == nil
}

// getInterimBytes returns the size of the log that a voter without a policy keeps.
func (s *retentionManager) getInterimBytes() int64 {
	limitBytes := s.floor.interim.limitBytes.Load()
	if limitBytes == 0 {
		return s.configuredBytes
	}
	return min(s.configuredBytes, limitBytes)
}

// raiseInterimRetention measures the disk. It needs maintenanceMutex.
func (s *retentionManager) raiseInterimRetention() {
	if !s.hasInterimRetention() {
		return
	}
	interim, space := &s.floor.interim, s.space.GetLogSpace()
	limitBytes := interim.limitBytes.Load()
	if limitBytes == 0 {
		read := func(decoder *wire.Decoder) { interim.storedBytes = decoder.ReadInt() }
		if err := s.directory.ReadManifest(interimManifestName, read); err != nil {
			interim.storedBytes = 0
		}
		// A log exceeds its limit during cleaning, so its size must not raise the limit at every start.
		if limitBytes = interim.storedBytes; limitBytes == 0 {
			limitBytes = space.LogBytes
		}
	}
	limitBytes = max(limitBytes, space.GetMaxLogBytes(1))
	interim.limitBytes.Store(limitBytes)
	const storedToStepRatio = 64 // the free space changes all the time
	isDue := limitBytes-interim.storedBytes > interim.storedBytes/storedToStepRatio
	// An empty voter is about to copy a policy, or to log one. After a failure, the next round tries again.
	if isDue && s.Position().RaftIndex > 0 {
		if s.directory.WriteManifest(interimManifestName, wire.AppendInt(nil, limitBytes)) == nil {
			interim.storedBytes = limitBytes
		}
	}
}
