package retention

import (
	"crypto/sha256"
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Report is what a verified voter says about its log. A voter of protocol version 2 sets only the first three fields.
//
//	applied index | is complete | oldest index | policy bytes | applied floor | implied floor |
//	count | (floor | through index)... |
//	configured bytes | log bytes | free bytes | reserve bytes | growth bytes | device | [room floor]
type Report struct {
	// AppliedIndex is a Raft index.
	AppliedIndex uint64
	// IsComplete means that the voter holds every entry above the floor through AppliedIndex.
	// Without a policy, it means that the voter has copied all that its own retention allows.
	IsComplete bool
	// OldestIndex is the Raft index before the oldest entry that the voter holds.
	OldestIndex uint64

	// PolicyBytes and AppliedFloor are those of the voter's applied policy. PolicyBytes is 0 if it has none.
	PolicyBytes  int64
	AppliedFloor store.Floor
	// ImpliedFloor is the floor for PolicyBytes by the voter's own log, or that of the oldest archive if lower.
	ImpliedFloor store.Floor
	// RoomFloor is set if an archive is registered, which needs cluster version 4. It is the lowest floor that the
	// voter's disk has room for, and never above the floor for PolicyBytes.
	RoomFloor store.Floor
	// Ranges is what the voter holds. It is set only while the policy is not settled.
	Ranges []store.HeldRange

	// ConfiguredBytes is retention_bytes, or 0 if that is not set.
	ConfiguredBytes int64
	// Space.Device is the same for voters on one file system, and empty if that is unknown.
	Space store.LogSpace
}

// IsCompleteAboveSettledFloor reports whether the voter has applied a settled policy, and holds all that it retains.
func (r Report) IsCompleteAboveSettledFloor() bool {
	return r.PolicyBytes != 0 && len(r.Ranges) == 0 && r.IsComplete
}

// BuildReport describes this voter.
func (m *Monitor) BuildReport() (Report, error) {
	local := m.config.Store
	// The position is read first, because a snapshot install adds a gap and raises the position in one step.
	report := Report{AppliedIndex: local.Position().RaftIndex, ConfiguredBytes: m.config.ConfiguredBytes}
	policy, hasPolicy := local.GetRetentionPolicy()
	gaps, err := local.ListGaps()
	if err != nil {
		return Report{}, err
	}
	report.IsComplete = len(gaps) == 0 && local.CheckRetainedReadable() == nil
	for _, held := range slices.Backward(local.ListRanges()) {
		if held.AfterIndex < held.ThroughIndex || held.ThroughIndex >= report.AppliedIndex {
			report.OldestIndex = held.AfterIndex
		}
	}
	if hasPolicy && !policy.IsSettled {
		if report.Ranges, err = local.ListHeldRanges(); err != nil {
			return Report{}, err
		}
	}
	measured := m.measurement.Load()
	report.Space = measured.space
	if hasPolicy {
		report.PolicyBytes, report.AppliedFloor = policy.Bytes, policy.Floor
		if report.ImpliedFloor, err = local.FindImpliedFloor(policy.Bytes); err != nil {
			return Report{}, err
		}
		if err := applyArchiveHolds(local, &report, measured.holdMarginBytes); err != nil {
			return Report{}, err
		}
	}
	return report, nil
}

// qualifyDevice makes the name of a device unique among hosts. Containers on one host share its boot ID.
func qualifyDevice(device string) string {
	const digestBytes = 8
	bootID := wal.GetBootID()
	if device == "" || bootID == "" {
		return ""
	}
	digest := sha256.Sum256([]byte(bootID + device))
	return string(digest[:digestBytes])
}

// Encode returns the wire format of r.
func (r *Report) Encode() []byte {
	buffer := wire.AppendUint(nil, r.AppliedIndex)
	buffer = wire.AppendBool(buffer, r.IsComplete)
	buffer = wire.AppendUint(buffer, r.OldestIndex)
	buffer = wire.AppendInt(buffer, r.PolicyBytes)
	buffer = r.AppliedFloor.Append(buffer)
	buffer = r.ImpliedFloor.Append(buffer)
	buffer = wire.AppendUint(buffer, uint64(len(r.Ranges)))
	for _, held := range r.Ranges {
		buffer = wire.AppendUint(held.Floor.Append(buffer), held.ThroughIndex)
	}
	space := &r.Space
	sizes := []int64{r.ConfiguredBytes, space.LogBytes, space.FreeBytes, space.ReserveBytes, space.GrowthBytes}
	for _, byteCount := range sizes {
		buffer = wire.AppendInt(buffer, byteCount)
	}
	buffer = wire.AppendBytes(buffer, space.Device)
	if r.RoomFloor == (store.Floor{}) {
		return buffer
	}
	return r.RoomFloor.Append(buffer)
}

// ReadReport decodes the output of Report.Encode.
func ReadReport(decoder *wire.Decoder) Report {
	report := Report{
		AppliedIndex:    decoder.ReadUint(),
		IsComplete:      decoder.ReadBool(),
		OldestIndex:     decoder.ReadUint(),
		PolicyBytes:     decoder.ReadInt(),
		AppliedFloor:    store.ReadFloor(decoder),
		ImpliedFloor:    store.ReadFloor(decoder),
		Ranges:          readRanges(decoder),
		ConfiguredBytes: decoder.ReadInt(),
		Space: store.LogSpace{
			LogBytes:     decoder.ReadInt(),
			FreeBytes:    decoder.ReadInt(),
			ReserveBytes: decoder.ReadInt(),
			GrowthBytes:  decoder.ReadInt(),
			Device:       string(decoder.ReadBytes()),
		},
	}
	if decoder.Len() > 0 {
		report.RoomFloor = store.ReadFloor(decoder)
	}
	return report
}

func readRanges(decoder *wire.Decoder) (ranges []store.HeldRange) {
	const minRangeBytes = 3
	for range decoder.ReadCount(minRangeBytes) {
		ranges = append(ranges, store.HeldRange{Floor: store.ReadFloor(decoder), ThroughIndex: decoder.ReadUint()})
	}
	return ranges
}
