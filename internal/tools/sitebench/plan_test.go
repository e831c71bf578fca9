package sitebench

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/inventory"
)

func TestLoadPlanNamesTheCause(t *testing.T) {
	hosts := &inventory.Inventory{Hosts: []inventory.Host{{Address: "192.0.2.1", Site: "A", Voters: 1, Leaves: 1, Clients: 2}}}
	const phase = "[[phases]]\nname = 'a'\nrate = 10\nduration = '10s'\n"
	for _, testCase := range [][2]string{
		{"", "at least one [[phases]]"},
		{phase + phase, `"a" is already in use`},
		{"keys = 1\n" + phase, "for each of 2 clients: key count is 0"},
		{"leader = 'leaf-1'\n" + phase, "name of a voter"},
		{"[[phases]]\nname = '../a'", `name is "../a"`},
		{"[[phases]]\nname = 'a'\nrate = 10\nduration = '1.5s'", "whole seconds"},
		{phase + "faults = [{kind = 'flood'}]", `fault 1: kind is "flood"`},
		{phase + "faults = [{kind = 'kill', target = 'site:B'}]", `target is "site:B"`},
		{phase + "faults = [{kind = 'kill', target = 'client-1'}]", `target is "client-1"`},
		{phase + "faults = [{kind = 'redial', at = '10s'}]", "at is 10s"},
		{phase + "faults = [{kind = 'pause', target = 'leader', duration = '3s', interval = '2s'}]", "interval is 2s"},
	} {
		path := filepath.Join(t.TempDir(), "plan.toml")
		require.NoError(t, os.WriteFile(path, []byte(testCase[0]), 0o600))
		_, err := LoadPlan(path, hosts, 1)
		require.ErrorContains(t, err, testCase[1], testCase[0])
	}
}

func TestLoadPlanDividesTheRates(t *testing.T) {
	hosts := &inventory.Inventory{Hosts: []inventory.Host{{Address: "192.0.2.1", Voters: 7, Clients: 1}}}
	const path = "../../../scripts/plans/lag.toml"
	plan, err := LoadPlan(path, hosts, 3)
	require.NoError(t, err)
	require.Equal(t, 10000, plan.Phases[0].Rate)
	_, err = LoadPlan(path, hosts, 0)
	require.ErrorContains(t, err, "the divisor is 0")
}

func TestShippedPlansAreValid(t *testing.T) {
	hosts := &inventory.Inventory{Hosts: []inventory.Host{{Address: "192.0.2.1", Site: "A", Voters: 7, Clients: 1}, {Address: "192.0.2.2", Site: "B", Followers: 1}}}
	paths, err := filepath.Glob("../../../scripts/plans/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := LoadPlan(path, hosts, 1)
		require.NoError(t, err)
	}
}

func TestChurnHasTheReferenceRates(t *testing.T) {
	const nodeCount, duration = 1000, 30 * time.Minute
	var outageCount int
	var offlineDuration time.Duration
	for number := range uint64(nodeCount) {
		for _, outage := range drawOutages(rand.New(rand.NewPCG(1, number)), duration) {
			outageCount++
			offlineDuration += min(outage.End, duration) - outage.Start
		}
	}
	require.InEpsilon(t, nodeCount*duration.Minutes(), outageCount, 0.03)
	require.InEpsilon(t, 0.1, offlineDuration.Seconds()/duration.Seconds()/nodeCount, 0.03)
}

func TestClockOffsetComesFromTheFastestRecentEcho(t *testing.T) {
	var p prober
	p.recordEcho(p.reference, 0, 1010, 20)
	p.recordEcho(p.reference, 100, 1190, 200)
	require.EqualValues(t, 1000, p.clockOffset)
	for range clockSampleCount {
		p.recordEcho(p.reference, 300, 1320, 330)
	}
	require.EqualValues(t, 1005, p.clockOffset)
}

func FuzzLoadPlan(f *testing.F) {
	hosts := &inventory.Inventory{Hosts: []inventory.Host{{Address: "192.0.2.1", Site: "A", Voters: 1, Clients: 2}}}
	f.Add([]byte("[[phases]]\nname = 'a'\nrate = 10\nduration = '10s'\nfaults = [{kind = 'kill', target = 'site:A', at = '1s'}]"))
	f.Fuzz(func(t *testing.T, content []byte) {
		path := filepath.Join(t.TempDir(), "plan.toml")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		plan, err := LoadPlan(path, hosts, 1)
		if err != nil {
			require.ErrorContains(t, err, path)
			return
		}
		for _, phase := range plan.Phases {
			require.True(t, filepath.IsLocal(phase.Name), "the phase name %q is part of a file name", phase.Name)
			require.Positive(t, phase.Duration.Duration)
		}
	})
}
