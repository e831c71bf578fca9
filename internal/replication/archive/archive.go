// Package archive copies the committed log to an object store, and reads events or a past state from that copy.
//
//	log/FIRST          a segment: the entries from the Raft index FIRST on; it is never replaced
//	head               the header of a recent segment, which shows the loss of the last ones
//	id                 a random name, with which the cluster tells the URLs apart
//	backups/ID.backup  a backup file
//	backups/ID.json    its position, which is written once that file is verified
//
// Promises:
//   - The segments form one chain: each starts where the previous one ends, and only one writer can create its name.
//     So any number of archivers can crash or run at once, and no entry is stored twice.
//   - The chain has one cluster, one history and one set of prefixes.
//   - A read or a restore fails at a gap, and at a missing or damaged segment.
//
// journal/archive.md has the alternatives.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sort"
	"strconv"

	"github.com/delvane/peerlog/internal/storage/objectstore"
)

const (
	logDirectory = "log"
	headName     = "head"
	idName       = "id"
)

// ErrEmpty means that the store holds no segment.
var ErrEmpty = errors.New("no archive of the log is there")

// Archive is the content of one URL.
type Archive struct{ store objectstore.Store }

// New returns the archive in store.
func New(store objectstore.Store) *Archive { return &Archive{store: store} }

func getSegmentName(afterIndex uint64) string {
	return fmt.Sprintf("%s/%020d", logDirectory, afterIndex+1)
}

// listSegments returns the Raft index before each segment, in ascending order.
func (a *Archive) listSegments(ctx context.Context) (afterIndexes []uint64, err error) {
	names, err := a.store.List(ctx, logDirectory)
	for _, name := range names {
		if firstIndex, err := strconv.ParseUint(name, 10, 64); err == nil && firstIndex > 0 {
			afterIndexes = append(afterIndexes, firstIndex-1)
		}
	}
	return afterIndexes, err
}

// isDefect reports whether err is about a missing or damaged object, and not about the access to it.
func isDefect(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) }

func (a *Archive) readObject(ctx context.Context, name string) (*segment, error) {
	content, err := objectstore.Read(ctx, a.store, name)
	if err != nil {
		return nil, err
	}
	decoded, err := decodeSegment(content)
	if err != nil {
		return nil, fmt.Errorf("the object %s %w", name, err)
	}
	return decoded, nil
}

func (a *Archive) readSegment(ctx context.Context, afterIndex uint64) (*segment, error) {
	name := getSegmentName(afterIndex)
	decoded, err := a.readObject(ctx, name)
	if err == nil && decoded.after.raftIndex != afterIndex {
		return nil, fmt.Errorf("the object %s %w: it starts at entry %d", name, errDamaged, decoded.after.raftIndex+1)
	}
	return decoded, err
}

// readHead returns nil if the archive has no head.
func (a *Archive) readHead(ctx context.Context) (*header, error) {
	decoded, err := a.readObject(ctx, headName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, errDamaged):
		return nil, fmt.Errorf("%w; delete it, and the archiver writes it again", err)
	case err != nil:
		return nil, err
	}
	return &decoded.header, nil
}

// view is the segments that existed when a read began.
type view struct {
	archive      *Archive
	afterIndexes []uint64
	// latest is the head, or the last readable segment if that is later.
	latest header
}

func (a *Archive) openView(ctx context.Context) (*view, error) {
	head, err := a.readHead(ctx) // before the listing, which therefore has its segment
	if err != nil {
		return nil, err
	}
	v := &view{archive: a}
	if v.afterIndexes, err = a.listSegments(ctx); err != nil {
		return nil, err
	}
	for index := len(v.afterIndexes) - 1; index >= 0; index-- {
		if head != nil && v.afterIndexes[index] < head.through.raftIndex {
			break
		}
		switch last, err := a.readSegment(ctx, v.afterIndexes[index]); {
		case err == nil:
			head = &last.header
		case !isDefect(err):
			return nil, err
		case index == 0 && head == nil:
			return nil, err
		}
	}
	if head == nil {
		return nil, ErrEmpty
	}
	v.latest = *head
	return v, nil
}

// findReadable returns the first intact segment from index on, or nil.
func (v *view) findReadable(ctx context.Context, index int) (*segment, error) {
	for _, afterIndex := range v.afterIndexes[index:] {
		if found, err := v.archive.readSegment(ctx, afterIndex); !isDefect(err) {
			return found, err
		}
	}
	return nil, nil
}

// findStart returns the last known boundary between segments that isReached does not accept, or the zero position.
// isReached must accept every position after one that it accepts.
func (v *view) findStart(ctx context.Context, isReached func(position) bool) (start position, err error) {
	sort.Search(len(v.afterIndexes), func(index int) bool {
		found, readErr := v.findReadable(ctx, index)
		if err = errors.Join(err, readErr); found == nil {
			return true
		}
		for _, boundary := range []position{found.after, found.through} {
			if !isReached(boundary) && boundary.raftIndex > start.raftIndex {
				start = boundary
			}
		}
		return isReached(found.through)
	})
	return start, err
}

// errStop ends visitSegments with no error.
var errStop = errors.New("stop")

// visitSegments passes the chain from start to visit.
func (v *view) visitSegments(ctx context.Context, start position, visit func(*segment) error) error {
	hasMore := func(end position) bool {
		isListed := len(v.afterIndexes) > 0 && end.raftIndex <= v.afterIndexes[len(v.afterIndexes)-1]
		return isListed || end.raftIndex < v.latest.through.raftIndex
	}
	for end := start; hasMore(end); {
		next, err := v.archive.readSegment(ctx, end.raftIndex)
		if err == nil && (next.after != end || !next.hasSameOrigin(&v.latest)) {
			err = fmt.Errorf("the object %s %w: it is of another archive", getSegmentName(end.raftIndex), errDamaged)
		}
		if isDefect(err) {
			return v.describeDefect(ctx, end, err)
		}
		if err == nil {
			err = visit(next)
		}
		if errors.Is(err, errStop) {
			return nil
		}
		if err != nil {
			return err
		}
		end = next.through
	}
	return nil
}

// describeDefect names the log indexes that are lost with the segment after end.
func (v *view) describeDefect(ctx context.Context, end position, cause error) error {
	if errors.Is(cause, fs.ErrNotExist) {
		cause = fmt.Errorf("the object %s is missing", getSegmentName(end.raftIndex))
	}
	laterIndex := sort.Search(len(v.afterIndexes), func(index int) bool { return v.afterIndexes[index] > end.raftIndex })
	later, err := v.findReadable(ctx, laterIndex)
	if later == nil {
		return errors.Join(fmt.Errorf("the archive lacks the log from index %d on: %w", end.getNextLogIndex(), cause), err)
	}
	return &GapError{FirstIndex: end.getNextLogIndex(), NextIndex: later.after.getNextLogIndex(), Cause: cause}
}

// GapError says that the archive lacks the log indexes from FirstIndex up to, but not including, NextIndex.
type GapError struct {
	FirstIndex, NextIndex uint64
	Cause                 error
}

func (e *GapError) Error() string {
	return fmt.Sprintf("the archive lacks the log indexes %d to %d: %v", e.FirstIndex, e.NextIndex-1, e.Cause)
}

var errNotCopied = errors.New("the cluster no longer had them when the archiver came to them")
