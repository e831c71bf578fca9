package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/parts"
	"github.com/delvane/peerlog/internal/storage/reconstruct"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// maxPrintedKeys bounds each list of keys in the text of a report. The JSON has all.
const maxPrintedKeys = 100

// isDamage reports whether err is damage in a node's files. An outdated or missing volume is none,
// because the right one may still exist.
func isDamage(err error) bool {
	isCorrupt := errors.Is(err, wal.ErrCorrupt) || errors.Is(err, store.ErrCorrupt) || errors.Is(err, record.ErrCorrupt)
	isCorrupt = isCorrupt && !errors.Is(err, parts.ErrLost)
	return isCorrupt || errors.Is(err, syscall.EIO) || errors.Is(err, node.ErrRepairing)
}

// loadDamagedSurvivor is loadRestoreSource for a node with damaged files.
func loadDamagedSurvivor(
	ctx context.Context, options *restoreOptions, destination *backup.Replica, workDirectory string,
	result *restoreResult, progress *progressReporter,
) (identity.ClusterID, error) {
	progress.setStage("finding the intact data of %s", options.nodeConfigPath)
	return useNodeConfig(options.nodeConfigPath, func(config *node.Config, key identity.Key) error {
		directory, err := node.OpenDataDirectory(vfs.Default, config, key)
		if err != nil {
			return err
		}
		defer directory.Close()
		copyDirectory := filepath.Join(workDirectory, "survivor")
		defer os.RemoveAll(copyDirectory) // the voters' data needs its space
		source := reconstruct.Directories{Log: directory.GetLogPath(), State: directory.GetStatePath()}
		survivor, damage, err := backup.OpenDamagedReplica(ctx, vfs.Default, source, copyDirectory)
		if err != nil {
			return err
		}
		defer survivor.Close()
		// The records outside the log also show a tail that is lost without a trace.
		isBehindRecord := directory.IsVoter(config.Role) && directory.CheckLatestLog(survivor.Log) != nil
		if isBehindRecord || directory.CheckLogEnd(config, survivor.Log) != nil {
			damage.MayLackTail = true
		}
		if err := checkDamage(options, survivor, damage); err != nil {
			return err
		}
		result.Damage, result.damageReport = newDamageJSON(damage), formatDamage(damage)
		if err := copySurvivor(ctx, options, destination, survivor, config, result, progress); err != nil {
			return err
		}
		return destination.Reconcile(damage)
	})
}

type damageJSON struct {
	Keys         []jsonform.KeyField `json:"keys,omitempty"`
	ExpiredKeys  []jsonform.KeyField `json:"expired_keys,omitempty"`
	RecordCount  int                 `json:"record_count,omitempty"`
	Writes       []reconstruct.Range `json:"writes,omitempty"`
	Events       []reconstruct.Range `json:"events,omitempty"`
	MayLackTail  bool                `json:"may_lack_tail,omitempty"`
	WasRepairing bool                `json:"was_repairing,omitempty"`
}

func newDamageJSON(damage *backup.Damage) *damageJSON {
	convertKeys := func(keys [][]byte) (converted []jsonform.KeyField) {
		for _, key := range keys {
			text, binary := jsonform.SplitText(string(key))
			converted = append(converted, jsonform.KeyField{Key: text, KeyBase64: binary})
		}
		return converted
	}
	return &damageJSON{
		Keys:         convertKeys(damage.Keys),
		ExpiredKeys:  convertKeys(damage.ExpiredKeys),
		RecordCount:  damage.RecordCount,
		Writes:       damage.Writes,
		Events:       damage.Events,
		MayLackTail:  damage.MayLackTail,
		WasRepairing: damage.WasRepairing,
	}
}

// checkDamage fails unless options permit a restore from survivor, which has damage.
func checkDamage(options *restoreOptions, survivor *backup.Replica, damage *backup.Damage) error {
	switch {
	case survivor.Store.Position().RaftIndex == 0:
		return backup.ErrNoData
	case damage.HasLoss() && !options.acceptsDamage:
		return fmt.Errorf("its files are damaged.\n%sRestore from another survivor if one has the same writes, "+
			"or pass --accept-damage to restore everything else", formatDamage(damage))
	case survivor.Store.Members() == nil && (options.membersPath == "" || !options.ignoresOtherSurvivors):
		return errors.New("its member list is damaged; pass --members and --ignore-other-survivors")
	default:
		return nil
	}
}

func formatDamage(damage *backup.Damage) string {
	if !damage.HasLoss() {
		return "The node's files are damaged, but the restore needs none of the damaged bytes.\n"
	}
	var text strings.Builder
	formatKeys(&text, "These keys are lost, because their values are damaged", damage.Keys)
	formatKeys(&text, "These keys expire at once, because their leases are lost", damage.ExpiredKeys)
	for _, lost := range damage.Writes {
		if lost.First > lost.Last {
			fmt.Fprintf(&text, "Changes of leases or request IDs after log index %d may be lost.\n", lost.Last)
			continue
		}
		fmt.Fprintf(&text, "The writes, events and member changes of log indexes %d to %d may be lost. "+
			"A key that they changed may be missing, or have an older value.\n", lost.First, lost.Last)
	}
	for _, lost := range damage.Events {
		fmt.Fprintf(&text, "The events of log indexes %d to %d are lost.\n", lost.First, lost.Last)
	}
	if damage.RecordCount > 0 {
		fmt.Fprintf(&text, "%d records of leases, request IDs or cluster settings are lost or outdated.\n",
			damage.RecordCount)
	}
	if damage.MayLackTail {
		text.WriteString("The end of the log is damaged or missing, so the last writes may be lost.\n")
	}
	if damage.WasRepairing {
		text.WriteString("The node had begun a repair. Its log names the cause, which may be values that differ " +
			"from those of the other nodes.\n")
	}
	return text.String()
}

func formatKeys(text *strings.Builder, heading string, keys [][]byte) {
	if len(keys) == 0 {
		return
	}
	fmt.Fprintf(text, "%s:\n", heading)
	for _, key := range keys[:min(len(keys), maxPrintedKeys)] {
		fmt.Fprintf(text, "  %q\n", key)
	}
	if len(keys) > maxPrintedKeys {
		fmt.Fprintf(text, "  and %d more, which a restore with --json lists\n", len(keys)-maxPrintedKeys)
	}
}
