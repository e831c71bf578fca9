package recovery

import "github.com/delvane/peerlog/internal/base/identity"

// FindSuppliedTerm returns the first term of a successor whose voters may copy the log of the follower self, or 0.
// That log may be the only copy until a later term exists: the first election needs every founding voter, and each
// copies the log before it starts.
func (r *Record) FindSuppliedTerm(self identity.Key) uint64 {
	if r.RetiredFor != nil {
		return r.RetiredFor.Term
	}
	last := r.Adopted.GetLast()
	if last != nil && (last.Participants.Contains(self) || last.HistoryHolders.Contains(self)) {
		return last.Term
	}
	return 0
}
