package chaos

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func init() {
	register(Scenario{
		Name:        "corruption",
		Description: "flip a bit in, truncate or delete each kind of file on two voters, a follower and a leaf; they must find it, never serve it, and repair it",
		Duration:    time.Second,
		Run:         runCorruption,
	})
}

const (
	// bulkPrefix holds the unrecorded data that gives a store its size.
	bulkPrefix   = "bulk/"
	staticPrefix = bulkPrefix + "static/"
	// storageWriteRate is the load of the scenarios that a link or a file, not the machine, bounds.
	storageWriteRate = 300
	// firstScrubDuration covers the scrub that begins 1 s after a start.
	firstScrubDuration = 1500 * time.Millisecond
)

var damageRepair = Limit{Name: "a damaged node is repaired", Max: 15 * time.Second}

type fileDamage struct {
	name     string
	findFile func(*Node) string
	apply    func(path string)
	// isOnline damages the file of a running node, after its first scrub and with a cold block cache, so only a read can find it.
	isOnline bool
	// resemblesTornWrite means that the node need not report damage; its marker shows the loss.
	resemblesTornWrite bool
}

func grantBulkPrefix(member *membership.Member, _ *node.Config) {
	if member.Role == membership.RoleLeaf {
		member.Read = append(member.Read, bulkPrefix)
	}
}

func runCorruption(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, ConfigureNode: grantBulkPrefix})
	r.Preload(staticPrefix, 2<<20)
	static, err := r.Admin.List(r.Context, client.Prefix(staticPrefix))
	r.Must(err)
	victims := slices.Concat(r.DrawNonLeaders()[:2], []*Node{r.Cluster.FindByName("follower-1"), r.Cluster.FindByName("leaf-1")})
	reader := staticReader{r, static.KeyValues, map[*Node]*client.Client{}}
	for _, n := range victims {
		r.EraseDisk(n) // a snapshot gives the store its own files
		r.StartNodes(n)
		reader.clients[n] = r.newNodeClient(n)
	}
	r.WaitForCatchUp(victims...)
	r.StartLoad(storageWriteRate)
	for damage := range Rounds(r, listFileDamage(r, static.KeyValues)...) {
		if damage.isOnline {
			r.RunPhase(Phase{Name: "restart " + formatNames(victims), CausesElection: true}, func() {
				r.KillNodes(victims...)
				r.StartNodes(victims...)
				r.WaitForCatchUp(victims...)
				r.Sleep(firstScrubDuration)
			})
		}
		r.moveLeader(victims[r.Random.IntN(2)])
		sealSegments(r, victims)
		r.runFailoverPhase(Phase{Name: damage.name, AckGap: FailoverAckGap}, func() {
			countReports := map[*Node]func() int{}
			if !damage.isOnline {
				r.KillNodes(victims...)
			}
			for _, n := range victims {
				countReports[n] = r.watchLog(logDamageFound, n)
				damage.apply(damage.findFile(n))
			}
			start := r.Now()
			r.StartNodes(victims...)
			ForEach(r, victims, func(n *Node) {
				reader.waitForRepair(n, func() bool { return damage.resemblesTornWrite || countReports[n]() > 0 })
				r.Measure(damageRepair, start)
			})
		})
		r.CompareReplicas(victims...)
	}
	damageRunningNodes(r, reader, victims)
}

// damageRunningNodes flips a bit at any offset, with the caches as they are. No read
// need meet it, and the periodic scrub is an hour away, so a restart starts a scrub.
func damageRunningNodes(r *Run, reader staticReader, victims []*Node) {
	r.moveLeader(victims[0])
	r.RunPhase(Phase{Name: "flip a bit in a data file of a running node", CausesElection: true}, func() {
		countReports := map[*Node]func() int{}
		for _, n := range victims {
			countReports[n] = r.watchLog(logDamageFound, n)
			r.files.flipBit(r.files.findLargestFile(n, "state/*.data"))
		}
		ForEach(r, victims, func(n *Node) {
			for deadline := r.Now() + time.Second; r.Now() < deadline; r.Sleep(pollInterval) {
				_ = callWithin(r.Context, attemptTimeout, func(ctx context.Context) error { return reader.readKeys(ctx, n) })
			}
			if countReports[n]() == 0 {
				r.Must(n.Restart())
			}
			start := r.Now()
			reader.waitForRepair(n, func() bool { return countReports[n]() > 0 })
			r.Measure(damageRepair, start)
		})
	})
	r.CompareReplicas(victims...)
}

// staticReader reads the keys under staticPrefix from single nodes, and aborts on a wrong answer.
type staticReader struct {
	*Run
	expected []client.KeyValue
	clients  map[*Node]*client.Client
}

func (s staticReader) readKeys(ctx context.Context, n *Node) error {
	page, err := s.clients[n].List(ctx, client.Prefix(staticPrefix), client.Local())
	if err == nil && !reflect.DeepEqual(page.KeyValues, s.expected) {
		s.Must(fmt.Errorf("%s served %d keys that differ from the %d written", n.Name, len(page.KeyValues), len(s.expected)))
	}
	return err
}

func (s staticReader) waitForRepair(n *Node, hasFoundDamage func() bool) {
	s.WaitUntil(n.Name+" finds the damage and serves the correct data again", func(ctx context.Context) error {
		isFound := hasFoundDamage()
		err := s.readKeys(ctx, n)
		if err == nil && !isFound {
			err = fmt.Errorf("its log has no %q", logDamageFound)
		}
		return err
	})
	s.WaitForCatchUp(n)
}

// sealSegments writes until each of nodes has a sealed segment, and enough synced records in the active one.
func sealSegments(r *Run, nodes []*Node) {
	const stepBytes, minActiveBytes = 256 << 10, 16 << 10
	r.WaitUntil("each node has a sealed and an active segment", func(context.Context) error {
		r.Preload(bulkPrefix+"filler/", stepBytes)
		r.WaitForCatchUp(nodes...)
		for _, n := range nodes {
			segments := r.files.listSegments(n)
			if active, _ := r.files.drawOffset(r.files.findActiveSegment(n)); len(segments) < 3 || len(active) < minActiveBytes {
				return fmt.Errorf("%s has %d segments, and %d bytes in the last", n.Name, len(segments), len(active))
			}
		}
		return nil
	})
}

func listFileDamage(r *Run, static []client.KeyValue) []fileDamage {
	// The static values are incompressible, so a file holds them verbatim.
	keyValue := drawItem(r.Random, static)
	findValue := func(path string) (offset int) {
		content, err := os.ReadFile(path)
		r.Must(err)
		return bytes.Index(content, keyValue.Value)
	}
	findValueFile := func(n *Node) string {
		paths := r.files.listFiles(n, "state/*.data")
		index := slices.IndexFunc(paths, func(path string) bool { return findValue(path) >= 0 })
		if index < 0 {
			r.Must(fmt.Errorf("no data file of %s holds the value of %q", n.Name, keyValue.Key))
		}
		return paths[index]
	}
	flipBitInValue := func(path string) { r.files.overwriteFile(path, findValue(path), []byte{keyValue.Value[0] ^ 1}) }
	findSealedSegment := func(n *Node) string { return r.files.listSegments(n)[1] }
	findLargest := func(pattern string) func(*Node) string {
		return func(n *Node) string { return r.files.findLargestFile(n, pattern) }
	}
	return []fileDamage{
		{name: "flip a bit in a sealed segment", findFile: findSealedSegment, apply: r.files.flipBit},
		{name: "delete a sealed segment", findFile: findSealedSegment, apply: r.files.removeFile},
		{name: "flip a bit in the active segment", findFile: r.files.findActiveSegment, apply: r.files.flipBit},
		{name: "truncate the active segment", findFile: r.files.findActiveSegment, apply: r.files.truncateFile},
		{
			name: "zero the end of the active segment", findFile: r.files.findActiveSegment,
			apply: r.files.zeroTail, resemblesTornWrite: true,
		},
		{name: "flip a bit in the log's manifest", findFile: findLargest("log/manifest"), apply: r.files.flipBit},
		{name: "flip a bit in a data file", findFile: findLargest("state/*.data"), apply: r.files.flipBit},
		{name: "flip a bit in a value of a running node", findFile: findValueFile, apply: flipBitInValue, isOnline: true},
		{name: "truncate a data file", findFile: findLargest("state/*.data"), apply: r.files.truncateFile},
		{name: "flip a bit in the checkpoint", findFile: findLargest("state/CHECKPOINT"), apply: r.files.flipBit},
		{name: "delete the checkpoint", findFile: findLargest("state/CHECKPOINT"), apply: r.files.removeFile},
	}
}
