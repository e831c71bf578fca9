package wal

const (
	// A log that grows fast enough to need prefault soon has segments of minPrefaultBytes.
	minPrefaultBytes  = 16 << 20
	prefaultStepBytes = 1 << 20
)

// prefault reads a new segment, which puts it in the page cache with no disk read. Otherwise Append allocates
// those pages, and on a virtual machine whose host backs a page at its first use that takes ten times as long as
// the write. A readahead hint would allocate small pages, which take twice as long to write.
// Appends may run meanwhile. Errors are ignored, because only the speed depends on this.
func (st *segmentStore) prefault(s *segment) {
	file, err := st.options.FS.Open(s.path)
	if err != nil {
		return
	}
	defer file.Close()
	buffer := make([]byte, prefaultStepBytes)
	for offset := int64(0); offset < s.capacity && err == nil && st.ctx.Err() == nil; offset += prefaultStepBytes {
		_, err = file.ReadAt(buffer, offset)
	}
}
