package record

// CompactionTag is the system key of the latest compaction request. Leaves hold it too.
const CompactionTag = 'c'

// IsCompaction reports whether the change records a compaction request.
func (c *Change) IsCompaction() bool {
	return c.Kind == KindSystemPut && len(c.Key) == 1 && c.Key[0] == CompactionTag
}
