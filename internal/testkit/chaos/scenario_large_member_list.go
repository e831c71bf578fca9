package chaos

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func init() {
	register(Scenario{
		Name:        "large-member-list",
		Description: "revoke a truck and its application among 60,000 members under load; no truck lists the fleet",
		Duration:    time.Second,
		Run:         runLargeMemberList,
	})
}

const (
	offlineTruckCount = 30_000
	// membersPerChange stays below the default limit of a request.
	membersPerChange = 10_000
)

func runLargeMemberList(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 3})
	stolen, bystander := r.Cluster.FindByName("leaf-1"), r.Cluster.FindByName("leaf-2")
	applicationKey, keyPath := r.generateKey("application.pem")
	members := append(createOfflineTrucks(), client.Member{
		Name: "application", Key: applicationKey, Role: client.RoleClient, Read: stolen.Read, Write: stolen.Read,
	})
	r.RunPhase(Phase{Name: "add 60,000 members"}, func() {
		for added := range slices.Chunk(members, membersPerChange) {
			_, err := r.Admin.ChangeMembers(r.Context, client.MemberChange{Add: added})
			r.Must(err)
		}
	})
	r.StartLoad(r.Size.WriteRate)
	r.WaitForCatchUp(r.GetReplicas()...)
	application, _ := r.NewClient("application", devcluster.Sites[1], func(config *client.Config) {
		config.KeyFile, config.Node = keyPath, stolen.Name
	})
	watchEnd := r.startWatch(application, client.Prefix(stolen.Read[0]))
	visible, err := application.ListMembers(r.Context)
	r.Must(err)
	isOtherTruck := func(member client.Member) bool { return member.Role == client.RoleLeaf && member.Key != stolen.Key }
	if slices.ContainsFunc(visible.Members, isOtherTruck) {
		r.Failf("member-list", "the application of %s lists other trucks among %d members", stolen.Name, len(visible.Members))
	}
	bystanderVersion := r.GetStatus(bystander).MembersVersion
	offlineFollower := r.Cluster.FindByName("follower-2")
	r.KillNodes(offlineFollower)

	r.RunSteadyPhase("revoke an application and then its truck", func() {
		r.RunCommand(0, "member", "remove", "application")
		r.waitForCutOff(r.Now(), applicationKey)
		r.expectWatchError(watchEnd, "the watch of a removed application on its truck")
		if _, err := application.Put(r.Context, stolen.Read[0], nil); !errors.Is(err, client.ErrNotApplied) {
			r.Failf("grant", "the put of a removed client returned %v, expected %v", err, client.ErrNotApplied)
		}
		removeNodes(r, []string{stolen.Name}, stolen)
	})
	r.StartNodes(offlineFollower)
	r.WaitForCatchUp(r.GetReplicas()...)
	if actual := r.GetStatus(bystander).MembersVersion; actual != bystanderVersion {
		r.Failf("member-list", "%s got member list version %d, whose changes do not affect it", bystander.Name, actual)
	}
	r.StopLoad()
	current, err := r.Admin.ListMembers(r.Context)
	r.Must(err)
	checkLeafMembers(r, bystander, current.Members)
	for _, n := range r.GetNodes(membership.RoleVoter, membership.RoleFollower, membership.RoleRelay) {
		// Each delta names the checksum of its base, so a node with the last version has had the same lists.
		r.WaitForStatus(n, fmt.Sprint("has member list version ", current.Version), func(status node.Status) bool {
			return status.MembersVersion == current.Version
		})
	}
}

// createOfflineTrucks returns leaves and their applications, which all read one common prefix.
func createOfflineTrucks() (members []client.Member) {
	for number := range offlineTruckCount {
		prefix := fmt.Sprintf("offline/%d/", number)
		for suffix, role := range map[string]membership.Role{"": client.RoleLeaf, "-app": client.RoleClient} {
			name := fmt.Sprint("offline-", number, suffix)
			members = append(members, client.Member{
				Name: name, Key: sha256.Sum256([]byte(name)), Role: role,
				Read: client.Prefixes{"maps/", prefix}, Write: client.Prefixes{prefix},
			})
		}
	}
	return members
}
