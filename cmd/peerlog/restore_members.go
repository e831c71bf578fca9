package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/store"
)

// memberQueryTimeout is how long a restore waits for the nodes of the old cluster, most of which may be down.
const memberQueryTimeout = 5 * time.Second

const memberChoices = `A key that was revoked after the backup would be a member again. Choose the members:
  --config FILE               ask the old cluster's running voters and followers, as this client
  --members-from-node CONFIG  read them from the data of a stopped voter or follower
  --members FILE              list them, as for init
  --keep-backup-members       use the backup's, after checking for revocations yourself`

// memberSource is a member list and where it came from.
type memberSource struct {
	isPartial bool // list omits members, so it must not be restored
	list      *membership.List
	origin    string
	// The rest describes a running node. Its log may have a newer version than the list that it serves.
	end         logEnd
	role        membership.Role
	lastVersion uint64
}

// checkMemberChoice fails before any work if nothing can tell which keys are still members.
func (o *restoreOptions) checkMemberChoice() error {
	hasChoice := o.membersPath != "" || o.membersNodeConfigPath != "" || o.keepsBackupMembers
	if hasChoice || o.backupPath == "" || o.clientConfigPath != "" || os.Getenv(configVariable) != "" {
		return nil
	}
	return newUsageError("%s", memberChoices)
}

// findNewestMembers returns the newest list among restored and those that options lead to.
// It fails if a running relay has a newer one, unless options accept that.
func findNewestMembers(
	ctx context.Context, options *restoreOptions, clusterID identity.ClusterID,
	restored memberSource, position store.Position,
) (memberSource, error) {
	newest, err := findReplicaMembers(ctx, options, clusterID, restored, position)
	if err != nil || options.keepsBackupMembers {
		return newest, err
	}
	return newest, checkNoNewerRelayMembers(ctx, options, clusterID, newest, restored)
}

// checkNoNewerRelayMembers fails if a running relay has a newer member list than used.
// It connects with every available key, because the changes that used lacks may have revoked one of them.
func checkNoNewerRelayMembers(
	ctx context.Context, options *restoreOptions, clusterID identity.ClusterID, used, restored memberSource,
) error {
	configs, err := options.loadClientConfigs(clusterID)
	if err != nil {
		return err
	}
	var keyErrors []error
	for _, config := range configs {
		addKnownSeeds(&config, used.list)
		if !slices.ContainsFunc(config.Seeds, func(seed client.Seed) bool { return seed.Role == membership.RoleRelay }) {
			continue
		}
		if _, err := identity.LoadPrivateKey(config.KeyFile); err != nil {
			if keyErrors = append(keyErrors, err); len(keyErrors) < len(configs) {
				continue
			}
			return fmt.Errorf("no key is available to query the relays' member list: %w; "+
				"pass --members or --keep-backup-members", errors.Join(keyErrors...))
		}
		list, err := queryRelayMembers(ctx, config, used.list)
		if err != nil {
			return err
		}
		if list.Version() > used.list.Version() {
			// The changes are relative to restored, because --keep-backup-members selects that list.
			return newUsageError("a relay or a voter has reported version %d of the member list, and %s has version %d. "+
				"%s lacks these changes:\n%sList the members in a file and pass it as --members, "+
				"or pass --keep-backup-members and repeat the changes",
				list.Version(), used.origin, used.list.Version(), restored.origin, formatMemberDiffs(restored.list, list))
		}
	}
	return ctx.Err()
}

// loadClientConfigs returns the configurations that can connect to the cluster clusterID:
// the client's, if it has a valid one, and those of the stopped nodes.
func (o *restoreOptions) loadClientConfigs(clusterID identity.ClusterID) (configs []client.Config, _ error) {
	if config, err := loadClientConfig(o.clientConfigPath); err == nil && config.ClusterID == clusterID {
		configs = append(configs, config)
	}
	for _, path := range []string{o.membersNodeConfigPath, o.nodeConfigPath} {
		if path == "" {
			continue
		}
		config, err := node.LoadConfigWith(path, configfile.ReadEnvironment(&node.Config{}))
		if err != nil {
			return nil, err
		}
		configs = append(configs, config.GetClientConfig())
	}
	return configs, nil
}

// findReplicaMembers is findNewestMembers without the comparison with the relays.
func findReplicaMembers(
	ctx context.Context, options *restoreOptions, clusterID identity.ClusterID,
	restored memberSource, position store.Position,
) (memberSource, error) {
	var found memberSource
	var err error
	switch {
	case options.membersNodeConfigPath != "":
		found, err = readStoppedMembers(options.membersNodeConfigPath, clusterID, position)
	case options.keepsBackupMembers || options.backupPath == "" && options.clientConfigPath == "":
		return restored, nil
	default:
		found, err = queryOldMembers(ctx, options.clientConfigPath, clusterID, restored.list)
	}
	switch {
	case err != nil:
		return memberSource{}, err
	case found.list != nil && found.list.Version() >= restored.list.Version():
		return found, nil
	case options.backupPath == "": // the survivor is then the newest node
		return restored, nil
	case found.list == nil:
		return memberSource{}, newUsageError("no voter or follower of the old cluster answered.\n%s", memberChoices)
	default:
		return memberSource{}, newUsageError("%s has version %d of the member list, which is older than the backup's %d.\n%s",
			found.origin, found.list.Version(), restored.list.Version(), memberChoices)
	}
}

// checkSameCluster refuses another cluster's members, who were never granted this data.
func checkSameCluster(actual, expected identity.ClusterID) error {
	if actual != expected {
		return newUsageError("the members would come from cluster %s, but the data is from cluster %s.\n%s",
			actual, expected, memberChoices)
	}
	return nil
}

// readStoppedMembers ignores the node's unapplied entries if its log is older than restored,
// because a later leader may have given their version of the list to another change.
func readStoppedMembers(
	configPath string, clusterID identity.ClusterID, restored store.Position,
) (memberSource, error) {
	found := memberSource{origin: configPath}
	stoppedID, err := useStoppedNode(configPath, func(replica *backup.Replica, _ *node.Config) (err error) {
		var end logEnd
		end.index, end.term = replica.Log.Last()
		found.list = replica.Store.Members()
		if compareLogEnds(end, logEnd{term: restored.Term, index: restored.RaftIndex}) >= 0 {
			found.list, err = replica.ReadNewestMembers()
		}
		return err
	})
	if err != nil {
		return memberSource{}, err
	}
	if found.list == nil {
		return memberSource{}, fmt.Errorf("the node of %s holds no member list", configPath)
	}
	return found, checkSameCluster(stoppedID, clusterID)
}

// queryOldMembers returns the newest list of the running voters, or else of the followers, and fails if any
// running node has a newer one. It never asks a leaf, because a stolen one could invent a list.
func queryOldMembers(
	ctx context.Context, configPath string, clusterID identity.ClusterID, restored *membership.List,
) (memberSource, error) {
	config, err := loadClientConfig(configPath)
	if err != nil {
		return memberSource{}, err
	}
	if err := checkSameCluster(config.ClusterID, clusterID); err != nil {
		return memberSource{}, err
	}
	relayConfig := config
	addKnownSeeds(&relayConfig, restored)
	relayList, err := queryRelayMembers(ctx, relayConfig, restored)
	if err != nil {
		return memberSource{}, err
	}
	var answers []memberSource
	for known := relayList; ; {
		newAnswers, err := queryMembersOnce(ctx, config, known)
		if err != nil {
			return memberSource{}, err
		}
		answers = append(answers, newAnswers...)
		newest := selectMembers(answers)
		if newest.isPartial {
			return memberSource{}, newUsageError("the client of %s may list only some of the members; "+
				"pass the configuration of an admin.\n%s", configPath, memberChoices)
		}
		if newest.list == nil || !hasNewReplica(newest.list, known) {
			usedVersion := restored.Version()
			if newest.list != nil {
				usedVersion = max(usedVersion, newest.list.Version())
			}
			return newest, checkNoNewerMembers(usedVersion, answers, relayList.Version())
		}
		known = newest.list
	}
}

// selectMembers returns no list if no node has served one.
func selectMembers(answers []memberSource) (newest memberSource) {
	for _, role := range []membership.Role{membership.RoleVoter, membership.RoleFollower} {
		for _, answer := range answers {
			if answer.role == role && answer.list != nil &&
				(newest.list == nil || answer.list.Version() > newest.list.Version()) {
				newest = answer
			}
		}
		if newest.list != nil {
			break
		}
	}
	return newest
}

// checkNoNewerMembers looks only at the newest log, because an older one may end with changes that never committed.
func checkNoNewerMembers(usedVersion uint64, answers []memberSource, relayVersion uint64) error {
	var last memberSource
	for _, answer := range answers {
		if cmp.Or(compareLogEnds(answer.end, last.end), cmp.Compare(answer.lastVersion, last.lastVersion)) > 0 {
			last = answer
		}
	}
	switch {
	case relayVersion > max(usedVersion, last.lastVersion):
		return newUsageError("a relay or a voter has reported version %d of the member list, "+
			"but no voter or follower that answered has it.\n%s", relayVersion, memberChoices)
	case last.lastVersion > usedVersion:
		return newUsageError("%s has the newest member list, version %d, but no voter serves that list. "+
			"Stop it, and pass its configuration as --members-from-node", last.origin, last.lastVersion)
	default:
		return nil
	}
}

// hasNewReplica reports whether list is newer than known, and leads to a node that known does not.
func hasNewReplica(list, known *membership.List) bool {
	isNew := func(diff membership.Diff) bool { return diff.After != nil && diff.After.Role.IsFullReplica() }
	return list.Version() > known.Version() && slices.ContainsFunc(membership.ListDiffs(known, list), isNew)
}

// addKnownSeeds lets the nodes of known be dialed beside those of config, which known may not have yet.
func addKnownSeeds(config *client.Config, known *membership.List) {
	config.Seeds = slices.Clone(config.Seeds)
	for _, member := range known.Members() {
		isSeed := slices.ContainsFunc(config.Seeds, func(seed client.Seed) bool { return seed.Key == member.Key })
		if !isSeed && (member.Role.IsFullReplica() || member.Role == membership.RoleRelay && len(member.Addresses) > 0) {
			config.Seeds = append(config.Seeds, client.Seed{Key: member.Key, Role: member.Role, Addresses: member.Addresses})
		}
	}
}

func queryMembersOnce(ctx context.Context, config client.Config, known *membership.List) ([]memberSource, error) {
	addKnownSeeds(&config, known)
	keyed, _, err := startClientTransport(config)
	if err != nil {
		return nil, err
	}
	defer keyed.Close()
	answers := make([]memberSource, len(config.Seeds))
	var queries sync.WaitGroup
	for index, seed := range config.Seeds {
		if seed.Role.IsFullReplica() {
			queries.Go(func() { answers[index] = queryNodeMembers(ctx, keyed, seed) })
		}
	}
	queries.Wait()
	return answers, ctx.Err()
}

// queryOldNode sends request to one node of the old cluster.
func queryOldNode(
	ctx context.Context, keyed *transport.Transport, key identity.Key, request *protocol.Request,
) (*protocol.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, memberQueryTimeout)
	defer cancel()
	requester := rpc.New(rpc.Config{Transport: keyed, Seeds: []identity.Key{key}})
	defer requester.Close()
	return requester.OnNode(key).Execute(ctx, request)
}

// queryNodeMembers returns the zero value if the node does not answer.
func queryNodeMembers(ctx context.Context, keyed *transport.Transport, seed client.Seed) memberSource {
	response, err := queryOldNode(ctx, keyed, seed.Key, &protocol.Request{Kind: protocol.KindGetStatus})
	var status node.Status
	if err != nil || json.Unmarshal(response.Status, &status) != nil {
		return memberSource{}
	}
	// This fails for a client that is no admin. The applied version remains.
	logVersion, _ := backup.QueryMembersVersion(ctx, keyed, seed.Key)
	answer := memberSource{
		origin: cmp.Or(status.Name, seed.Key.ShortString()), role: seed.Role,
		lastVersion: max(status.MembersVersion, logVersion), end: *newLogEnd(status.Name, &status),
	}
	// A node that has restarted serves no read until it has caught up.
	request := &protocol.Request{Kind: protocol.KindListMembers, Read: protocol.ReadOptions{Local: true}}
	if response, err = queryOldNode(ctx, keyed, seed.Key, request); err == nil {
		answer.list, answer.isPartial = response.Members, response.HasPartialMembers
	}
	return answer
}

// formatMemberSource says which list a restore uses, and how it differs from the restored one.
func formatMemberSource(used memberSource, restored *membership.List) string {
	return fmt.Sprintf("The members are version %d of the old list, from %s.\n%s",
		used.list.Version(), used.origin, formatMemberDiffs(restored, used.list))
}

// formatMemberDiffs returns one indented line for each member that differs between before and after.
func formatMemberDiffs(before, after *membership.List) string {
	return formatDiffs(membership.ListDiffs(before, after))
}

func formatDiffs(diffs []membership.Diff) string {
	var text strings.Builder
	for _, diff := range diffs {
		action, name, details := describeMemberDiff(diff)
		fmt.Fprintf(&text, "  %s %s: %s\n", action, name, details)
	}
	return text.String()
}
