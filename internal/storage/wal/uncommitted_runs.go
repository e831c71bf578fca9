package wal

import "slices"

// runCollector finds the entries above afterIndex in a sequence of records of which any may be missing.
// Within a run the indexes are consecutive, and each entry followed its predecessor in the log of its leader.
type runCollector struct {
	afterIndex uint64
	runs       [][]Entry
	// hasMissedRecords means that a record which replaced the last entry of runs may be missing.
	hasMissedRecords bool
}

// findUncommittedRuns returns the intact entries above afterIndex in the live segments with sequences.
func (l *Log) findUncommittedRuns(sequences []uint64, afterIndex uint64) ([][]Entry, error) {
	collector := runCollector{afterIndex: afterIndex}
	for position, sequence := range sequences {
		if position > 0 && sequence != sequences[position-1]+1 {
			collector.hasMissedRecords = true
		}
		s := l.segments.newSegment(sequence, 0)
		if sealed, err := l.segments.loadSealed(s); err == nil && sealed.count > 0 && sealed.last.index <= afterIndex {
			collector.runs = nil // its entries have replaced them
			continue
		}
		data, err := l.segments.readIntactSectors(s)
		if err != nil {
			return nil, err
		}
		collector.scanSegment(s, data)
	}
	return collector.runs, nil
}

func (c *runCollector) scanSegment(s *segment, data []byte) {
	for offset := int64(firstRecordOffset); offset < int64(len(data)); {
		kind, payload, isValid := s.parseRecord(data[offset:], offset)
		offset += getRecordBytes(int64(len(payload)))
		c.hasMissedRecords = c.hasMissedRecords || !isValid
		if kind == kindSeal {
			return
		}
		if entry, ok := parseEntryPayload(payload); ok && kind == kindEntry {
			c.addEntry(entry)
		}
	}
	c.hasMissedRecords = true
}

func (c *runCollector) addEntry(entry Entry) {
	c.runs = slices.DeleteFunc(c.runs, func(run []Entry) bool { return run[0].Index >= entry.Index })
	hasMissedRecords := c.hasMissedRecords
	c.hasMissedRecords = false
	if entry.Index <= c.afterIndex {
		return
	}
	if count := len(c.runs); count > 0 {
		run := c.runs[count-1]
		run = run[:min(uint64(len(run)), entry.Index-run[0].Index)]
		previous := run[len(run)-1]
		// One leader wrote all entries of a term, so no missing record lies between two of them.
		if previous.Index+1 == entry.Index && (!hasMissedRecords || previous.Term == entry.Term) {
			c.runs[count-1] = append(run, entry)
			return
		}
		c.runs[count-1] = run
	}
	c.runs = append(c.runs, []Entry{entry})
}
