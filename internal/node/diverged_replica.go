package node

import (
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
)

// divergedPrefix begins the name of each replica that a succession has left behind. Such a replica may be the last
// copy of acknowledged writes, so only an admin deletes it.
const divergedPrefix = "diverged-"

// setAsideReplica lets the node start empty. Its storage must be closed.
func (p *process) setAsideReplica(cause error) error {
	d := p.directory
	p.populatedPaths = nil
	if p.config.Role == membership.RoleRelay { // it holds no write
		return d.discard(replicaName)
	}
	baseName := fmt.Sprint(divergedPrefix, p.successions.Adopted.GetNumber())
	name := baseName
	for count := 2; d.exists(name); count++ {
		name = fmt.Sprint(baseName, "-", count)
	}
	p.logger.Warn("keeping a replica that may hold writes which the successor cluster lacks, and starting an empty one",
		"path", d.join(name), "reason", cause)
	// An operator reads a leaf's diverged replica with trust_disk_offline, at whichever log index it has.
	if err := d.fs.RemoveAll(d.getUnsyncedFlag().Path); err != nil {
		return err
	}
	if err := d.moveReplica(name); err != nil {
		return err
	}
	return store.ReleaseReserve(d.fs, d.join(name, stateName))
}

// resumeSetAside finishes a setAsideReplica that a crash has interrupted.
func (p *process) resumeSetAside() error {
	d := p.directory
	names, err := d.listDivergedNames()
	for _, name := range names {
		if targetName, isMoving := strings.CutSuffix(name, movingSuffix); isMoving && err == nil {
			err = d.resumeMove(targetName)
		}
	}
	if err == nil && len(names) > 0 && !p.successions.IsSettled() && !d.exists(replicaName) {
		// Otherwise a founding voter would wait for a leader that needs it.
		return d.getParts().Forget()
	}
	return err
}

func (d *DataDirectory) listDivergedNames() ([]string, error) {
	names, err := d.fs.List(d.path)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, divergedPrefix) })
	slices.Sort(names)
	return names, err
}

// listDivergedPaths is listDivergedNames with the directories on the replica's volumes, which hold that volume's files.
// The paths are relative to the data directory.
func (d *DataDirectory) listDivergedPaths() (paths []string) {
	for _, parent := range [][]string{nil, {replicaName}, {replicaName, logName}, {replicaName, stateName}} {
		names, _ := d.fs.List(d.join(parent...)) // the opening of the replica has reported any failure
		slices.Sort(names)
		for _, name := range names {
			if strings.HasPrefix(name, divergedPrefix) {
				paths = append(paths, d.fs.PathJoin(append(slices.Clip(parent), name)...))
			}
		}
	}
	return paths
}

// SuccessionStatus describes the successor cluster that a node has adopted.
type SuccessionStatus struct {
	Number uint64 `json:"number"`
	// ID is the cluster ID on the wire. A node or client of version 2 needs it as its cluster_id.
	ID string `json:"id"`
	// DivergedReplicas are directories that may hold acknowledged writes which the successor lacks.
	DivergedReplicas []string `json:"diverged_replicas,omitempty"`
}

// getSuccessionStatus returns nil in a cluster that has had no succession.
func (i *instance) getSuccessionStatus() *SuccessionStatus {
	last := i.lastSuccession
	if last == nil {
		return nil
	}
	status := &SuccessionStatus{Number: last.Number, ID: last.ID().String()}
	for _, name := range i.divergedNames { // a node without any reads nothing, so a hung disk cannot block its status
		if i.directory.exists(name) {
			status.DivergedReplicas = append(status.DivergedReplicas, i.directory.join(name))
		}
	}
	return status
}
