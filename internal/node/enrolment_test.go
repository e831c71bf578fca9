package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/enrolclient"
	"github.com/delvane/peerlog/internal/network/transport"
)

// enrolmentTest has a relay besides the voters. Its devices can dial only that relay.
type enrolmentTest struct {
	*testCluster
	admin *client.Client
}

const enrolmentRelayAddress = "relay:7000"

func runEnrolmentTest(t *testing.T, test func(*testing.T, *enrolmentTest)) {
	relay := MemberSpec{
		Member: membership.Member{Name: "relay", Role: membership.RoleRelay, Addresses: []string{enrolmentRelayAddress}},
		Config: Config{ListenAddress: enrolmentRelayAddress},
	}
	operator := MemberSpec{Member: membership.Member{
		Name: "operator", Role: membership.RoleClient, Write: membership.AllPrefixes, Admin: true,
	}}
	runCluster(t, func(t *testing.T, c *testCluster) {
		e := &enrolmentTest{testCluster: c}
		e.startNode("relay")
		c.waitForLeader(c.voters)
		for _, voter := range c.voters {
			c.waitForStatus([]*testVoter{voter}, func(status Status) bool { return status.ClusterVersion == version.Current })
		}
		e.admin = e.openClient("operator", "")
		test(t, e)
	}, relay, operator)
}

func (e *enrolmentTest) startNode(name string) *testVoter {
	config, err := LoadConfig(filepath.Join(e.directory, name, NodeConfigName))
	require.NoError(e.t, err)
	config.MarkerFile = filepath.Join(e.directory, "marker")
	started := &testVoter{name: name, config: config, dataFS: vfs.NewMem(), markerFS: vfs.NewMem()}
	e.start(started)
	return started
}

func (e *enrolmentTest) loadClientConfig(name string) client.Config {
	config, err := client.LoadConfig(filepath.Join(e.directory, name, ClientConfigName))
	require.NoError(e.t, err)
	return config
}

func (e *enrolmentTest) openClient(name, nodeName string) *client.Client {
	config := e.loadClientConfig(name)
	config.Dial, config.RetryTimeout.Duration = e.network.Host(name).Dial, 30*time.Second
	config.Node, config.NodeOnly = nodeName, nodeName != ""
	opened, err := client.New(config)
	require.NoError(e.t, err)
	e.t.Cleanup(func() { opened.Close() })
	return opened
}

func newTruckPolicy(useCount uint64) client.TokenPolicy {
	return client.TokenPolicy{
		Role: client.RoleLeaf, Read: client.Prefixes{"truck/{name}/", "truck/maps/"}, Shared: client.Prefixes{"truck/maps/"},
		Write: client.Prefixes{"truck/{name}/done/"}, UseCount: useCount, Lifetime: time.Hour,
	}
}

func (e *enrolmentTest) createToken(creator *client.Client, policy client.TokenPolicy) *enrolment.Token {
	created, err := creator.CreateToken(e.t.Context(), policy)
	require.NoError(e.t, err)
	token, err := enrolment.ParseToken(created.Text)
	require.NoError(e.t, err)
	return token
}

// deviceNetwork dials only the relay. With dropsReplies, it closes a socket when the reply to its query arrives.
type deviceNetwork struct {
	transport.Network
	dropsReplies bool
}

func (n deviceNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address != enrolmentRelayAddress {
		return nil, errors.New("no route to host")
	}
	conn, err := n.Network.Dial(ctx, address)
	if err == nil && n.dropsReplies {
		return &replyDroppingConn{Conn: conn}, nil
	}
	return conn, err
}

type replyDroppingConn struct {
	net.Conn
	writeCount int
}

func (c *replyDroppingConn) Write(data []byte) (int, error) {
	c.writeCount++
	return c.Conn.Write(data)
}

func (c *replyDroppingConn) Read(destination []byte) (int, error) {
	count, err := c.Conn.Read(destination)
	if c.writeCount > 1 { // the first write is the ClientHello
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return count, err
}

func (e *enrolmentTest) getDeviceNetwork(dropsReplies bool) transport.Network {
	return deviceNetwork{Network: e.network.Host("device"), dropsReplies: dropsReplies}
}

func (e *enrolmentTest) joinInto(directory string, token *enrolment.Token, name string, dropsReplies bool) error {
	ctx, cancel := context.WithTimeout(e.t.Context(), 20*time.Second)
	defer cancel()
	network := e.getDeviceNetwork(dropsReplies)
	_, err := Join(ctx, JoinOptions{Token: token, Name: name, Directory: directory, Network: network})
	return err
}

func (e *enrolmentTest) join(token *enrolment.Token, name string) {
	e.t.Helper()
	require.NoError(e.t, e.joinInto(e.directory, token, name, false))
}

func (e *enrolmentTest) requireRefusal(expected string, token *enrolment.Token, name string) {
	e.t.Helper()
	before := e.listMembers().Version()
	err := e.joinInto(e.t.TempDir(), token, name, false)
	require.ErrorAs(e.t, err, new(*enrolment.RefusalError))
	require.ErrorContains(e.t, err, expected)
	require.Equal(e.t, before, e.listMembers().Version())
}

func (e *enrolmentTest) listMembers() *membership.List {
	return e.mustExecute(e.voters[0], &protocol.Request{Kind: protocol.KindListMembers}).Members
}

func (e *enrolmentTest) changeMembers(change client.MemberChange) {
	_, err := e.admin.ChangeMembers(e.t.Context(), change)
	require.NoError(e.t, err)
}

func TestJoinGrantsOnlyItsTemplate(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		e.changeMembers(client.MemberChange{Add: []client.Member{
			{Name: "dispatch", Key: identity.Key{1}, Role: client.RoleClient, Read: client.Prefixes{"truck/"}},
			{Name: "truck-7", Key: identity.Key{2}, Role: client.RoleLeaf, Read: client.Prefixes{"truck/7/"}},
			{Name: "truck-8", Key: identity.Key{3}, Role: client.RoleLeaf, Read: client.Prefixes{"truck/8/"}},
			{Name: "van-1-app", Key: identity.Key{4}, Role: client.RoleClient, Write: client.Prefixes{"truck/9/done/a"}},
			{Name: "audit", Key: identity.Key{5}, Role: client.RoleClient, Read: client.Prefixes{"truck/5"}},
		}})
		e.changeMembers(client.MemberChange{Remove: []string{"truck-8"}})
		token := e.createToken(e.admin, newTruckPolicy(10))
		for name, expected := range map[string]string{
			"dispatch":  "belongs to another member",
			"truck-8":   "was removed",
			"7":         `"truck/7/" overlaps`,
			"8":         `"truck/8/" overlaps`,
			"9":         `"truck/9/" overlaps`,
			"55":        `"truck/55/" overlaps`,
			"maps":      `"truck/maps/" overlaps`,
			"van":       "an existing client would count as an application",
			"truck-7.b": `application of the leaf "truck-7"`,
		} {
			e.requireRefusal(expected, token, name)
		}
		cluster := enrolclient.Client{Network: e.getDeviceNetwork(false), Seeds: listSeeds(token.Seeds)}
		keys := []identity.PrivateKey{identity.GeneratePrivateKey(), identity.GeneratePrivateKey()}
		require.ErrorContains(t, cluster.Join(t.Context(), token.GetPrivateKey(), "7/done", keys), "name must have")
		require.ErrorContains(t, cluster.Join(t.Context(), token.GetPrivateKey(), "70", keys[:1]), "expected 2")

		e.join(token, "70")
		for name, role := range map[string]client.Role{"70": client.RoleLeaf, "70-app": client.RoleClient} {
			member := *e.listMembers().FindByName(name)
			require.Equal(t, client.Member{
				Name: name, Key: member.Key, Role: role,
				Read: client.Prefixes{"truck/70/", "truck/maps/"}, Write: client.Prefixes{"truck/70/done/"},
			}, member)
		}
		application := e.openClient("70-app", "")
		_, err := application.CreateToken(t.Context(), newTruckPolicy(1))
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		_, err = application.ListTokens(t.Context())
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		tokenID := enrolment.FormatID(token.GetPrivateKey().Public())
		require.ErrorIs(t, application.RevokeToken(t.Context(), tokenID), client.ErrPermissionDenied)

		sharing := newTruckPolicy(1)
		sharing.Shared = append(sharing.Shared, "truck/{name}/", "truck/{name}/done/")
		e.join(e.createToken(e.admin, sharing), "8")
	})
}

func TestTokenEnds(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		used := e.createToken(e.admin, newTruckPolicy(1))
		e.join(used, "1")
		e.requireRefusal("no use left", used, "2")

		revoked := e.createToken(e.admin, newTruckPolicy(5))
		require.NoError(t, e.admin.RevokeToken(t.Context(), enrolment.FormatID(revoked.GetPrivateKey().Public())))
		e.requireRefusal("was revoked", revoked, "2")

		shortPolicy := newTruckPolicy(5)
		shortPolicy.Lifetime = time.Second
		expired := e.createToken(e.admin, shortPolicy)
		time.Sleep(time.Second)
		e.requireRefusal("expired at", expired, "2")
		tokens, err := e.admin.ListTokens(t.Context())
		require.NoError(t, err)
		require.Empty(t, tokens)

		stolen := e.createToken(e.admin, newTruckPolicy(5))
		thief := *e.listMembers().FindByName("operator")
		for _, key := range []identity.Key{{1}, thief.Key} {
			thief.Key = key
			change := &protocol.MemberChange{Update: []client.Member{thief}}
			e.mustExecute(e.waitForLeader(e.voters), &protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: change})
			e.requireRefusal("was revoked", stolen, "2")
		}

		orphaned := e.createToken(e.openClient("operator", ""), newTruckPolicy(5))
		operator := *e.listMembers().FindByName("operator")
		for _, change := range []protocol.MemberChange{{Remove: []string{"operator"}}, {Add: []client.Member{operator}}} {
			e.mustExecute(e.waitForLeader(e.voters), &protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: &change})
			e.requireRefusal("was revoked", orphaned, "2")
		}
	})
}

func TestJoinWithALostReplyIsRepeatedAtAnotherLeader(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		token := e.createToken(e.admin, newTruckPolicy(1))
		require.ErrorIs(t, e.joinInto(e.directory, token, "7", true), enrolclient.ErrNoVerdict)
		joined := e.listMembers()
		require.NotNil(t, joined.FindByName("7"))
		require.NoFileExists(t, filepath.Join(e.directory, "7", NodeConfigName))

		leader := e.waitForLeader(e.voters)
		require.NoError(t, leader.stop())
		e.voters = e.listOthers(leader)
		e.join(token, "7")
		e.join(token, "7")
		require.Equal(t, joined.Version(), e.listMembers().Version())
		privateKey, err := identity.LoadPrivateKey(e.loadClientConfig("7-app").KeyFile)
		require.NoError(t, err)
		require.Equal(t, joined.FindByName("7-app").Key, privateKey.Public())
	})
}

func TestConcurrentJoinsShareMemberChangesAndKeepTheUseCount(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		const deviceCount, useCount = 60, 50
		token := e.createToken(e.admin, newTruckPolicy(useCount))
		before := e.listMembers()
		cluster := enrolclient.Client{Network: e.getDeviceNetwork(false), Seeds: listSeeds(token.Seeds)}
		results := make([]error, deviceCount)
		var devices sync.WaitGroup
		for index := range deviceCount {
			devices.Go(func() {
				keys := []identity.PrivateKey{identity.GeneratePrivateKey(), identity.GeneratePrivateKey()}
				// Five pairs of devices compete for one name.
				results[index] = cluster.Join(t.Context(), token.GetPrivateKey(), fmt.Sprint(index%(deviceCount-5)), keys)
			})
		}
		devices.Wait()
		joinCount := 0
		for _, err := range results {
			if err == nil {
				joinCount++
			} else {
				require.ErrorAs(t, err, new(*enrolment.RefusalError))
			}
		}
		require.Equal(t, useCount, joinCount)
		after := e.listMembers()
		require.Equal(t, before.Len()+2*useCount, after.Len())
		require.LessOrEqual(t, after.Version()-before.Version(), uint64(useCount/5))
	})
}

func (e *enrolmentTest) rotateKey(rotator *KeyRotator, dropsReplies bool) (identity.Key, error) {
	ctx, cancel := context.WithTimeout(e.t.Context(), 2*time.Second)
	defer cancel()
	rotator.network = e.getDeviceNetwork(dropsReplies)
	return rotator.RotateKey(ctx)
}

func TestLeafFinishesARotationWhoseReplyIsLostAndKeepsItsData(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		e.join(e.createToken(e.admin, newTruckPolicy(1)), "7")
		leaf := e.startNode("7")
		requireRoute := func(route string) {
			logIndex, err := e.admin.Put(t.Context(), "truck/7/route", []byte(route))
			require.NoError(t, err)
			leaf.key = e.listMembers().FindByName("7").Key
			e.client.SetMembers(e.listMembers())
			e.waitForStatus([]*testVoter{leaf}, func(status Status) bool { return status.LogIndex >= logIndex })
			stored, err := e.openClient("7-app", "7").Get(t.Context(), "truck/7/route", client.Local())
			require.NoError(t, err)
			require.Equal(t, route, string(stored.Value))
		}
		requireRoute("Lyon")
		snapshotCount := strings.Count(leaf.readLog(), "snapshot")
		require.Positive(t, snapshotCount)

		newKey, err := e.rotateKey(NewNodeKeyRotator(leaf.config), true)
		require.ErrorIs(t, err, enrolclient.ErrNoVerdict)
		require.Equal(t, newKey, e.listMembers().FindByName("7").Key)
		requireRoute("Turin")
		stored, err := identity.LoadPrivateKey(leaf.config.KeyFile)
		require.NoError(t, err)
		require.Equal(t, newKey, stored.Public())
		require.Equal(t, newKey, e.loadClientConfig("7-app").Nodes[client.LocalNodePrefix+"7"].Key)

		require.NoError(t, leaf.stop())
		_, err = e.rotateKey(NewNodeKeyRotator(leaf.config), false)
		require.NoError(t, err)
		e.start(leaf)
		requireRoute("Bern")
		require.Equal(t, snapshotCount, strings.Count(leaf.readLog(), "snapshot"))
	})
}

func TestClientRotationKeepsLeasesAndRequestIDsAndIsLimited(t *testing.T) {
	runEnrolmentTest(t, func(t *testing.T, e *enrolmentTest) {
		e.join(e.createToken(e.admin, newTruckPolicy(1)), "7")
		former := e.openClient("7-app", "")
		lease, err := former.GrantLease(t.Context(), time.Hour)
		require.NoError(t, err)
		requestID := client.RequestID("delivery")
		first, err := former.Put(t.Context(), "truck/7/done/1", nil, client.WithLease(lease.ID), requestID)
		require.NoError(t, err)
		formerKey, err := identity.LoadPrivateKey(e.loadClientConfig("7-app").KeyFile)
		require.NoError(t, err)

		rotator := NewClientKeyRotator(e.loadClientConfig("7-app"))
		lostKey, err := e.rotateKey(rotator, true)
		require.ErrorIs(t, err, enrolclient.ErrNoVerdict)
		newKey, err := e.rotateKey(rotator, false)
		require.NoError(t, err)
		require.Equal(t, lostKey, newKey)
		current := e.openClient("7-app", "")
		repeated, err := current.Put(t.Context(), "truck/7/done/1", nil, client.WithLease(lease.ID), requestID)
		require.NoError(t, err)
		require.Equal(t, first, repeated)
		_, err = current.Put(t.Context(), "truck/7/done/2", nil, client.WithLease(lease.ID))
		require.NoError(t, err)

		// The evaluator refuses the former key under another name, and that must not fail the rest of its batch.
		token := e.createToken(e.admin, newTruckPolicy(10))
		cluster := enrolclient.Client{Network: e.getDeviceNetwork(false), Seeds: listSeeds(token.Seeds)}
		var devices sync.WaitGroup
		for index := range 6 {
			keys := []identity.PrivateKey{identity.GeneratePrivateKey(), identity.GeneratePrivateKey()}
			if index == 3 {
				keys[1] = formerKey
			}
			devices.Go(func() {
				err := cluster.Join(t.Context(), token.GetPrivateKey(), fmt.Sprint(index), keys)
				assert.Equal(t, index == 3, err != nil, "device %d: %v", index, err)
			})
		}
		devices.Wait()
		require.ErrorContains(t, cluster.RotateKey(t.Context(), formerKey, identity.GeneratePrivateKey()), "not a member")
		voterKey, err := identity.LoadPrivateKey(e.voters[0].config.KeyFile)
		require.NoError(t, err)
		require.ErrorContains(t, cluster.RotateKey(t.Context(), voterKey, identity.GeneratePrivateKey()), "is a seed")

		for range 2 {
			_, err = e.rotateKey(rotator, false)
			require.NoError(t, err)
		}
		_, err = e.rotateKey(rotator, false)
		require.ErrorContains(t, err, "3 times in a row")
	})
}

func TestVoterThatRotatedAsAFollowerAdoptsARestore(t *testing.T) {
	directory := t.TempDir()
	config := Config{
		ClusterID: identity.NewClusterID(), Role: membership.RoleVoter,
		KeyFile: filepath.Join(directory, KeyFileName), DataDirectory: filepath.Join(directory, DataDirectoryName),
	}
	require.NoError(t, identity.GeneratePrivateKey().Save(config.KeyFile))
	rotation, err := identity.BeginKeyRotation(config.KeyFile)
	require.NoError(t, err)
	require.NoError(t, rotation.Commit())

	restoredConfig := config
	restoredConfig.DataDirectory = filepath.Join(config.DataDirectory, RestoredName)
	restored, err := OpenDataDirectory(vfs.Default, &restoredConfig, rotation.Next.Public())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(restored.GetLogPath(), 0o700))
	require.NoError(t, restored.Close())

	opened, err := OpenDataDirectory(vfs.Default, &config, rotation.Next.GetFirstKey())
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, opened.AdoptRestoredReplica(config))
	require.DirExists(t, opened.GetLogPath())
}
