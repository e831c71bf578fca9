package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

// killDuringRoleChange kills m at the file operation with this number of its next change to role.
// It then needs a restart.
func (m *machine) killDuringRoleChange(role membership.Role, operationNumber int64) {
	armed := &trigger{event: eventFileOperation, fired: make(chan *machine, 1)}
	armed.remainingCount.Store(operationNumber)
	m.roleTriggers[role].Store(armed)
	select {
	case <-armed.fired:
		m.trigger.Store(nil)
	case <-time.After(2 * progressTimeout):
		m.cluster.t.Fatalf("%v has not reached file operation %d of a role change", m, operationNumber)
	}
}

// The voter loses power while it becomes a follower, and is killed while it becomes a voter again. It later returns
// with the disk and the marker of that moment, which lack a write that only it and one other voter hold.
func TestImageFromARoleChangeCompletesNoQuorum(t *testing.T) {
	for _, operationNumber := range []int64{2, 5, 8} {
		t.Run(fmt.Sprint(operationNumber), func(t *testing.T) {
			runReplacementScript(t, 3, "B", func(t *testing.T, c *cluster) {
				holder, restored, lagging := c.findMachine("voter-1"), c.findMachine("voter-2"), c.findMachine("voter-3")
				restored.kill()
				c.requireVoters("13s")
				restored.restart()
				restored.killDuringRoleChange(membership.RoleFollower, operationNumber)
				restored.cutPower()
				restartMachines(restored, restored)
				restored.killDuringRoleChange(membership.RoleVoter, operationNumber)
				image, marker := restored.copyDisk(), restored.copyMarker()
				restored.restart()
				c.requireVoters("123")
				c.requireRole(membership.RoleVoter, holder, restored, lagging)
				lagging.kill()
				c.requirePut("acknowledged")

				killMachines(holder, restored, c.findMachine("standby-1"))
				restored.loseDisk(image, marker)
				restartMachines(lagging, restored)
				_, err := c.putKey(c.admin, "without the holder", 10*time.Second)
				require.Error(t, err)
				holder.restart()
				c.requireKeyOn("acknowledged", holder, restored, lagging)
			})
		})
	}
}
