package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// endorsedName lists the plans that a node may have endorsed since it last ran. It precedes each retirement and each
// signature. It is not part of the Record, which protocol version 3 must still read.
//
//	ID of the plan for which the node has retired (16) | count | plan... | CRC32C
const endorsedName = "succession.endorsed"

// listEndorsed returns the plans that the node with record may have endorsed since it last ran.
// isKnown is false if it has retired twice with no record of that, as protocol version 3 does.
func (d Directory) listEndorsed(record Record) (plans []*succession.Plan, isKnown bool, err error) {
	retiredFor := record.RetiredFor
	if retiredFor == nil {
		return nil, true, nil
	}
	data, err := disk.ReadFile(d.FS, d.join(endorsedName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	content, isIntact := wire.StripChecksum(data)
	decoder := wire.NewDecoder(content)
	var retiredID identity.ClusterID
	decoder.ReadFixed(retiredID[:])
	plans = readPlans(decoder)
	if isIntact && decoder.Finish() == nil && retiredID == retiredFor.ID() {
		return plans, true, nil
	}
	return []*succession.Plan{retiredFor}, len(retiredFor.Superseded) == 0, nil
}

// saveEndorsed precedes the retirement of the node with record for plan, or with isEndorsing its signature of plan.
func (d Directory) saveEndorsed(record Record, plan *succession.Plan, isEndorsing bool) error {
	plans, isKnown, err := d.listEndorsed(record)
	if err != nil || !isKnown {
		return err
	}
	if isEndorsing && !slices.ContainsFunc(plans, func(listed *succession.Plan) bool { return listed.ID() == plan.ID() }) {
		plans = append(plans, plan)
	}
	planID := plan.ID()
	content := wire.AppendChecksum(appendPlans(planID[:], plans), 0)
	if err := disk.ReplaceFile(d.FS, d.join(endorsedName), content); err != nil {
		return fmt.Errorf("store the endorsed plans: %w", err)
	}
	return nil
}

func appendPlans(buffer []byte, plans []*succession.Plan) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(plans)))
	for _, plan := range plans {
		buffer = plan.Append(buffer)
	}
	return buffer
}

func readPlans(decoder *wire.Decoder) (plans []*succession.Plan) {
	for range decoder.ReadCount(len(identity.Key{})) {
		plans = append(plans, succession.ReadPlan(decoder))
	}
	return plans
}

// DecodeEndorsedPlans returns the plans that need a refusal before the retired node may resume.
// isKnown is false if the node cannot tell.
func (r *Report) DecodeEndorsedPlans() (plans []*succession.Plan, isKnown bool) {
	plans, err := wire.Decode(r.EndorsedPlans, readPlans)
	return plans, err == nil
}
