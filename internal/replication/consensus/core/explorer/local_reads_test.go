package explorer

// checkLocalReads requires that a voter's local reads never go backwards, across its processes, disks and machines.
func (w *world) checkLocalReads() {
	for _, v := range w.Voters {
		if v.Process == nil {
			continue
		}
		// This is the condition of consensus.Node.CheckReadable.
		index := v.GetApplied().Index
		if !v.Status.IsVerified || v.Status.ReadableIndex == 0 || index < v.Status.ReadableIndex {
			continue
		}
		if index < w.shownIndexes[v.ID] {
			w.fail("local read went backwards: voter %d is readable at raft index %d, after %d",
				v.ID, index, w.shownIndexes[v.ID])
		}
		w.shownIndexes[v.ID] = index
	}
}
