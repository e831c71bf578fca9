package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/delvane/peerlog/internal/format/membership"
)

// describeMemberDiff returns "add", "update" or "remove", the member's name, and its fields or their changes.
func describeMemberDiff(diff membership.Diff) (action, name, details string) {
	switch {
	case diff.Before == nil:
		return "add", diff.After.Name, formatMemberFields(*diff.After)
	case diff.After == nil:
		return "remove", diff.Before.Name, formatMemberFields(*diff.Before)
	}
	var changes []string
	after := listMemberFields(*diff.After)
	for index, before := range listMemberFields(*diff.Before) {
		if before != after[index] {
			oldText, newText := cmp.Or(before.text, "none"), cmp.Or(after[index].text, "none")
			changes = append(changes, fmt.Sprintf("%s %s -> %s", before.name, oldText, newText))
		}
	}
	return "update", diff.After.Name, strings.Join(changes, ", ")
}

type memberField struct{ name, text string }

func listMemberFields(member membership.Member) []memberField {
	keyText := member.Key.String()
	if member.Key.IsZero() {
		keyText = "" // it is yet to be generated
	}
	return []memberField{
		{name: "role", text: member.FormatRole()},
		{name: "key", text: keyText},
		{name: "site", text: member.Site},
		{name: "addresses", text: quoteIfNeeded(strings.Join(member.Addresses, ","))},
		{name: "grants", text: formatGrants(member)},
	}
}

func formatMemberFields(member membership.Member) string {
	var fields []string
	for _, field := range listMemberFields(member) {
		if field.text != "" {
			fields = append(fields, field.name+" "+field.text)
		}
	}
	return strings.Join(fields, ", ")
}
