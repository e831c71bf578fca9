package reconstruct

import (
	"cmp"
	"context"
	"errors"

	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
)

// checkpointCopier writes key files that refer only to intact files and unchanged entries.
// It copies the intact values of every other source to a new value file.
type checkpointCopier struct {
	log  *logCopier
	lost lostKeys
	next indexstore.Checkpoint

	isFileIntact  map[uint64]bool
	damagedValues *datafile.ValueReader
	keys, values  *datafile.Writer
}

// copyCheckpoint replaces the checkpoint in directory by one for the copied log, and adds its damaged keys to lost.
func copyCheckpoint(ctx context.Context, directory *datafile.Directory, log *logCopier, lost lostKeys) (err error) {
	c := &checkpointCopier{
		log: log, lost: lost, isFileIntact: map[uint64]bool{},
		damagedValues: directory.NewValueReader(nil), keys: directory.NewWriter(), values: directory.NewWriter(),
	}
	defer c.damagedValues.Close()
	defer c.keys.Abort()
	defer c.values.Abort()
	// The key files may be ahead of start by any part of the log.
	c.next.State, c.next.ReplayThrough, c.next.ReleasedIndex = log.start, log.lastIndex, log.baseIndex
	for _, file := range log.checkpoint.ValueFiles {
		switch err := directory.ReadFrames(file, func([]byte) error { return ctx.Err() }); {
		case err == nil:
			c.isFileIntact[file.Number], c.next.ValueFiles = true, append(c.next.ValueFiles, file)
		case errors.Is(err, datafile.ErrCorrupt):
			file.Bytes = directory.MeasureFile(file)
			_ = c.damagedValues.Add([]datafile.File{file}) // each value of a missing file is damaged
		default:
			return err
		}
	}
	for _, file := range log.checkpoint.KeyFiles {
		_, err := directory.ReadIntactKeys(file, func(changes []datafile.Change) error {
			return cmp.Or(ctx.Err(), c.copyChanges(changes))
		})
		if err == nil {
			c.next.ValueFiles, err = c.values.Finish(c.next.ValueFiles)
		}
		if err == nil {
			c.next.KeyFiles, err = c.keys.Finish(c.next.KeyFiles)
		}
		if err != nil {
			return err
		}
	}
	return indexstore.WriteCheckpoint(directory, c.next)
}

func (c *checkpointCopier) copyChanges(changes []datafile.Change) (err error) {
	var copied []datafile.Change
	for _, change := range changes {
		source, hasValue := change.Location.Source, change.Location.Length > 0
		isReplayed := hasValue && !source.IsFile() && source.Number() > c.log.start.RaftIndex
		if isReplayed || change.ModIndex > c.log.logIndex {
			continue
		}
		isIntact := true
		switch {
		case !hasValue, source.IsFile() && c.isFileIntact[source.Number()]:
		case source.IsFile():
			change.Value, err = c.damagedValues.Read(change.Location)
			isIntact = err == nil
		case !c.log.hasOriginalBytes(source.Number()):
			change.Value, isIntact = decodeValue(c.log.damagedData[source.Number()], change.Location)
		}
		c.lost.update(&change.Change, !isIntact)
		if !isIntact {
			if replacement, hasReplacement := replaceDamagedChange(change.Change); hasReplacement {
				copied = append(copied, datafile.Change{Change: replacement})
			}
			continue
		}
		if change.Value != nil {
			moved := []datafile.Change{change}
			if err := c.values.WriteValues(datafile.PackValues(nil, moved), moved); err != nil {
				return err
			}
			change = moved[0]
		}
		copied = append(copied, change)
	}
	return c.keys.WriteKeys(copied)
}
