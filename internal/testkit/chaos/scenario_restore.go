package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func init() {
	register(Scenario{
		Name:        "backup-restore",
		Description: "verify and back up under load; restore from a backup, then from one surviving node; followers and watchers of the old history get an error",
		Duration:    time.Second,
		Run:         runBackupRestore,
	})
	register(Scenario{
		Name: "lost-quorum",
		Description: "four voters with data wait, and resume with a fifth and a declaration; " +
			"erase four voters, and restore from a lagging survivor",
		Duration: time.Second,
		Run:      runLostQuorum,
	})
}

// lostPrefix holds unrecorded writes that a scenario destroys on purpose.
const lostPrefix = bulkPrefix + "lost/"

func runBackupRestore(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, ConfigureNode: grantBulkPrefix})
	r.Preload(staticPrefix, 8<<20)
	r.StartLoad(r.Size.WriteRate)
	r.RunSteadyPhase("verify and back up under load", func() {
		checkVerifyUnderLoad(r)
		for _, source := range []*Node{r.WaitForLeader(), r.Cluster.FindByName("follower-2")} {
			checkDamagedBackupIsRefused(r, takeBackup(r, source))
		}
	})
	// The backup that is restored holds every recorded write, so the final scan checks the restores.
	r.StopLoad()
	r.RunPhase(Phase{Name: "verify a follower whose data differs under valid checksums"}, func() { checkVerifyFindsMismatch(r) })
	var path string
	r.RunPhase(Phase{Name: "restore from a backup", CausesElection: true}, func() {
		leases := grantRestoredLeases(r)
		path = takeBackup(r, r.DrawNonLeaders()[0])
		leases.campaignAfterBackup(r)
		old := observeHistory(r)
		r.KillNodes(r.GetVoters()...)
		refusal := r.RunCommand(exitFailure, "restore", "--from", path, "--dir", path+".refused")
		if !strings.Contains(refusal.stderr, "has a newer log") {
			r.Failf("explicit-error", "a restore beside a newer follower ended with %v", refusal)
		}
		restoreCluster(r, "--from", path, ignoreNewerFollower)
		old.checkSuperseded(r)
		leases.check(r)
		if count, _, err := r.Admin.Count(r.Context, client.Prefix(lostPrefix)); err != nil || count > 0 {
			r.Failf("restore", "the restored cluster has %d keys that were written after the backup (error: %v)", count, err)
		}
	})
	r.RunPhase(Phase{Name: "restore from the only surviving node", CausesElection: true}, func() {
		survivor := r.Cluster.FindByName("follower-2")
		r.WaitForCatchUp(survivor)
		r.KillNodes(survivor)
		old := observeHistory(r)
		r.KillNodes(r.GetVoters()...)
		// The follower joined the restored cluster by a snapshot, so only the backup has the earlier events.
		restoreCluster(r, "--from-node", survivor.ConfigPath, "--events-from", path, ignoreNewerFollower)
		old.checkSuperseded(r)
	})
	r.RunCommand(0, "verify")
}

// takeBackup checks that the file holds exactly the cluster's state at an index that covers every earlier write.
func takeBackup(r *Run, source *Node) (path string) {
	directory, err := os.MkdirTemp(r.Cluster.Directory, "backup-")
	r.Must(err)
	r.CloseAtEnd(func() { _ = os.RemoveAll(directory) })
	path = filepath.Join(directory, "backup")
	minLogIndex := r.WaitForWrites()
	r.RunCommand(0, "backup", path, "--node", source.Name)

	replica, err := backup.OpenReplica(vfs.Default, filepath.Join(directory, "log"), filepath.Join(directory, "state"))
	r.Must(err)
	defer replica.Close()
	file, err := os.Open(path)
	r.Must(err)
	defer file.Close()
	summary, err := replica.LoadFile(r.Context, file)
	r.Must(err)
	actual, err := replica.Store.ComputeHash(r.Context, summary.LogIndex, membership.AllPrefixes)
	r.Must(err)
	expected, err := r.Admin.GetStateHash(r.Context, r.WaitForLeader().Key, summary.LogIndex, membership.AllPrefixes)
	r.Must(err)
	if summary.LogIndex < minLogIndex || actual.Hash != expected.Hash {
		r.Failf("backup", "the backup from %s has log index %d and hash %x, expected at least %d and %x", source.Name, summary.LogIndex, actual.Hash, minLogIndex, expected.Hash)
	}
	return path
}

func checkDamagedBackupIsRefused(r *Run, path string) {
	content, err := os.ReadFile(path)
	r.Must(err)
	outputDirectory := path + ".restored"
	for _, damage := range []func(string){r.files.flipBit, r.files.truncateFile} {
		r.Must(os.WriteFile(path, content, 0o600))
		damage(path)
		r.RunCommand(exitFailure, "backup", "--verify", path)
		r.RunCommand(exitFailure, "restore", "--from", path, "--keep-backup-members", "--dir", outputDirectory)
		if _, err := os.Stat(outputDirectory); !errors.Is(err, os.ErrNotExist) {
			r.Failf("restore", "a failed restore left %s behind", outputDirectory)
		}
	}
}

func (r *Run) updateClientConfigs(update func(*client.Config)) {
	for _, site := range devcluster.Sites {
		path := r.Cluster.GetClientConfigPath(site)
		config, err := client.LoadConfig(path)
		r.Must(err)
		update(&config)
		r.Must(config.Save(path))
	}
}

// ignoreNewerFollower lets a restore lose the writes that observeHistory has left on a running follower.
const ignoreNewerFollower = "--ignore-other-survivors"

// restoreCluster gives the stopped voters their restored data, and them, the relays
// and a new r.Admin the new cluster ID. Followers and leaves are left as they are.
func restoreCluster(r *Run, sourceArguments ...string) {
	directory := filepath.Join(r.directory, "restored")
	defer os.RemoveAll(directory)
	var result struct {
		ClusterID identity.ClusterID `json:"cluster_id"`
	}
	r.runJSONCommand(0, &result, append([]string{"restore", "--dir", directory}, sourceArguments...)...)
	nodes := r.GetNodes(membership.RoleVoter, membership.RoleRelay)
	for _, n := range nodes {
		r.EraseDisk(n)
		r.Must(n.UpdateConfig(func(config *node.Config) { config.ClusterID = result.ClusterID }))
		if n.Role == membership.RoleVoter {
			r.Must(os.Rename(filepath.Join(directory, n.Name, node.DataDirectoryName), n.DataDirectory))
		}
	}
	r.updateClientConfigs(func(config *client.Config) { config.ClusterID = result.ClusterID })
	r.Admin, _ = r.NewClient("admin", devcluster.Sites[0])
	r.StartNodes(nodes...)
	r.WaitForCatchUp(nodes...)
}

// oldHistory is what followers, watchers and a lock holder saw of writes that are about to be lost.
type oldHistory struct {
	logIndex  uint64
	lock      *client.Lock
	nodes     []*Node
	watchEnds map[string]<-chan error
}

func observeHistory(r *Run) *oldHistory {
	follower := r.Cluster.FindByName("follower-1")
	old := &oldHistory{nodes: []*Node{follower, r.Cluster.FindByName("leaf-1")}, watchEnds: map[string]<-chan error{}}
	watcher, _ := r.NewClient("watcher", devcluster.Sites[1])
	old.watchEnds["a watch of the old history at the leader"] = r.startWatch(watcher, client.Prefix(lostPrefix))
	old.watchEnds["a watch of the old history at a follower"] = r.startWatch(r.newNodeClient(follower), client.Prefix(lostPrefix))
	for number := range 20 {
		_, err := r.Admin.Put(r.Context, fmt.Sprint(lostPrefix, number), nil)
		r.Must(err)
	}
	var err error
	old.lock, err = watcher.Lock(r.Context, lostPrefix+"lock", time.Hour)
	r.Must(err)
	old.logIndex, err = r.Admin.Put(r.Context, lostPrefix+"last", nil)
	r.Must(err)
	r.WaitForLogIndex(old.logIndex, old.nodes...)
	for _, n := range r.GetReadOnlyNodes() {
		n.AllowExit()
	}
	r.Sleep(200 * time.Millisecond) // the watchers receive the last event
	return old
}

// checkSuperseded checks that nobody takes the new history for a continuation of
// the old one. It then erases the followers and leaves, so that they join the new one.
func (old *oldHistory) checkSuperseded(r *Run) {
	ctx, cancel := context.WithTimeout(r.Context, recoveryTimeout)
	defer cancel()
	lock, err := r.Admin.Lock(ctx, lostPrefix+"lock", time.Hour)
	r.Must(err)
	if lock.Token() <= old.lock.Token() {
		r.Failf("fencing", "the lock was granted with token %d, after token %d in the old history", lock.Token(), old.lock.Token())
	}
	if _, err := r.Admin.Put(ctx, "probe", nil, client.If(old.lock.Guard())); !errors.Is(err, client.ErrCompareFailed) {
		r.Failf("fencing", "a write guarded by the old token returned %v, expected %v", err, client.ErrCompareFailed)
	}
	r.Must(lock.Unlock(ctx))
	// The new history passes the old one's length, which would hide a plain rewind.
	for range 50 {
		r.WaitForWrites()
	}
	for _, err := range r.Admin.WatchBatches(ctx, client.Prefix(lostPrefix), client.FromIndex(old.logIndex+1)) {
		if !errors.Is(err, client.ErrCompacted) {
			r.Failf("explicit-error", "a watch from log index %d of the old history returned %v, expected %v", old.logIndex+1, err, client.ErrCompacted)
		}
		break
	}
	var checks []func()
	for description, ended := range old.watchEnds {
		checks = append(checks, func() { r.expectWatchError(ended, description) })
	}
	for _, n := range old.nodes {
		checks = append(checks, func() { expectHistoryError(r, n) })
	}
	ForEach(r, checks, func(check func()) { check() })

	clusterID := r.GetStatus(r.WaitForLeader()).ClusterID
	for _, n := range r.GetReadOnlyNodes() {
		r.EraseDisk(n)
		r.Must(n.UpdateConfig(func(config *node.Config) { config.ClusterID = clusterID }))
	}
	r.StartNodes(r.GetReadOnlyNodes()...)
	r.WaitForCatchUp(r.GetReplicas()...)
}

// expectHistoryError accepts the error in the status of n, or in its log if it has exited.
func expectHistoryError(r *Run, n *Node) {
	var report string
	for deadline := r.Now() + reportTimeout; r.Now() < deadline; r.Sleep(pollInterval) {
		if report = n.ReadLogTail(); n.IsRunning() {
			status, _ := fetchStatus(r.Context, n)
			report = formatStatus(status)
		}
		if strings.Contains(report, "history differs") || strings.Contains(report, "wrong cluster") {
			return
		}
	}
	r.Failf("explicit-error", "%s did not report within %v that its history is not the cluster's: %s", n.Name, reportTimeout, report)
}

func runLostQuorum(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, ConfigureNode: grantBulkPrefix})
	r.StartLoad(r.Size.WriteRate)
	r.RunPhase(Phase{Name: "three voters are down and a fourth reboots", CausesElection: true, AllowsErrors: true}, func() {
		voters := Shuffle(r, r.GetVoters())
		r.KillNodes(voters[:4]...)
		r.files.removeMarker(voters[3])
		r.StartNodes(voters[3])
		r.expectNoQuorum(laggardQuorumDuration, voters[3:]...)
		r.expectReport(voters[4], "start the missing voters")
		r.files.removeMarker(voters[2])
		r.StartNodes(voters[2])
		expectRecoveryWait(r, voters[2:], voters[:2])
		r.RunCommand(0, "recover", "--yes")
		r.WaitForWrites()
		r.StartNodes(voters...)
		r.WaitForCatchUp(r.GetReplicas()...)
	})
	r.StopLoad()
	r.RunPhase(Phase{Name: "erase the four voters that have the latest writes", CausesElection: true}, func() {
		r.WaitForCatchUp(r.GetReplicas()...)
		survivors := r.DrawNonLeaders()[:3]
		lost := Exclude(r.GetVoters(), survivors...)
		heal := r.Isolate(SelectNodes(survivors...))
		old := observeHistory(r)
		r.KillNodes(lost...)
		for _, n := range lost {
			r.EraseDisk(n)
			r.files.removeMarker(n)
		}
		heal()
		r.StartNodes(lost...)
		// Resuming under the same cluster ID would issue the lost log indexes and fencing tokens again.
		r.expectNoQuorum(laggardQuorumDuration, r.GetVoters()...)
		r.expectReport(survivors[1], "make a successor cluster")
		r.KillNodes(r.GetVoters()...)
		restoreCluster(r, "--from-node", survivors[1].ConfigPath, ignoreNewerFollower)
		old.checkSuperseded(r)
	})
}
