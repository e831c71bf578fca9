package recoverer

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/succession"
)

// continueLosslessPlan replaces the new plan by that of an interrupted growth, if both make the same successor.
//
// A retired voter has no leader, so a new plan must assume a loss. The earlier plan was made with a leader and with all
// of one or two voters, each of which has every acknowledged write. Nothing has committed since the first one retired.
func (p *proposer) continueLosslessPlan() error {
	if len(p.plan.Superseded) != 1 || len(p.options.Superseded) > 0 || p.options.Backup != nil || p.options.LogIndex != 0 {
		return nil
	}
	for _, key := range p.plan.Participants {
		earlier, err := wire.Decode(p.survey.Reports[key].RetiredPlan, succession.ReadPlan)
		if err != nil { // the node has not retired, or is of protocol version 3
			continue
		}
		members := p.members.WithVersion(earlier.Term)
		isLossless := earlier.MinLockEmbargo == 0 && len(earlier.Superseded) == 0 && earlier.BackupHolder.IsZero()
		if !isLossless || earlier.Parent != p.plan.Parent || !earlier.HasMembers(members) ||
			!slices.Equal(earlier.Participants, p.plan.Participants) {
			return nil
		}
		p.plan, p.members, p.isLosslessPlanContinued = *earlier, members, true
		p.Number, p.ID, p.LogIndex = earlier.Number, earlier.ID(), earlier.LogIndex
		p.MayLoseWrites, p.MinLockEmbargoSeconds = false, 0
		return nil
	}
	return nil
}
