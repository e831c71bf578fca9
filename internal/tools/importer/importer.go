// Package importer writes the keys of a JSON Lines input to a cluster, in order and each record once.
//
// Every transaction also stores, in a progress key, the count and the digest of the records that have applied.
// The cluster therefore always holds a prefix of the input, and a later import of that input continues after it.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"

	"github.com/delvane/peerlog/client"
)

// LeasePolicy selects what happens to a record that has a lease. The zero value makes such a record an error.
type LeasePolicy string

// The lease policies. None attaches a key to its former lease, because that could recreate a released lock.
const (
	SkipLeasedKeys          LeasePolicy = "skip"
	MakeLeasedKeysPermanent LeasePolicy = "permanent"
)

// Options configures Import.
type Options struct {
	// ProgressKey must be a key that no other program uses. The default starts with DefaultProgressPrefix.
	ProgressKey string
	// Restarts discards the progress of an earlier import.
	Restarts    bool
	LeasePolicy LeasePolicy
	// OnResume, if set, gets the number of records that an earlier import has applied, before the first write.
	OnResume func(recordCount uint64)
	// OnComplete runs when every record has applied, and before the progress key is deleted. A caller that reports
	// the result here leaves no moment at which a kill makes a repetition of an unreported import start again.
	OnComplete func(Result) error
}

// Result counts the records of the input.
type Result struct {
	ImportedCount uint64 `json:"imported"`
	// ResumedCount is the records that an earlier import has applied.
	ResumedCount uint64 `json:"already_imported"`
	// SkippedCount is the records that SkipLeasedKeys has omitted.
	SkippedCount uint64 `json:"skipped"`
}

// ErrProgressKept means that the import is complete, but that its progress key may remain.
var ErrProgressKept = errors.New("the import is complete, but its progress may remain")

// Import writes the records of input through target. After an error for a record, exactly the records before it have
// applied. After any error, a call with the same first records continues after those that have applied.
func Import(ctx context.Context, target *client.Client, input io.Reader, options Options) error {
	next, stop := iter.Pull2(parseRecords(input))
	defer stop()
	source := &recordSource{next: next, leasePolicy: options.LeasePolicy}
	first, err := source.peekRecord()
	if err != nil {
		return err
	} else if first == nil {
		return options.OnComplete(Result{SkippedCount: source.skippedCount})
	}
	defaultName := fmt.Sprintf("%s%016x", DefaultProgressPrefix, position{}.addRecord(first).digest)
	key := progressKey{client: target, name: cmp.Or(options.ProgressKey, defaultName)}
	stored, err := takeOverProgress(ctx, key, source, options.Restarts)
	if err != nil {
		return err
	}
	resumedCount := stored.applied.recordCount
	if resumedCount > 0 && options.OnResume != nil {
		options.OnResume(resumedCount)
	}
	writer := newBatchWriter(key, stored)
	if err := writeRecords(ctx, source, writer); err != nil {
		return err
	}
	err = options.OnComplete(Result{
		ImportedCount: writer.confirmed.applied.recordCount - resumedCount,
		ResumedCount:  resumedCount,
		SkippedCount:  source.skippedCount,
	})
	if err != nil {
		return err
	}
	if err := key.remove(ctx, writer.confirmed); err != nil {
		return fmt.Errorf("%w: %w", ErrProgressKept, err)
	}
	_ = writer.order.Close(ctx) // its session otherwise expires
	return nil
}

// takeOverProgress skips the records of source that have applied, and stores a new run ID. The transactions of a killed
// process can apply until then, and each of them makes the replacement fail.
func takeOverProgress(ctx context.Context, key progressKey, source *recordSource, restarts bool) (progress, error) {
	var skipped position
	for {
		stored, modIndex, err := key.load(ctx)
		if err != nil {
			return progress{}, err
		}
		if modIndex == 0 || restarts {
			stored = progress{importID: rand.Uint64()}
		}
		if stored.applied.recordCount < skipped.recordCount {
			return progress{}, fmt.Errorf("%w %q", ErrTakenOver, key.name)
		}
		if skipped, err = source.skipRecords(skipped, stored.applied.recordCount); err != nil {
			return progress{}, err
		}
		if skipped != stored.applied {
			return progress{}, fmt.Errorf("the input does not start with the %d records of the unfinished import in %q; "+
				"pass --restart to discard that progress, or --progress-key to keep it", stored.applied.recordCount, key.name)
		}
		stored.runID = rand.Uint64()
		if isReplaced, err := key.replace(ctx, modIndex, stored); isReplaced || err != nil {
			return stored, err
		}
	}
}

func writeRecords(ctx context.Context, source *recordSource, writer *batchWriter) error {
	for {
		next, err := source.takeRecord()
		if next != nil && string(next.key) == writer.key.name {
			err = fmt.Errorf("%v: %q is the progress key; choose another with --progress-key", next.location, next.key)
		}
		if next == nil || err != nil {
			return cmp.Or(writer.flush(ctx), err)
		}
		if err := writer.addRecord(ctx, *next); err != nil {
			return err
		}
	}
}

// recordSource applies a lease policy to the records of an input.
type recordSource struct {
	next         func() (record, error, bool)
	leasePolicy  LeasePolicy
	peeked       *record
	skippedCount uint64
}

// peekRecord returns nil at the end of the input.
func (s *recordSource) peekRecord() (*record, error) {
	for s.peeked == nil {
		parsed, err, hasNext := s.next()
		switch {
		case err != nil || !hasNext:
			return nil, err
		case !parsed.hasLease || s.leasePolicy == MakeLeasedKeysPermanent:
			s.peeked = &parsed
		case s.leasePolicy == SkipLeasedKeys:
			s.skippedCount++
		default:
			return nil, fmt.Errorf("%v: the key %q has a lease; pass --leased-keys %s or --leased-keys %s",
				parsed.location, parsed.key, SkipLeasedKeys, MakeLeasedKeysPermanent)
		}
	}
	return s.peeked, nil
}

// takeRecord is peekRecord that consumes the record.
func (s *recordSource) takeRecord() (*record, error) {
	taken, err := s.peekRecord()
	s.peeked = nil
	return taken, err
}

// skipRecords advances current to recordCount records, or to the end of the input.
func (s *recordSource) skipRecords(current position, recordCount uint64) (position, error) {
	for current.recordCount < recordCount {
		skipped, err := s.takeRecord()
		if skipped == nil {
			return current, err
		}
		current = current.addRecord(skipped)
	}
	return current, nil
}
