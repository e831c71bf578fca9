package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// rotateKeyFile leaves the file at path and the cluster as they are after a recovery that has undone a rotation.
func rotateKeyFile(t *testing.T, path string) identity.Key {
	rotation, err := identity.BeginKeyRotation(path)
	require.NoError(t, err)
	require.NoError(t, rotation.Commit())
	return rotation.Next.Public()
}

func TestLeafRepeatsUndoneRotations(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		leaf := e.startTruck()
		require.NoError(t, leaf.stop())
		rotateKeyFile(t, leaf.config.KeyFile)
		newKey := rotateKeyFile(t, leaf.config.KeyFile)
		e.start(leaf)
		require.Eventually(t, func() bool { return e.listMembers().FindByName("7").Key == newKey }, time.Minute, time.Second)
		e.requireFed(leaf)
	})
}

func TestFirstRequestOfAClientRepeatsItsUndoneRotation(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		e.join(e.createToken(e.admin, newTruckPolicy(1)), "7")
		config := e.loadClientConfig("7-app")
		newKey := rotateKeyFile(t, config.KeyFile)
		config.Dial = e.network.Host("7-app").Dial
		e.network.SetDefaultDelay(60 * time.Millisecond) // so that the repetition outlasts the timeout of a refused key
		application, err := client.New(config)
		require.NoError(t, err)
		defer application.Close()
		_, err = application.Put(t.Context(), "truck/7/done/1", nil)
		require.NoError(t, err)
		require.Equal(t, newKey, e.listMembers().FindByName("7-app").Key)
	})
}

func TestRotatedKeyIsNeverAMemberAgain(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		e.join(e.createToken(e.admin, newTruckPolicy(1)), "7")
		original, config := *e.listMembers().FindByName("7-app"), e.loadClientConfig("7-app")
		_, err := e.rotateKey(NewClientKeyRotator(config), false)
		require.NoError(t, err)
		_, err = e.admin.ChangeMembers(t.Context(), client.MemberChange{Update: []client.Member{original}})
		require.ErrorContains(t, err, "give \"7-app\" a new key")
		e.changeMembers(client.MemberChange{Remove: []string{"7-app"}})
		_, err = e.admin.ChangeMembers(t.Context(), client.MemberChange{Add: []client.Member{original}})
		require.ErrorContains(t, err, "give \"7-app\" a new key")

		original.Key = identity.Key{7}
		e.changeMembers(client.MemberChange{Add: []client.Member{original}})
		_, err = e.openClient("7-app", "").Put(t.Context(), "truck/7/done/1", nil)
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		require.Equal(t, original.Key, e.listMembers().FindByName("7-app").Key)
	})
}

func TestFollowerThatHasNotConnectedSinceItsRotationExitsWhenRemoved(t *testing.T) {
	runRemovalTest(t, membership.RoleFollower, func(t *testing.T, r *removalTest) {
		require.NoError(t, r.node.stop())
		r.rotateKey()
		r.changeMembers(protocol.MemberChange{Remove: []string{"truck"}})
		r.startNode()
		r.waitForFinalError()
		require.True(t, hasSecret(t, r.node.dataFS, r.node.config.DataDirectory))
	})
}

func TestLeafFollowsTheRotationsOfItsOnlyUpstream(t *testing.T) {
	marker := filepath.Join(t.TempDir(), "marker")
	specs := []MemberSpec{
		{
			Member: membership.Member{Name: "depot", Role: membership.RoleFollower, Addresses: []string{"depot:7000"}},
			Config: Config{ListenAddress: "depot:7000", MarkerFile: marker},
		},
		{
			Member: membership.Member{
				Name: "truck", Role: membership.RoleLeaf, Read: []string{"truck/"}, Addresses: []string{"truck:7000"},
			},
			Config: Config{ListenAddress: "truck:7000", MarkerFile: marker, Upstream: "depot"},
		},
	}
	runCluster(t, func(t *testing.T, c *testCluster) {
		e := &enrolmentTest{testCluster: c}
		depot, leaf := e.startNode("depot"), e.startNode("truck")
		leaf.key = c.members.FindByName("truck").Key
		c.client.SetMembers(c.members)
		requireFed := func() {
			logIndex := c.mustExecute(c.waitForLeader(c.voters), makeTxn(makePut("truck/route"))).LogIndex
			c.waitForStatus([]*testVoter{leaf}, func(status Status) bool { return status.LogIndex >= logIndex })
		}
		c.waitForStatus(c.voters, func(status Status) bool { return status.ClusterVersion == version.Current })
		requireFed()
		c.network.Partition([]string{"truck"}, []string{"voter-1", "voter-2", "voter-3"})
		rotator := NewNodeKeyRotator(depot.config)
		rotator.network = c.network.Host("depot")
		rotate := func() {
			_, err := rotator.RotateKey(t.Context())
			require.NoError(t, err)
		}
		rotate()
		requireFed()

		require.NoError(t, leaf.stop())
		rotate()
		rotate()
		e.start(leaf)
		requireFed()
	}, specs...)
}
