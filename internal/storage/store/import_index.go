package store

// RaftIndex returns the Raft index that Install will reach, once the import is complete.
func (i *Import) RaftIndex() uint64 { return i.progress.state.RaftIndex }
