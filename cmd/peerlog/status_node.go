package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/node"
)

func printNodeStatus(ctx context.Context, in *invocation) error {
	response, err := in.client.GetStatus(ctx, client.PublicKey{})
	if err != nil {
		return err
	}
	var status node.Status
	if err := json.Unmarshal(response.Document, &status); err != nil {
		return fmt.Errorf("decode status: %w", err)
	}
	if in.isJSON {
		in.printJSON(response.Document)
		return nil
	}
	members, _ := in.client.ListMembers(ctx, client.Local()) // only for names
	names := newNameTable(members.Members)
	rows := [][]string{
		{"name", quoteIfNeeded(status.Name)}, {"key", status.Key.String()}, {"role", status.Role.String()}, {"site", quoteIfNeeded(status.Site)},
		{"version", quoteIfNeeded(status.Version)}, {"state", quoteIfNeeded(status.State)}, {"ready", strconv.FormatBool(status.IsReady)},
		{"leader", names.getName(status.Leader)}, {"upstream", names.getName(status.Upstream)},
		{"term", fmt.Sprint(status.Term)}, {"log index", fmt.Sprint(status.LogIndex)}, {"log size", units.FormatBytes(float64(status.LogBytes))},
	}
	if status.OldestLogIndex != 0 {
		rows = append(rows, []string{"oldest log index", fmt.Sprint(status.OldestLogIndex)})
	}
	if !status.OldestTime.IsZero() {
		rows = append(rows, []string{"oldest event", status.OldestTime.Format(time.RFC3339)})
	}
	if note := cmp.Or(status.FormatNote(), status.BlockedRise, status.FormatHandover()); note != "" {
		rows = append(rows, []string{"note", quoteIfNeeded(note)})
	}
	for _, warning := range status.ListWarnings() {
		rows = append(rows, []string{"warning", quoteIfNeeded(warning)})
	}
	in.printTable(rows)
	if len(status.Peers) == 0 { // the client may not view them
		return nil
	}
	rows = [][]string{{}, {"PEER", "PATH", "RTT", "LAST CONTACT", "NOTE"}}
	for _, peer := range status.Peers {
		lastContact, note := "-", quoteIfNeeded(peer.LastError)
		if !peer.LastContact.IsZero() {
			lastContact = peer.LastContact.Format(time.RFC3339)
		}
		if peer.HasDuplicate {
			note = "two processes use this key"
		}
		rows = append(rows, []string{names.getName(peer.Key.String()), quoteIfNeeded(peer.Path), units.FormatDuration(peer.RTT), lastContact, note})
	}
	in.printTable(rows)
	return nil
}

// nameTable maps the text form of a key to a member's name.
type nameTable map[string]string

func newNameTable(members []client.Member) nameTable {
	names := nameTable{"": "-"}
	for _, member := range members {
		names[member.Key.String()] = member.Name
	}
	return names
}

func (n nameTable) getName(key string) string {
	return cmp.Or(n[key], fmt.Sprintf("%.8s", quoteIfNeeded(key)))
}
