package statuspage

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/server/fleet"
)

func fetchPage(view *fleet.View, err error, filter string) *httptest.ResponseRecorder {
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	Register(mux, identity.Key{}, func() (*fleet.View, error) { return view, err })
	mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/?filter="+url.QueryEscape(filter), nil))
	return response
}

func TestMarkupStaysText(t *testing.T) {
	const markup = `"><img src=x>`
	view := &fleet.View{Leader: markup, Nodes: []*fleet.Node{{
		Name: markup, Role: membership.RoleFollower, Site: markup, Health: fleet.HealthNotReady, Note: markup, Version: markup, Relay: markup,
	}}}
	for _, response := range []*httptest.ResponseRecorder{fetchPage(view, nil, markup), fetchPage(nil, errors.New(markup), "")} {
		require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		require.Contains(t, response.Body.String(), "&lt;img src=x&gt;")
		require.NotContains(t, response.Body.String(), "<img")
	}
}

func TestFilter(t *testing.T) {
	nodes := []*fleet.Node{
		{Name: "leaf-1", Role: membership.RoleLeaf, Site: "A", Health: fleet.HealthOK},
		{Name: "leaf-10", Role: membership.RoleLeaf, Site: "B", Health: fleet.HealthOffline},
	}
	for filter, expected := range map[string][]*fleet.Node{
		"": nodes, "leaf-": nodes, "leaf-1": nodes[:1], "a": nodes[:1], " LEAF  off ": nodes[1:], "problems": nodes[1:], "A offline": {},
		"live": nodes[:1],
	} {
		require.Equal(t, expected, filterNodes(nodes, filter), filter)
	}
	require.Equal(t, http.StatusBadRequest, fetchPage(&fleet.View{}, nil, strings.Repeat("a", maxFilterBytes+1)).Code)
}

func TestTreeShowsEachFollowerOfACycleOnce(t *testing.T) {
	nodes := []*fleet.Node{
		{Name: "voter", Role: membership.RoleVoter},
		{Name: "first", Role: membership.RoleFollower, Upstream: "second"},
		{Name: "second", Role: membership.RoleFollower, Upstream: "first"},
		{Name: "leaf", Role: membership.RoleLeaf, Upstream: "second"},
	}
	require.Equal(t, []*branch{{Node: nodes[0]}, {Node: nodes[1], Children: []*branch{{Node: nodes[2], Leaves: nodes[3:]}}}}, buildTree(nodes))
}

func TestPageExplainsALostQuorumAndListsEveryVoter(t *testing.T) {
	view := &fleet.View{}
	for _, name := range strings.Fields("a b c d e f g") {
		view.Nodes = append(view.Nodes, &fleet.Node{Name: name, Role: membership.RoleVoter, Health: fleet.HealthOffline})
	}
	require.Contains(t, fetchPage(view, nil, "").Body.String(), "no voter answers, so the state of the cluster is unknown")
	for _, n := range view.Nodes[:3] {
		n.Health = fleet.HealthNotReady
	}
	require.Regexp(t, "no quorum: 3 of 7 voters answer, and 4 are needed.*No answer from d, e, f, g",
		fetchPage(view, nil, "").Body.String())
	require.Len(t, newPage(view, identity.Key{}, "").Problems, 7)
}

func TestPageOfLargeFleetIsBoundedAndMarksTheProblems(t *testing.T) {
	load := &fleet.FeedLoad{LeafCount: 30_000}
	view := &fleet.View{Nodes: []*fleet.Node{{Name: "server", Role: membership.RoleFollower, FeedLoad: load}}}
	for number := range load.LeafCount {
		view.Nodes = append(view.Nodes, &fleet.Node{
			Name: fmt.Sprint("leaf-", number), Role: membership.RoleLeaf, Upstream: "server", Health: fleet.HealthOK,
		})
	}
	view.Nodes[len(view.Nodes)-1].Health = fleet.HealthLagging
	document := fetchPage(view, nil, "").Body.String()
	require.Less(t, len(document), 1<<20)
	for _, text := range []string{
		"feeds followers 0, leaves 30,000", `title="leaf-29999: lagging`, "and 29600 more", "the first 1000 are shown",
	} {
		require.True(t, strings.Contains(document, text), text)
	}
}

func TestFilterSelectsTheLeader(t *testing.T) {
	nodes := []*fleet.Node{
		{Name: "voter-1", Role: membership.RoleVoter, Health: fleet.HealthOK, RaftState: "leader"},
		{Name: "voter-2", Role: membership.RoleVoter, Health: fleet.HealthOK, RaftState: "follower"},
		{Name: "depot-1", Role: membership.RoleFollower, Health: fleet.HealthOK},
	}
	require.Equal(t, nodes[:1], filterNodes(nodes, "leader"))
	require.Equal(t, nodes[2:], filterNodes(nodes, "follower"))
}
