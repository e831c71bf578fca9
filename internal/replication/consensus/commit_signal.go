package consensus

import "sync"

// commitSignal passes the last committed entry from the loop to the goroutines that wait for it.
type commitSignal struct {
	mutex   sync.Mutex
	entry   EntryID
	changed chan struct{} // nil while nobody waits
}

// publishEntry ignores an entry that is not after the last, so a copy does not take back a commit.
func (s *commitSignal) publishEntry(entry EntryID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry.Index <= s.entry.Index {
		return
	}
	s.entry = entry
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// GetCommitted returns the last entry that this voter knows to be committed, which it may not have synced
// or applied yet, and a channel that is closed when there is a later one.
func (n *Node) GetCommitted() (entry EntryID, changed <-chan struct{}) {
	s := &n.commits
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.entry, s.changed
}
