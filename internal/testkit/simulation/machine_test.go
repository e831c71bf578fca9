package simulation

import (
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

const (
	diskRoot   = "/disk"
	markerPath = "/run/marker"
)

// machine is a node's host, disk and configuration, which outlive its processes.
// Faults overlap, so each kill needs one restart, and the last restart starts a process.
type machine struct {
	*host
	cluster *cluster
	member  membership.Member
	// permit is the content of a founder's permit file, which its first start deletes.
	permit []byte

	// The sums of the disk faults in force.
	extraSyncDelay, stallCount, readStallCount, fullCount atomic.Int64
	// fixedSyncDelay is added to each sync exactly, while extraSyncDelay varies by up to half.
	fixedSyncDelay atomic.Int64
	// hadFailedSync excuses an error from a graceful stop, isDamaged a repair, and isLeaving an exit.
	hadFailedSync, isDamaged, isLeaving atomic.Bool
	// hasNewLog is set from a loss of the disk until verifyEvents raises joinIndex.
	hasNewLog atomic.Bool
	joinIndex uint64
	// isChanging is set while a voter list without this voter may be in effect on some node.
	isChanging atomic.Bool
	trigger    atomic.Pointer[trigger]
	// Each of roleTriggers becomes trigger when the node next begins to change to the role at its index.
	roleTriggers [membership.RoleFollower + 1]atomic.Pointer[trigger]

	mutex       sync.Mutex // guards the fields below
	random      *rand.Rand
	config      node.Config
	disk        *faultfs.FS
	markerFS    vfs.FS
	process     *process // the latest one, which may be dead
	killCount   int
	isPowerLost bool
	loss        *dataLoss // nil unless the voter may lack what it has acknowledged
	// undamagedDisk is a copy from before the first damage, or nil.
	undamagedDisk vfs.FS
}

func (c *cluster) addMachine(member membership.Member, config node.Config) *machine {
	config.DataDirectory, config.MarkerFile = diskRoot+"/data", markerPath
	config.RetentionBytes = c.settings.getRetentionBytes(member.Name)
	config.ForwardAppends, config.BatchCompression = c.settings.ForwardAppends, c.settings.Compression
	config.HistoryChanges, config.ReplacementDelay.Duration = c.settings.HistoryChanges, c.settings.ReplacementDelay
	if c.settings.MaxChildren != 0 {
		config.MaxChildren = new(c.settings.MaxChildren)
	}
	if member.Role != membership.RoleRelay {
		config.EtcdAddress = "127.0.0.1" + etcdPort // on the simulated host
	}
	m := &machine{
		host: c.network.addHost(member.Name, member.Site), cluster: c, member: member,
		random: c.newRandom(), config: config, killCount: 1,
	}
	if config.PermitFile != "" {
		var err error
		m.permit, err = os.ReadFile(config.PermitFile)
		require.NoError(c.t, err)
	}
	m.replaceDisk(vfs.NewMem(), false)
	m.restart()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.machines = append(c.machines, m)
	return m
}

// reserveRestart keeps other faults from starting a process until restart, and returns the latest one.
func (m *machine) reserveRestart() *process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.killCount++
	return m.process
}

// kill is SIGKILL. Unsynced data stays readable, and a later power loss can still drop it.
func (m *machine) kill() { m.reserveRestart().kill() }

// cutPower is a kill that closes no connection, and loses the marker and a share of the unsynced data.
func (m *machine) cutPower() {
	m.cluster.network.applyToHost(m.host, func(simulated *simnet.Network, name string) {
		simulated.BlackHole(name)
		simulated.SetNAT(name, true) // dials time out
	})
	m.kill()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isPowerLost = true
}

func (m *machine) restart() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.killCount--; m.killCount > 0 {
		return
	}
	if m.isPowerLost {
		m.mountLocked(m.disk.Unwrap())
		m.isPowerLost = false
		m.updateLossLocked()
		if m.loss == nil || !m.loss.pinsMarker {
			m.markerFS = vfs.NewMem()
		}
		m.cluster.network.applyToHost(m.host, func(simulated *simnet.Network, name string) { simulated.SetNAT(name, false) })
	}
	m.process = startProcess(m, m.config, m.disk, m.markerFS)
}

// mountLocked ends the use of the current disk, and applies the power loss that is pending on content.
func (m *machine) mountLocked(content vfs.FS) {
	if m.disk != nil {
		m.disk.Close()
	}
	var err error
	m.disk, err = faultfs.New(faultfs.Options{
		FS: content, Root: diskRoot, Seed: m.random.Uint64(), LoseAll: m.cluster.settings.LosesAllUnsynced, CacheFailedPages: m.random.IntN(2) == 0,
	})
	require.NoError(m.cluster.t, err)
}

// replaceDisk must be called between a kill and its restart.
func (m *machine) replaceDisk(content vfs.FS, keepsMarker bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasNewLog.Store(true)
	if m.mountLocked(content); !keepsMarker {
		m.markerFS = vfs.NewMem()
	}
}

// copyDisk returns an atomic copy, as a volume snapshot does.
func (m *machine) copyDisk() vfs.FS {
	synctest.Wait()
	return cloneDisk(m.cluster.t, m.getDisk().Unwrap())
}

func cloneDisk(t require.TestingT, content vfs.FS) vfs.FS {
	copied := vfs.NewMem()
	_, err := vfs.Clone(content, copied, diskRoot, diskRoot)
	require.NoError(t, err)
	return copied
}

func (m *machine) getDisk() *faultfs.FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.disk
}

// editConfig affects the next process. It returns the result and the latest process.
func (m *machine) editConfig(edit func(*node.Config)) (node.Config, *process) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	edit(&m.config)
	return m.config, m.process
}

// announceAddress is an edit of the config file and SIGHUP.
func (m *machine) announceAddress() {
	config, running := m.editConfig(func(config *node.Config) {
		if !config.RelayOnly {
			config.AdvertiseAddresses = []string{m.cluster.network.getAddress(m.host) + listenPort}
		}
	})
	select {
	case running.networkChanges <- config.AdvertiseAddresses:
	case <-running.exited:
	}
}

// getProcess returns the latest process, which may be dead.
func (m *machine) getProcess() *process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.process
}
