package core

import "github.com/delvane/peerlog/internal/format/record"

// listTermBoundaries describes the log of a new leader from its commit index through the first entry of its term.
// Another history can branch off anywhere in that range.
func (r *replica) listTermBoundaries() (boundaries []record.TermBoundary) {
	entries := []EntryID{r.getCommitted()}
	for _, entry := range r.tail.getRange(r.state.Commit, r.tail.getLast().Index) {
		entries = append(entries, getEntryID(entry))
	}
	entries = append(entries, EntryID{Term: r.state.Term, Index: r.tail.getLast().Index + 1})
	for position, entry := range entries {
		isInterior := position > 0 && position+1 < len(entries) && entries[position-1].Term == entries[position+1].Term
		if !isInterior && entry.Index > 0 {
			boundaries = append(boundaries, record.TermBoundary{RaftIndex: entry.Index, Term: entry.Term})
		}
	}
	return boundaries
}
