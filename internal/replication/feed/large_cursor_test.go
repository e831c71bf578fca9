package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

func TestLeafWithLargePrefixListResumesItsSnapshot(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		prefixes := []string{"big"}
		for number := range membership.MaxMemberBytes * 5 / 8 / 4000 {
			prefixes = append(prefixes, fmt.Sprintf("%04000d", number))
		}
		c.addNode(voter, "")
		truck := c.addNode(membership.RoleLeaf, "", prefixes...)
		c.start(truck)
		c.preload("big", 3<<20)
		c.limitDownlink(truck, 4<<20)
		truck.start()
		c.waitUntil(time.Minute, "the snapshot starts", func() bool { return getDoneBytes(truck) > 0 })
		require.Zero(t, truck.store.Position().RaftIndex)
		truck.stop()
		truck.start()
		c.checkConverges(time.Minute, truck)
	})
}
