package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
)

func init() {
	register(Scenario{
		Name:        "grants",
		Description: "a client with narrow grants, a non-member and leaves ask for other keys by read, write, watch, lease, feed, snapshot and backup; grants are narrowed",
		Duration:    time.Second,
		Run:         runGrants,
	})
}

const (
	checkGrant = "grant"
	// secretKey is granted to no restricted member. Keys are stored uncompressed, so a search of a node's files finds it.
	secretKey = "secret/5b1f0c7e9d"
)

// tlsNodeNames lists the nodes whose etcd listeners require client certificates.
var tlsNodeNames = []string{"voter-7", "follower-2", "leaf-2"}

// principal is a key with a client of each front end for each of tlsNodeNames.
type principal struct {
	member    client.Member
	keyPath   string
	frontEnds map[*Node][]frontEnd
}

func runGrants(r *Run) {
	r.BuildPeerlog()
	serverKey, certificatePath := r.generateServerCertificate()
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, ConfigureNode: func(member *membership.Member, config *node.Config) {
		if slices.Contains(tlsNodeNames, member.Name) {
			grantFollowerWrites(member, config)
			config.EtcdCertFile, config.EtcdKeyFile = certificatePath, filepath.Join(r.directory, "server.pem")
		}
		if member.Role == membership.RoleLeaf {
			member.Read = append(member.Read, "own/", "read/")
		}
	}})
	r.StartLoad(r.Size.WriteRate)
	restricted, nonMember := r.newPrincipal("restricted", serverKey), r.newPrincipal("non-member", serverKey)
	restricted.member.Read, restricted.member.Write = client.Prefixes{"own/", "read/", "shared/"}, client.Prefixes{"own/", "write/"}
	_, err := r.Admin.ChangeMembers(r.Context, client.MemberChange{Add: []client.Member{restricted.member}})
	r.Must(err)
	lease, err := r.Admin.GrantLease(r.Context, time.Hour)
	r.Must(err)
	_, err = r.Admin.Put(r.Context, secretKey, []byte("secret"), client.WithLease(lease.ID))
	r.Must(err)
	r.WaitForCatchUp(r.GetReplicas()...)

	r.RunPhase(Phase{Name: "ask for keys outside the grants"}, func() {
		checkRequests(r, restricted, lease.ID)
		checkNonMember(r, nonMember)
		checkNodeGrants(r)
		r.checkSecretCopies()
	})
	r.RunPhase(Phase{Name: "start nodes with keys that are granted no feed"}, func() { claimLargerRoles(r, restricted, nonMember) })
	voter := r.Cluster.FindByName(tlsNodeNames[0])
	r.RunPhase(Phase{Name: "ask again, after snapshot installs and a handover", CausesElection: true, AllowsErrors: true}, func() {
		erased := append(r.GetReadOnlyNodes(), voter)
		ForEach(r, erased, r.EraseDisk)
		r.StartNodes(erased...)
		r.WaitForCatchUp(erased...)
		r.WaitUntil(voter.Name+" takes over", func(ctx context.Context) error { return r.Admin.MoveLeader(ctx, voter.Name) })
		checkRequests(r, restricted, lease.ID)
		r.checkSecretCopies()
	})
	r.RunPhase(Phase{Name: "narrow the grants of a client and a leaf, and remove the client"}, func() { narrowGrants(r, restricted) })
	if keys, err := r.Admin.GetLease(r.Context, lease.ID); err != nil || !slices.Equal(keys.Keys, []string{secretKey}) {
		r.Failf(checkGrant, "the admin's lease is %+v with the error %v, expected it to hold only %q", keys, err, secretKey)
	}
}

func (r *Run) generateServerCertificate() (key identity.Key, path string) {
	privateKey, keyPath, path := identity.GeneratePrivateKey(), filepath.Join(r.directory, "server.pem"), filepath.Join(r.directory, "server.crt")
	r.Must(privateKey.Save(keyPath))
	r.Must(writeCertificate(keyPath, path))
	return privateKey.Public(), path
}

func (r *Run) newPrincipal(name string, serverKey identity.Key) *principal {
	p := &principal{member: client.Member{Name: name, Role: client.RoleClient}, frontEnds: map[*Node][]frontEnd{}}
	p.member.Key, p.keyPath = r.generateKey(name + ".pem")
	for _, nodeName := range tlsNodeNames {
		n := r.Cluster.FindByName(nodeName)
		p.frontEnds[n] = []frontEnd{
			r.newNativeFrontEnd(name, n.Site, n, func(config *client.Config) { config.KeyFile = p.keyPath }),
			&etcdFrontEnd{n, r.DialEtcd(n, grpc.WithTransportCredentials(r.newEtcdCredentials(p.keyPath, serverKey)))},
		}
	}
	return p
}

func (p *principal) forEachFrontEnd(r *Run, visit func(*Node, frontEnd)) {
	var visits []func()
	for n, frontEnds := range p.frontEnds {
		for _, f := range frontEnds {
			visits = append(visits, func() { visit(n, f) })
		}
	}
	ForEach(r, visits, func(visit func()) { visit() })
}

// expectError retries call while it is unavailable, and then requires one of expected, where nil is success.
func (r *Run) expectError(f frontEnd, description string, call func(context.Context) error, expected ...error) {
	r.WaitUntil(fmt.Sprintf("the %v answers %s", f, description), func(ctx context.Context) error {
		err := callWithin(ctx, 2*attemptTimeout, call)
		if slices.ContainsFunc(expected, func(target error) bool { return errors.Is(err, target) }) {
			return nil
		}
		if err == nil || errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrNotHeld) {
			r.Failf(checkGrant, "%s through the %v returned the error %v, expected one of %v", description, f, err, expected)
			return nil
		}
		return err
	})
}

func (r *Run) expectTransaction(f frontEnd, txn transaction, expected ...error) {
	r.expectError(f, fmt.Sprintf("%+v", txn), func(ctx context.Context) error { _, err := f.execute(ctx, txn); return err }, expected...)
}

// expectWatch counts a watch that starts as a success.
func (r *Run) expectWatch(f frontEnd, prefix string, expected ...error) {
	r.expectError(f, fmt.Sprintf("a watch of %q", prefix), func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		hasStarted := false
		if err := f.watch(ctx, prefix, 0, func([]history.Event, uint64) { hasStarted = true; cancel() }); !hasStarted {
			return err
		}
		return nil
	}, expected...)
}

func checkRequests(r *Run, restricted *principal, foreignLease client.LeaseID) {
	value := []byte("value")
	restricted.forEachFrontEnd(r, func(n *Node, f frontEnd) {
		denied, shared := []error{client.ErrPermissionDenied}, error(nil)
		if n.Role == membership.RoleLeaf {
			denied, shared = append(denied, client.ErrNotHeld), client.ErrNotHeld
		}
		for _, isLocal := range []bool{false, true} {
			r.expectTransaction(f, transaction{key: "read/", isPrefix: true, isLocal: isLocal}, nil)
			r.expectTransaction(f, transaction{key: "shared/missing", isLocal: isLocal}, shared)
			for _, txn := range []transaction{{key: secretKey}, {key: "write/1"}, {key: "own", isPrefix: true}, {isPrefix: true}, {key: "own/1", guardKey: secretKey}} {
				txn.isLocal = isLocal
				r.expectTransaction(f, txn, denied...)
			}
		}
		r.expectWatch(f, "read/", nil)
		r.expectWatch(f, "shared/", shared)
		for _, prefix := range []string{"secret/", "own", ""} {
			r.expectWatch(f, prefix, denied...)
		}
		for _, txn := range []transaction{
			{key: secretKey, value: value}, {key: "read/1", value: value}, {key: secretKey, isDelete: true}, {key: "own", isPrefix: true, isDelete: true},
			{key: "write/1", value: value, returnsPrevious: true}, {key: "write/1", isDelete: true, returnsPrevious: true},
			{key: "own/1", value: value, guardKey: secretKey}, {key: "own/1", value: value, lease: foreignLease},
		} {
			r.expectTransaction(f, txn, denied...)
		}
		r.expectError(f, "a renewal of another's lease", func(ctx context.Context) error { return f.renewLease(ctx, foreignLease) }, denied...)
		r.expectError(f, "a revocation of another's lease", func(ctx context.Context) error { return f.revokeLease(ctx, foreignLease) }, denied...)
		if keys, _ := f.listLeaseKeys(r.Context, foreignLease); len(keys) > 0 {
			r.Failf(checkGrant, "the %v listed the keys %q of another's lease", f, keys)
		}
		if _, isEtcd := f.(*etcdFrontEnd); isEtcd && n.Role == membership.RoleLeaf {
			r.expectTransaction(f, transaction{key: "own/1", value: value}, denied...) // the leaf has no write grant
			return
		}
		var lease client.LeaseID
		r.expectError(f, "a grant", func(ctx context.Context) (err error) { lease, err = f.grantLease(ctx, time.Minute); return err }, nil)
		r.expectTransaction(f, transaction{key: "write/1", value: value, lease: lease}, nil)
		r.expectError(f, "a lock outside the grants", func(ctx context.Context) error { _, err := f.acquireLock(ctx, "secret", lease); return err }, denied...)
		if native, isNative := f.(*nativeFrontEnd); isNative {
			checkAdminRequests(r, native, restricted.member)
		}
	})
	// The request IDs of two members are in separate scopes.
	id := client.RequestID(fmt.Sprint("shared-", r.Now()))
	_, err := r.Admin.Put(r.Context, secretKey+"/named", value, id)
	r.Must(err)
	restricted.forEachFrontEnd(r, func(n *Node, f frontEnd) {
		if n.Role.IsFullReplica() {
			r.expectTransaction(f, transaction{key: "own/named", value: value, requestID: string(id)}, nil)
		}
	})
	config, _, err := r.Cluster.AddClientHost("backup", r.drawSite())
	r.Must(err)
	configPath, backupPath := filepath.Join(r.directory, "restricted.toml"), filepath.Join(r.directory, "denied.backup")
	config.KeyFile = restricted.keyPath
	r.Must(config.Save(configPath))
	result := r.tryCommand("backup", backupPath, "--config", configPath)
	if _, err := os.Stat(backupPath); err == nil || !strings.Contains(result.stderr, "admin") {
		r.Failf(checkGrant, "the backup of a client that is no admin ended with %v, expected a refusal and no file", result)
	}
}

func checkAdminRequests(r *Run, f *nativeFrontEnd, self client.Member) {
	self.Admin = true
	for description, call := range map[string]func(context.Context) error{
		"a member change": func(ctx context.Context) error {
			_, err := f.client.ChangeMembers(ctx, client.MemberChange{Update: []client.Member{self}})
			return err
		},
		"a leader move": func(ctx context.Context) error { return f.client.MoveLeader(ctx, "") },
		"an append":     func(ctx context.Context) error { _, err := f.client.Append(ctx, secretKey, nil); return err },
		"a hash of every key": func(ctx context.Context) error {
			_, err := f.client.GetStateHash(ctx, r.GetVoters()[0].Key, 1, membership.AllPrefixes)
			return err
		},
	} {
		r.expectError(f, description, call, client.ErrPermissionDenied)
	}
}

func checkNonMember(r *Run, nonMember *principal) {
	nonMember.forEachFrontEnd(r, func(_ *Node, f frontEnd) {
		ForEach(r, []transaction{{key: "own/1"}, {key: "own/1", isLocal: true}, {key: "own/1", value: []byte("value")}}, func(txn transaction) {
			if result := executeWithin(r.Context, attemptTimeout, f, txn); result.Err == nil {
				r.Failf(checkGrant, "the %v answered %+v for a key that is not a member", f, txn)
			}
		})
		_ = callWithin(r.Context, attemptTimeout, func(ctx context.Context) error {
			return f.watch(ctx, "own/", 0, func([]history.Event, uint64) {
				r.Failf(checkGrant, "the %v started a watch for a key that is not a member", f)
			})
		})
	})
}

// checkNodeGrants uses listeners without TLS, whose callers have the grants of the node's key.
func checkNodeGrants(r *Run) {
	leaf := r.Cluster.FindByName("leaf-1")
	for _, n := range []*Node{leaf, r.Cluster.FindByName("follower-1")} {
		r.expectTransaction(r.newEtcdFrontEnd(n), transaction{key: "own/1", value: []byte("value")}, client.ErrPermissionDenied)
	}
	for _, f := range []frontEnd{r.newEtcdFrontEnd(leaf), r.newNativeFrontEnd("admin", leaf.Site, leaf)} {
		for _, txn := range []transaction{{key: secretKey}, {key: "missing", isLocal: true}, {key: RecordedPrefix, isPrefix: true, isLocal: true}, {key: "own/1", guardKey: secretKey}} {
			r.expectTransaction(f, txn, client.ErrNotHeld)
		}
		r.expectWatch(f, RecordedPrefix, client.ErrNotHeld)
	}
}

func (r *Run) hasText(n *Node, text string) (isFound bool) {
	r.Must(filepath.WalkDir(n.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a directory, or a file that the node has deleted
		isFound = isFound || bytes.Contains(content, []byte(text))
		return nil
	}))
	return isFound
}

// checkSecretCopies expects secretKey in the files of the full replicas, which shows that the search works, and in no others.
func (r *Run) checkSecretCopies() {
	for _, n := range append(r.GetReplicas(), r.GetNodes(membership.RoleRelay)...) {
		if isFound := r.hasText(n, secretKey); isFound != n.Role.IsFullReplica() {
			r.Failf(checkGrant, "the files of %s contain %q: %t", n.Name, secretKey, isFound)
		}
	}
}

// claimLargerRoles configures followers with the keys of a client, a non-member, a leaf and a relay.
func claimLargerRoles(r *Run, restricted, nonMember *principal) {
	keyOwners := []*Node{r.Cluster.FindByName("leaf-1"), r.Cluster.FindByName("relay-2")}
	keyPaths := []string{restricted.keyPath, nonMember.keyPath}
	for _, keyOwner := range keyOwners {
		keyPaths = append(keyPaths, filepath.Join(filepath.Dir(keyOwner.ConfigPath), node.KeyFileName))
	}
	var claimants []*Node
	for index, keyPath := range keyPaths {
		claimant := r.addNode(fmt.Sprint("claimant-", index), membership.RoleFollower)
		r.Retire(claimant)
		r.Must(claimant.UpdateConfig(func(config *node.Config) { config.KeyFile = keyPath }))
		claimants = append(claimants, claimant)
	}
	r.KillNodes(keyOwners...)
	r.StartNodes(claimants...)
	ForEach(r, claimants, func(n *Node) {
		n.AllowExit()
		r.expectNoLocalReads(2*time.Second, n)
		if r.KillNodes(n); r.hasText(n, secretKey) || r.hasText(n, getRegisterKey(2)) {
			r.Failf(checkGrant, "%s, a follower with a key of another role or none, received keys outside its grants", n.Name)
		}
	})
	r.StartNodes(keyOwners...)
	r.WaitForCatchUp(keyOwners...)
}

// narrowGrants writes a key right after each change. No open watch may deliver it, and no leaf may store it.
func narrowGrants(r *Run, restricted *principal) {
	const lateKey = "late-7c2e91d4"
	leaf := r.Cluster.FindByName("leaf-1")
	leaf.Read = slices.DeleteFunc(slices.Clone(leaf.Read), func(prefix string) bool { return prefix == "read/" })
	restricted.member.Read = client.Prefixes{"own/"}
	for _, step := range []struct {
		prefix string
		change client.MemberChange
	}{
		{"read/", client.MemberChange{Update: []client.Member{restricted.member, leaf.Member}}},
		{"own/", client.MemberChange{Remove: []string{restricted.member.Name}}},
	} {
		started, ended := make(chan error, 2*len(tlsNodeNames)), make(chan error, 2*len(tlsNodeNames))
		restricted.forEachFrontEnd(r, func(_ *Node, f frontEnd) {
			r.Go(func(ctx context.Context) {
				hasStarted := false
				ended <- f.watch(ctx, step.prefix, 0, func(events []history.Event, _ uint64) {
					if !hasStarted {
						hasStarted = true
						started <- nil
					}
					if slices.ContainsFunc(events, func(event history.Event) bool { return event.Key == step.prefix+lateKey }) {
						r.Failf(checkGrant, "the %v delivered a write to %q that began after the grant had ended", f, step.prefix)
					}
				})
			})
		})
		for range cap(started) {
			_ = r.waitForResult("the start of a watch", started)
		}
		_, err := r.Admin.ChangeMembers(r.Context, step.change)
		r.Must(err)
		_, err = r.Admin.Put(r.Context, step.prefix+lateKey, nil)
		r.Must(err)
		for range cap(ended) {
			r.expectWatchError(ended, "a watch of "+step.prefix)
		}
		r.WaitForCatchUp(r.GetReplicas()...)
		if step.change.Remove == nil {
			restricted.forEachFrontEnd(r, func(_ *Node, f frontEnd) {
				r.expectTransaction(f, transaction{key: step.prefix + lateKey, isLocal: true}, client.ErrPermissionDenied)
			})
		}
	}
	checkNonMember(r, restricted)
	r.expectTransaction(r.newEtcdFrontEnd(leaf), transaction{key: "read/" + lateKey, isLocal: true}, client.ErrNotHeld)
	if r.hasText(leaf, "read/"+lateKey) || !r.hasText(leaf, "own/"+lateKey) {
		r.Failf(checkGrant, "of the late writes to read/ and own/, the files of %s must contain only the second", leaf.Name)
	}
}
