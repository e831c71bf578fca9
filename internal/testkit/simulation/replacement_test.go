package simulation

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/race"
)

const replacementDelay = 3 * time.Second

var replacementSeedCount = flag.Uint64("replacement-seeds", 1, "number of seeds of TestReplacementUnderFaults")

// describeStandbys returns one standby for each letter of sites.
func describeStandbys(sites string) (specs []node.MemberSpec) {
	for index, site := range sites {
		spec := describeNode(fmt.Sprint("standby-", index+1), membership.RoleFollower, string(site))
		spec.Member.FeedServer, spec.Member.StandbyVoter, spec.Member.Write = true, true, membership.AllPrefixes
		specs = append(specs, spec)
	}
	return specs
}

// runReplacementScript is runScript for voters in three sites, with standbys.
func runReplacementScript(t *testing.T, voterCount int, standbySites string, script func(*testing.T, *cluster)) {
	specs := describeStandbys(standbySites)
	for index, site := range voterSites[:voterCount] {
		specs = append(specs, describeNode(fmt.Sprint("voter-", index+1), membership.RoleVoter, site))
	}
	runScript(t, settings{ReplacementDelay: replacementDelay}, specs, script)
}

func (c *cluster) findMachine(name string) *machine {
	machines := c.listMachines()
	return machines[slices.IndexFunc(machines, func(m *machine) bool { return m.name == name })]
}

// listSite returns the voters and the standbys of site.
func (c *cluster) listSite(site string) []*machine {
	return slices.DeleteFunc(c.listMachines(), func(m *machine) bool { return m.site != site || !m.member.ObeysFloor() })
}

// checkVoters compares the voters with expected, which has the number of each voter and "s" for each standby.
func (c *cluster) checkVoters(ctx context.Context, expected string) error {
	list, err := c.admin.ListMembers(ctx)
	if err != nil {
		return err
	}
	var labels []string
	for _, member := range list.Members {
		switch {
		case member.Learner:
			labels = append(labels, "?")
		case member.Role == client.RoleVoter && member.StandbyVoter:
			labels = append(labels, "s")
		case member.Role == client.RoleVoter:
			labels = append(labels, strings.TrimPrefix(member.Name, "voter-"))
		}
	}
	slices.Sort(labels)
	if actual := strings.Join(labels, ""); actual != expected {
		return fmt.Errorf("the voters are %s", actual)
	}
	return nil
}

func (c *cluster) requireVoters(expected string) {
	c.t.Helper()
	c.requireWithin(2*progressTimeout, "voter list "+expected, func(ctx context.Context) error {
		return c.checkVoters(ctx, expected)
	})
}

func (c *cluster) waitForStatus(
	m *machine, description string, isExpected func(node.Status) bool,
) (status node.Status) {
	c.t.Helper()
	c.requireWithin(progressTimeout, description, func(ctx context.Context) error {
		reply, err := c.admin.GetStatus(ctx, m.member.Key)
		if err != nil {
			return err
		}
		status = node.Status{}
		if err = json.Unmarshal(reply.Document, &status); err == nil && !isExpected(status) {
			err = fmt.Errorf("the status of %v is %s", m, reply.Document)
		}
		return err
	})
	return status
}

// requireRole requires each of machines to be ready in role, and to serve a new write.
func (c *cluster) requireRole(role membership.Role, machines ...*machine) {
	c.t.Helper()
	key := fmt.Sprint("role-", c.lastWriteID.Add(1))
	c.requirePut(key)
	for _, m := range machines {
		c.waitForStatus(m, "role "+role.String(), func(status node.Status) bool {
			return status.Role == role && status.IsReady
		})
		c.requireKeyOn(key, m)
	}
}

func TestStandbysReplaceLostSiteUntilItReturns(t *testing.T) {
	runReplacementScript(t, 7, "ABBC", func(t *testing.T, c *cluster) {
		site := c.listSite("A")
		cutPowerOf(site...)
		c.requireVoters("2356sss")
		status := c.waitForStatus(c.getLeader(), "report of the demotions", func(status node.Status) bool {
			return status.Replacement != nil && len(status.Replacement.DemotedVoters) == 3
		})
		require.Contains(t, status.Replacement.FormatNote(status.Time), "promoted standby-")
		require.Equal(t, []string{"standby-1"}, status.Replacement.UnreadyStandbys)

		// A recovery needs every voter, which are no longer those of the lost site.
		survivors := exclude(c.listMachines(), site...)
		cutPowerOf(survivors...)
		restartMachines(survivors...)
		c.requireRole(membership.RoleVoter, survivors...)

		restartMachines(site...)
		c.requireVoters("1234567")
		c.requireRole(membership.RoleVoter, c.listVoters()...)
		c.requireRole(membership.RoleFollower, c.listMachines(membership.RoleFollower)...)
	})
}

func TestLostSiteShrinksToFiveWithoutStandbys(t *testing.T) {
	runReplacementScript(t, 7, "", func(t *testing.T, c *cluster) {
		heal := c.network.isolate(getHosts(c.listSite("A")...)...)
		c.requireVoters("23567")
		time.Sleep(2 * replacementDelay)
		c.requireVoters("23567")
		failed := c.getLeader()
		failed.kill()
		c.requirePut("with three of the original seven")
		failed.restart()
		heal()
		c.requireVoters("1234567")
		c.requireRole(membership.RoleVoter, c.listVoters()...)
	})
}

func TestSmallListsKeepTheirSizeThroughAnExchange(t *testing.T) {
	for voterCount, lists := range map[int][2]string{3: {"13s", "123"}, 5: {"1345s", "12345"}} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runReplacementScript(t, voterCount, "B", func(t *testing.T, c *cluster) {
				failed, standby := c.findMachine("voter-2"), c.findMachine("standby-1")
				failed.kill()
				c.requireVoters(lists[0])
				// The standby then has to demote itself.
				c.requireWithin(progressTimeout, "handover", func(ctx context.Context) error {
					return c.admin.MoveLeader(ctx, standby.name)
				})
				failed.restart()
				c.requireVoters(lists[1])
				c.requireRole(membership.RoleFollower, standby)
			})
		})
	}
}

func TestHoldSurvivesLeaderAndKeepsDemotedVoterAsFollower(t *testing.T) {
	runReplacementScript(t, 7, "C", func(t *testing.T, c *cluster) {
		require.NoError(t, c.admin.HoldVoters(t.Context(), time.Hour))
		failed := c.getLeader()
		failed.kill()
		time.Sleep(3 * replacementDelay)
		require.NoError(t, c.checkVoters(t.Context(), "1234567"))
		status := c.waitForStatus(c.getLeader(), "leader", func(status node.Status) bool { return status.IsLeader })
		require.Contains(t, status.Replacement.FormatNote(status.Time), "an admin holds it until")

		require.NoError(t, c.admin.HoldVoters(t.Context(), 0))
		remaining := strings.Replace("1234567", strings.TrimPrefix(failed.name, "voter-"), "", 1)
		c.requireVoters(remaining + "s")

		require.NoError(t, c.admin.HoldVoters(t.Context(), 20*time.Second))
		failed.restart()
		c.requireRole(membership.RoleFollower, failed)
		failed.kill()
		failed.restart()
		c.requireRole(membership.RoleFollower, failed)
		require.NoError(t, c.checkVoters(t.Context(), remaining+"s"))
		c.requireVoters("1234567") // the hold has expired
	})
}

// The image is from the voter's time as a follower, and lacks a write that only it and one other voter hold.
func TestRestoredVoterWithFollowerDiskCompletesNoQuorum(t *testing.T) {
	for expectedDisk, hasOldMarker := range map[string]bool{"unverified": true, "lost": false} {
		t.Run(expectedDisk, func(t *testing.T) {
			runReplacementScript(t, 3, "B", func(t *testing.T, c *cluster) {
				holder, restored, lagging := c.findMachine("voter-1"), c.findMachine("voter-2"), c.findMachine("voter-3")
				restored.kill()
				c.requireVoters("13s")
				require.NoError(t, c.admin.HoldVoters(t.Context(), time.Hour))
				restored.restart()
				c.requireRole(membership.RoleFollower, restored)
				restored.kill()
				image, marker := restored.copyDisk(), restored.copyMarker()
				if !hasOldMarker {
					marker = nil
				}
				restored.restart()
				require.NoError(t, c.admin.HoldVoters(t.Context(), 0))
				c.requireVoters("123")
				c.requireRole(membership.RoleVoter, holder, restored, lagging)
				lagging.kill()
				c.requirePut("acknowledged")

				killMachines(holder, restored, c.findMachine("standby-1"))
				restored.loseDisk(image, marker)
				restartMachines(lagging, restored)
				_, err := c.putKey(c.admin, "without the holder", 10*time.Second)
				require.Error(t, err)
				c.waitForStatus(restored, "distrust", func(status node.Status) bool { return status.Disk == expectedDisk })
				holder.restart()
				c.requireKeyOn("acknowledged", holder, restored, lagging)
			})
		})
	}
}

func TestPromotedStandbyWithEmptyDiskBecomesVoterAgain(t *testing.T) {
	runReplacementScript(t, 3, "B", func(t *testing.T, c *cluster) {
		standby := c.findMachine("standby-1")
		c.findMachine("voter-2").kill()
		c.requireVoters("13s")
		require.NoError(t, c.admin.HoldVoters(t.Context(), time.Hour))
		standby.kill()
		standby.loseDisk(vfs.NewMem(), vfs.NewMem())
		standby.restart()
		c.requireRole(membership.RoleVoter, standby)
	})
}

func (m *machine) copyMarker() vfs.FS {
	copied := vfs.NewMem()
	_, err := vfs.Clone(m.getProcess().markerFS, copied, "/run", "/run")
	require.NoError(m.cluster.t, err)
	return copied
}

func TestStandbyKeepsTheLogAboveTheFloor(t *testing.T) {
	runReplacementScript(t, 3, "", func(t *testing.T, c *cluster) {
		require.NoError(t, c.admin.SetRetention(t.Context(), 1<<30))
		c.writeFiller(c.newRandom(), staticKeyFormat, 1<<20)
		spec := describeStandbys("B")[0]
		config, _ := c.listVoters()[0].editConfig(func(*node.Config) {})
		config.KeyFile, spec.Member.Key = c.createKeyFile(spec.Member.Name)
		config.Role, config.PermitFile = membership.RoleFollower, ""
		config.ListenAddress, config.AdvertiseAddresses = spec.Config.ListenAddress, spec.Config.AdvertiseAddresses
		spec.Member.StandbyVoter = false
		require.True(t, c.changeMembers("addition", client.MemberChange{Add: []client.Member{spec.Member}}))
		c.settings.RetentionBytes = 64 << 10
		standby := c.addMachine(spec.Member, config)
		c.requireRole(membership.RoleFollower, standby)
		oldestIndex := c.waitForStatus(c.getLeader(), "leader", func(node.Status) bool { return true }).OldestLogIndex
		c.waitForStatus(standby, "short log", func(status node.Status) bool { return status.OldestLogIndex > oldestIndex })

		spec.Member.StandbyVoter = true
		require.True(t, c.changeMembers("mark", client.MemberChange{Update: []client.Member{spec.Member}}))
		c.writeFiller(c.newRandom(), staticKeyFormat, 1<<20)
		c.waitForStatus(standby, "whole log", func(status node.Status) bool {
			return status.OldestLogIndex == oldestIndex && status.Retention != nil
		})
		c.findMachine("voter-2").kill()
		c.requireVoters("13s")
	})
}

// Sites fail for about the delay, so that they return at every point of a replacement, and fail again during their
// restoration. One node at a time also returns with an old disk, which may be from another role.
func TestReplacementUnderFaults(t *testing.T) {
	roundCount := 5
	if race.IsEnabled {
		roundCount = 2
	}
	for seed := *firstSeed; seed < *firstSeed+*replacementSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			directory := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 1))
				chosen := drawSettings(random)
				chosen.ReplacementDelay, chosen.StaticBytes = 2*time.Second, 0
				chosen.StandbySites = drawItem(random, "ABC", "BBC", "BC", "ABC", "")
				if chosen.StandbySites == "" {
					chosen.VoterCount = 7 // fewer would never change
				}
				c := startClusterWith(t, random, directory, t.Output(), chosen)
				require.True(t, c.verifyConvergence())
				w := startWorkload(c, forkRandom(random))
				failSite(c, random, 6*time.Second) // which outlasts the delay by enough for a change
				for range roundCount - 1 {
					excess := drawDuration(random, drawItem(random, 2*time.Second, 8*time.Second))
					failSite(c, random, chosen.ReplacementDelay+excess)
				}
				c.requireVoters("1234567"[:chosen.VoterCount])
				c.verifyConvergence()
				w.verify()
				require.Positive(t, c.counters.add("automatic voter changes", 0))
			})
		})
	}
}

func failSite(c *cluster, random *rand.Rand, duration time.Duration) {
	name := drawItem(random, "A", "A", "B", "C")
	site := c.listSite(name)
	restored := drawItem(random, slices.Concat(c.listSite("A"), c.listSite("B"), c.listSite("C"))...)
	var image vfs.FS
	isEveryVoterVerified := !slices.ContainsFunc(c.listMachines(), func(m *machine) bool { return m.getState().isLost })
	// Three voters need an operator if one reboots while the disk of another is lost.
	if random.IntN(2) == 0 && isEveryVoterVerified && c.settings.VoterCount > 3 {
		image = restored.copyDisk()
	}
	switch random.IntN(3) {
	case 0:
		c.logf("site %s is cut off for %v", name, duration)
		heal := c.network.isolate(getHosts(site...)...)
		time.Sleep(duration)
		heal()
	case 1:
		c.logf("site %s is killed for %v", name, duration)
		killMachines(site...)
		time.Sleep(duration)
		restartMachines(site...)
	default:
		c.logf("site %s has no power for %v", name, duration)
		cutPowerOf(site...)
		time.Sleep(duration)
		restartMachines(site...)
	}
	if image != nil {
		c.logf("%v reboots with an old disk", restored)
		restored.kill()
		restored.loseDisk(image, vfs.NewMem())
		restored.restart()
	}
	time.Sleep(drawDuration(random, 6*time.Second))
}
