package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/storage/parts"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// In the log alone, a last sector that has become zero equals one that was never written. Two files outside the log
// tell them apart: the marker until the machine reboots, and the record of the log's end once the log has been idle.

// logIdleDuration is how long the end of a log must stay unchanged to be recorded, so a busy node writes no record.
const logIdleDuration = time.Second

// startLogEndRecorder records the end of a full replica's log whenever that is idle, and at the stop.
func (i *instance) startLogEndRecorder() {
	if !i.config.Role.IsFullReplica() {
		return
	}
	var recorded parts.LogEnd
	recordEnd := func(end parts.LogEnd) {
		if end == recorded || i.log.Err() != nil {
			return
		}
		if err := i.directory.getParts().RecordLogEnd(i.log.ID(), end); err != nil {
			i.logger.Debug("cannot record the end of the log", "error", err) // a failed disk is reported elsewhere
			return
		}
		recorded = end
	}
	ctx, cancel := context.WithCancel(context.Background())
	var recording sync.WaitGroup
	recording.Go(func() {
		for previous := parts.GetLogEnd(i.log); syncutil.Sleep(ctx, logIdleDuration) == nil; {
			end := parts.GetLogEnd(i.log)
			if end == previous {
				recordEnd(end)
			}
			previous = end
		}
	})
	i.onStop(func() {
		cancel()
		recording.Wait()
		recordEnd(parts.GetLogEnd(i.log))
	})
}

// CheckLogEnd returns wal.ErrCorrupt if log, which is that of the stopped node of config, has had a later entry.
// An operator accepts that loss by deleting the record of the replica.
func (d *DataDirectory) CheckLogEnd(config *Config, log *wal.Log) error {
	hasOwner := d.exists(d.fs.PathJoin(replicaName, logName, parts.OwnerFileName))
	if hasOwner && !d.exists(parts.RecordFileName) {
		return nil
	}
	knownEnd, err := d.getParts().ReadLogEnd(log.ID())
	if err != nil {
		return err
	}
	markerPath, markedEnd := readMarkedEnd(config, d.getParts().Key)
	if knownEnd.IsBefore(markedEnd) {
		knownEnd = markedEnd
	}
	end := parts.GetLogEnd(log)
	if !end.IsBefore(knownEnd) {
		return nil
	}
	evidencePath := markerPath // the files of an earlier release have no record
	if hasOwner {
		evidencePath = d.join(parts.RecordFileName)
	}
	return fmt.Errorf("%w: the log ends at Raft index %d of term %d, but has had index %d of term %d; "+
		"use another node, or, to accept the loss of the last writes, delete %s",
		wal.ErrCorrupt, end.Index, end.Term, knownEnd.Index, knownEnd.Term, evidencePath)
}

func getDefaultMarkerPath(directory string, clusterID identity.ClusterID, firstKey identity.Key) string {
	return filepath.Join(directory, fmt.Sprintf("%s-%s.marker", clusterID, firstKey))
}

// readMarkedEnd returns the last entry in the node's marker from this boot, or zero. The caller may be another user
// than the node.
func readMarkedEnd(config *Config, firstKey identity.Key) (latestPath string, latest parts.LogEnd) {
	paths := []string{config.MarkerFile}
	if config.MarkerFile == "" {
		paths = nil
		for _, directory := range listMarkerDirectories() {
			paths = append(paths, getDefaultMarkerPath(directory, config.ClusterID, firstKey))
		}
	}
	for _, path := range paths {
		marker, isPresent := readMarker(path)
		end := parts.LogEnd{Term: marker.LastTerm, Index: marker.LastIndex}
		isReplacingEnd := marker.NextIndex != 0
		if isPresent && marker.ClusterID == config.ClusterID && marker.Key == firstKey && !isReplacingEnd &&
			latest.IsBefore(end) {
			latestPath, latest = path, end
		}
	}
	return latestPath, latest
}

func readMarker(path string) (marker wal.Marker, isPresent bool) {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() { // OpenMarker would create it
		return marker, false
	}
	file, err := wal.OpenMarker(nil, path)
	if err != nil {
		return marker, false
	}
	defer file.Close()
	return file.Read()
}
