package recoverer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

const (
	// The sizes are estimates from samples, so each volume needs this share more, and minSpaceMarginBytes at least.
	bytesToMarginRatio  = 8
	minSpaceMarginBytes = 8 << 20
)

// peakUsage is the most that a succession adds to the directories of one node.
type peakUsage struct{ dataBytes, stateBytes, logBytes int64 }

// checkSpace precedes the retirement, after which any participant without space keeps the successor from starting.
func (p *proposer) checkSpace() error {
	for _, key := range p.plan.Participants {
		if err := p.checkFreeSpace(key, p.estimatePeak(key)); err != nil {
			return err
		}
	}
	p.newVoterPeak = p.estimateCopyPeak()
	return nil
}

// estimateCopyPeak is estimatePeak for a voter with no data.
func (p *proposer) estimateCopyPeak() peakUsage {
	if summary := p.options.Backup; summary != nil {
		return peakUsage{stateBytes: summary.GetStateBytes()}
	}
	peak := peakUsage{stateBytes: p.survey.Reports[p.sourceKey].SnapshotBytes}
	if p.isFollower(p.sourceKey) {
		peak.logBytes = p.estimateHistoryBytes(nil)
	}
	return peak
}

// checkNewVoterSpace asks the participating voters, whose keys a new voter admits, until each new voter is checked.
// A voter of protocol version 3 checks none.
func (p *Proposal) checkNewVoterSpace(
	ctx context.Context, t *transport.Transport, configuredID identity.ClusterID,
) error {
	query := recovery.NewVoterQuery{ConfiguredID: configuredID}
	for _, key := range p.newVoters {
		query.Voters = append(query.Voters, recovery.Peer{Key: key, Addresses: p.members.FindByKey(key).Addresses})
	}
	for _, participant := range p.plan.Participants {
		if len(query.Voters) == 0 || !p.plan.HasVoter(participant) {
			continue
		}
		queryCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		storages, err := recovery.QueryNewVoterStorage(queryCtx, t, participant, query)
		cancel()
		if err != nil {
			continue // the retirement will report a participant that stays silent
		}
		for _, key := range p.newVoters {
			if storage := storages[key]; storage != nil {
				if err := checkVolumes(p.members.FindByKey(key).Name, storage, p.newVoterPeak); err != nil {
					return err
				}
			}
		}
		isChecked := func(voter recovery.Peer) bool { return storages[voter.Key] != nil }
		query.Voters = slices.DeleteFunc(query.Voters, isChecked)
	}
	return ctx.Err()
}

func (p *proposer) estimatePeak(participant identity.Key) (peak peakUsage) {
	report, source := p.survey.Reports[participant], p.survey.Reports[p.sourceKey]
	switch summary := p.options.Backup; {
	case participant == p.plan.BackupHolder:
		peak = p.estimateBackupPeak()
		peak.logBytes += p.estimateHistoryBytes(nil)
		return peak
	case summary != nil:
		return peakUsage{stateBytes: summary.GetStateBytes()}
	case report.LogEnd == p.base || report.HasLeader: // its log may be the newest once all have retired
		// The source stages the live data in data_dir, and imports it from there. The entries that put the leased keys
		// again are in the staged log, in a file beside it, and in its own log.
		leasedBytes := cmp.Or(report.Storage, &recovery.Storage{}).LeasedBytes
		peak = peakUsage{
			dataBytes: report.SnapshotBytes + 2*leasedBytes, stateBytes: report.SnapshotBytes, logBytes: leasedBytes,
		}
	default:
		peak = peakUsage{stateBytes: source.SnapshotBytes}
	}
	// With a voter as the source, the other voters copy the log only after the start.
	if !p.isFollower(participant) && (participant == p.sourceKey || p.isFollower(p.sourceKey)) {
		peak.logBytes += p.estimateHistoryBytes(report.HeldRanges)
	}
	return peak
}

// estimateBackupPeak covers the file, its staged content, and the holder's own copy of that.
func (p *proposer) estimateBackupPeak() peakUsage {
	summary := p.options.Backup
	stateBytes := summary.GetStateBytes()
	return peakUsage{dataBytes: 2 * summary.Bytes, stateBytes: stateBytes, logBytes: summary.Bytes - stateBytes}
}

// estimateHistoryBytes returns the size of the entries that a voter with the ranges held copies before it starts.
func (p *proposer) estimateHistoryBytes(held []recovery.IndexRange) (totalBytes int64) {
	copied := recovery.IndexRange{AfterIndex: p.plan.FloorIndex, ThroughIndex: p.base.RaftIndex}
	suppliers := p.plan.HistoryHolders
	if p.isFollower(p.sourceKey) {
		// That source sends all that follows the voter's log, also below the floor.
		copied.AfterIndex, suppliers = min(copied.AfterIndex, findEndIndex(held)), p.listSuppliers()
	}
	missing := recovery.SubtractRanges([]recovery.IndexRange{copied}, held)
	for _, supplier := range suppliers {
		report := p.survey.Reports[supplier]
		for _, segment := range cmp.Or(report.Storage, &recovery.Storage{}).Segments {
			whole := []recovery.IndexRange{segment.IndexRange}
			skippedShare := float64(countEntries(recovery.SubtractRanges(whole, missing))) / float64(countEntries(whole))
			totalBytes += int64(float64(segment.Bytes) * (1 - skippedShare))
		}
		missing = recovery.SubtractRanges(missing, report.HeldRanges)
	}
	return totalBytes
}

func (p *proposer) checkFreeSpace(node identity.Key, peak peakUsage) error {
	return checkVolumes(p.survey.getName(node), p.survey.Reports[node].GetStorage(), peak)
}

func checkVolumes(nodeName string, storage *recovery.Storage, peak peakUsage) error {
	directories := []struct {
		name       string
		volume     recovery.Volume
		addedBytes int64
	}{
		{name: "data_dir", volume: storage.DataVolume, addedBytes: peak.dataBytes},
		{name: "state volume", volume: storage.StateVolume, addedBytes: peak.stateBytes},
		{name: "log volume", volume: storage.LogVolume, addedBytes: peak.logBytes},
	}
	bytesByVolume := map[string]int64{}
	for _, directory := range directories {
		bytesByVolume[directory.volume.ID] += directory.addedBytes
	}
	for _, directory := range directories {
		addedBytes, freeBytes := bytesByVolume[directory.volume.ID], directory.volume.FreeBytes
		neededBytes := addedBytes + max(addedBytes/bytesToMarginRatio, minSpaceMarginBytes)
		if addedBytes > 0 && freeBytes >= 0 && freeBytes < neededBytes {
			return fmt.Errorf("%s needs about %s of free space in its %s for the successor's first start, and has %s",
				nodeName, units.FormatBytes(float64(neededBytes)), directory.name,
				units.FormatBytes(float64(freeBytes)))
		}
	}
	return nil
}
