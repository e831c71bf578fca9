package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// minorityErrorLimit is the 1 s of P4 plus scheduling delay.
const minorityErrorLimit = 1300 * time.Millisecond

func visitKeyValues(result *TxnResult, visit func(KeyValue)) {
	if result == nil {
		return
	}
	for _, entry := range result.Results {
		for _, version := range entry.KeyValues {
			visit(version)
		}
		visitKeyValues(entry.Txn, visit)
	}
}

func (c *Checker) checkGrants() {
	for _, revocation := range c.Revocations {
		prefix, lastGrantedIndex := formatPrefix(revocation.Prefix), c.getHighestPossibleIndex(revocation.Start)
		checkVersion := func(call Call, time int64, version KeyValue) {
			if time < revocation.End && version.ModIndex > lastGrantedIndex && strings.HasPrefix(version.Key, prefix) {
				c.reportViolation("data-after-revocation", "%s got %v at t=%.3f, written after %+v", c.describeCall(call), version,
					toSeconds(time), revocation)
			}
		}
		for _, request := range c.Requests {
			call := request.Calls[0]
			source := c.Sources[call.Source]
			if source.ReadMember != revocation.Member || call.Complete > revocation.End || call.Invoke < revocation.Start {
				continue
			}
			isWrite, usesPrefix := request.Txn.hasWrite(), false
			request.Txn.visitOps(func(op *Op) { usesPrefix = usesPrefix || strings.HasPrefix(op.Start, prefix) })
			if !usesPrefix || isWrite && source.WriteMember != revocation.Member {
				continue
			}
			c.counts["requests without a grant"]++
			visitKeyValues(call.Result, func(version KeyValue) { checkVersion(call, call.Complete, version) })
			if call.Outcome == outcomeSuccess && (request.Consistency == consistencyLinearizable || revocation.Start == 0 ||
				call.Index > lastGrantedIndex) {
				kind := map[bool]string{true: "write-without-grant", false: "read-without-grant"}[isWrite]
				c.reportViolation(kind, "%s succeeded during %+v: %s", c.describeCall(call), revocation, formatJSON(request.Txn))
			}
		}
		for _, watch := range c.Watches {
			if c.Sources[watch.Source].ReadMember == revocation.Member {
				for _, batch := range watch.Batches {
					for _, event := range batch.Events {
						checkVersion(watch.Call, batch.Time, event.KeyValue)
					}
				}
			}
		}
	}
}

func (c *Checker) checkPartitions() {
	for _, request := range c.Requests {
		if request.Consistency != consistencyLinearizable {
			continue
		}
		for _, call := range request.Calls {
			for _, partition := range c.Partitions {
				if call.Invoke < partition.Start || call.Complete > partition.End ||
					!slices.Contains(partition.Hosts, c.Sources[call.Source].Host) {
					continue
				}
				if c.counts["calls in a minority"]++; call.Outcome == outcomeSuccess {
					kind := map[bool]string{true: "minority-acknowledged", false: "minority-read"}[request.Txn.hasWrite()]
					c.reportViolation(kind, "%s succeeded during %+v", c.describeCall(call), partition)
				}
			}
		}
	}
}

// checkAvailability checks the promises that hold only while faults do not overlap.
func (c *Checker) checkAvailability() {
	if !c.IsSerial {
		return
	}
	findPartition := func(call Call) int {
		return slices.IndexFunc(c.Partitions, func(partition Partition) bool {
			return call.Invoke < partition.End+int64(3*time.Second) && call.Complete > partition.Start &&
				slices.Contains(partition.Hosts, c.Sources[call.Source].Host)
		})
	}
	checkCall := func(call Call, isWrite bool) {
		source, position := c.Sources[call.Source], findPartition(call)
		isRelayOnly := source.Host == "follower-3" || source.Host == "leaf-3" // may reach no voter, and then fails after 5 s
		if position >= 0 && isWrite && source.API != "cli" && !isRelayOnly {
			if partition := c.Partitions[position]; call.Invoke > partition.Start &&
				min(call.Complete, partition.End)-call.Invoke > int64(minorityErrorLimit) {
				c.reportViolation("minority-error-late", "%s during %+v", c.describeCall(call), partition)
			}
		} else if position < 0 && source.API == "go" && source.Node == "" && call.Invoke > c.acknowledged.getFirstTime(1) &&
			strings.Contains(call.Error, "gave up") {
			c.reportViolation("error-in-single-fault", "%s", c.describeCall(call))
		}
	}
	for _, request := range c.Requests {
		for _, call := range request.Calls {
			// A leaf keeps its client's local reads, which fail while it is down.
			if request.Consistency == consistencyLinearizable || !strings.HasPrefix(c.Sources[call.Source].Name, "truck") {
				checkCall(call, request.Txn.hasWrite())
			}
		}
	}
	for _, attempt := range c.LockAttempts {
		checkCall(attempt.Call, false)
	}
}

func (c *Checker) checkMembers() {
	var versions Timeline
	clientVersions := Timelines{}
	digests, refusedNames := map[uint64]string{}, map[string]Call{}
	for _, list := range c.MemberLists {
		if list.Outcome == outcomeSuccess {
			if versions.addPoint(list.Complete, list.Version); list.Added+list.Removed == "" {
				clientVersions.addPoint(c.Sources[list.Source].Name, list.Complete, list.Version)
			}
		} else if list.Outcome == outcomeNotApplied && list.Added != "" {
			refusedNames[list.Added] = list.Call
		}
	}
	for _, list := range c.MemberLists {
		if list.Outcome != outcomeSuccess {
			continue
		}
		c.counts["member lists"]++
		if digest, isKnown := digests[list.Version]; isKnown && digest != list.Digest {
			c.reportViolation("member-list-fork", "%s has another list under version %d", c.describeCall(list.Call),
				list.Version)
		}
		digests[list.Version] = list.Digest
		if floor := versions.getHighestBefore(list.Invoke); !list.IsLocal && list.Version < floor {
			c.reportViolation("member-list-stale", "%s has version %d after %d", c.describeCall(list.Call), list.Version, floor)
		}
		if floor := clientVersions[c.Sources[list.Source].Name].getHighestBefore(list.Invoke); list.IsLocal &&
			list.Version < floor {
			c.reportViolation("client-member-list-backwards", "%s has version %d after %d", c.describeCall(list.Call),
				list.Version, floor)
		}
		for _, name := range list.Names {
			if refusal, isRefused := refusedNames[name]; isRefused {
				c.reportViolation("refused-member-added", "%s is a member after %s", name, c.describeCall(refusal))
			}
		}
		if list.Added != "" && !slices.Contains(list.Names, list.Added) || slices.Contains(list.Names, list.Removed) {
			c.reportViolation("member-change-lost", "the result of %s lacks its own change", c.describeCall(list.Call))
		}
	}
}

func (c *Checker) checkStatus() {
	leaders := map[uint64]string{}
	for _, sample := range c.StatusSamples {
		status := sample.Status
		if c.counts["status samples"]++; status.IsLeader {
			if other, isKnown := leaders[status.Term]; isKnown && other != sample.Node {
				c.reportViolation("two-leaders", "%s and %s lead term %d", other, sample.Node, status.Term)
			}
			leaders[status.Term] = sample.Node
		}
		if status.Feed == nil || status.Feed.StalenessSeconds < 0 || status.LogIndex == 0 ||
			strings.HasPrefix(sample.Node, "relay") {
			continue
		}
		// The fields of /status are not read at one instant, so the index may be older than the staleness by the duration of
		// the call.
		floor := c.acknowledged.getHighestBefore(sample.Invoke - (sample.Complete - sample.Invoke) - int64(
			status.Feed.StalenessSeconds*1e9) - int64(time.Millisecond))
		held := Watch{Range: newPrefixRange("")}
		if strings.HasPrefix(sample.Node, "leaf") {
			held.Range = newPrefixRange(formatPrefix(int(sample.Node[5] - '1')))
		}
		if missing := c.listExpectedEvents(&held, status.LogIndex, min(floor, status.LogIndex+1000)); len(missing) > 0 {
			c.reportViolation("staleness-understated",
				"%s reports index %d and staleness %.3f s at t=%.3f..%.3f, but index %d was acknowledged at t=%.3f", sample.Node,
				status.LogIndex, status.Feed.StalenessSeconds,
				toSeconds(sample.Invoke), toSeconds(sample.Complete), missing[0].ModIndex,
				toSeconds(c.acknowledged.getFirstTime(missing[0].ModIndex)))
		}
	}
	c.counts["terms with a leader"] = len(leaders)
	hashes := map[string]StateHash{}
	for _, hash := range c.StateHashes {
		if hash.Index > c.model.lastIndex {
			continue
		}
		c.counts["state hashes"]++
		name, keyCount := fmt.Sprint(hash.Prefix, hash.Index), len(c.model.listRange(newPrefixRange(hash.Prefix), hash.Index))
		if other, isKnown := hashes[name]; isKnown && other.Hash != hash.Hash || hash.KeyCount != uint64(keyCount) {
			c.reportViolation("state-hash", "%+v, expected %d keys and the hash of %+v", hash, keyCount, other)
		}
		hashes[name] = hash
	}
}

func (c *Checker) checkBackups() {
	for _, backup := range c.Backups {
		if !backup.IsRestored || backup.Index > c.model.lastIndex {
			continue
		}
		c.counts["backups restored"]++
		description := fmt.Sprintf("backup from %q %s", backup.Node, c.describeCall(backup.Call))
		if floor := c.acknowledged.getHighestBefore(backup.Invoke); !backup.IsLocal && backup.Index < floor {
			c.reportViolation("backup-stale", "%s lacks index %d", description, floor)
		}
		expected := slices.DeleteFunc(c.model.listRange(newPrefixRange(""), backup.Index), func(version KeyValue) bool {
			return strings.HasPrefix(version.Key, lockPrefix) || strings.HasPrefix(version.Key, groupPrefix) &&
				version.Lease != 0
		})
		if c.checkRestoredTokens(backup, expected, description); !slices.Equal(backup.KeyValues, expected) {
			c.reportViolation("restored-keys", "%s: %s", description,
				describeDifference(newSingleResult(OpResult{KeyValues: backup.KeyValues}),
					newSingleResult(OpResult{KeyValues: expected})))
		}
		if backup.RestoredIndex <= c.model.lastIndex {
			c.reportViolation("restored-index", "%s was restored at index %d", description, backup.RestoredIndex)
		}
		for _, replay := range backup.Replays {
			request := c.Requests[replay.Request]
			index, isApplied := c.appliedIndexes[request]
			if !isApplied {
				continue
			}
			c.counts["request IDs repeated after a restore"]++
			isRemembered := replay.Call.Outcome == outcomeSuccess && replay.Call.Index < backup.RestoredIndex
			if isRemembered != (index <= backup.Index) || isRemembered && replay.Call.Index != index {
				c.reportViolation("backup-request-id", "%s: %q applied at index %d, and its repetition returned %v at %d %s",
					description, request.RequestID, index, replay.Call.Outcome, replay.Call.Index, replay.Call.Error)
			}
		}
		c.checkBackupSystemState(backup, description)
	}
}

// checkRestoredTokens requires that each leased key was put again, with indexes above the old log and in the order of
// its old create index (docs/recovery.md). It copies those indexes to expected.
func (c *Checker) checkRestoredTokens(backup *Backup, expected []KeyValue, description string) {
	old := slices.Clone(expected)
	for position := range min(len(expected), len(backup.KeyValues)) {
		restored := backup.KeyValues[position]
		if old[position].Lease == 0 || restored.Key != old[position].Key {
			continue
		}
		c.counts["leased keys restored"]++
		if restored.CreateIndex <= c.model.lastIndex || restored.ModIndex < restored.CreateIndex ||
			restored.ModIndex > backup.RestoredIndex {
			c.reportViolation("restored-token", "%s: %v was restored as %v", description, old[position], restored)
		}
		for other, earlier := range backup.KeyValues[:position] {
			if old[other].Lease != 0 && cmp.Compare(old[other].CreateIndex,
				old[position].CreateIndex)*cmp.Compare(earlier.CreateIndex, restored.CreateIndex) < 0 {
				c.reportViolation("restored-token-order", "%s: %v and %v were restored as %v and %v", description, old[other],
					old[position], earlier, restored)
			}
		}
		expected[position].CreateIndex, expected[position].ModIndex, expected[position].Version = restored.CreateIndex,
			restored.ModIndex, old[position].Version+1
	}
}

// checkBackupSystemState checks leases and members, whose changes have no log index.
func (c *Checker) checkBackupSystemState(backup *Backup, description string) {
	// A change that was acknowledged before certainTime precedes the backup's index. One that began after the backup
	// cannot be in it.
	certainTime := c.earliestTimes[backup.Index]
	checkChange := func(subject string, addition Call, removals []Call, isPresent bool) {
		addedTime, removedTime, mayBeRemoved := addition.Complete, maxTime, false
		for _, call := range removals {
			mayBeRemoved = mayBeRemoved || call.Outcome != outcomeNotApplied && call.Invoke < backup.Complete
			if call.Outcome == outcomeSuccess {
				removedTime = min(removedTime, call.Complete)
			}
		}
		missedTime := maxTime
		if isPresent {
			missedTime = removedTime
		} else if !mayBeRemoved {
			missedTime = addedTime
		}
		switch c.counts["leases and members compared with backups"]++; {
		case missedTime < certainTime || isPresent && addition.Invoke > backup.Complete:
			c.reportViolation("backup-system-state", "%s: presence of %s is %v, against a change at t=%.3f", description,
				subject, isPresent, toSeconds(missedTime))
		case missedTime < backup.Invoke && !backup.IsLocal:
			c.reportViolation("backup-misses-last-system-change", "%s: presence of %s is %v, against a change at t=%.3f",
				description, subject, isPresent, toSeconds(missedTime))
		}
	}
	for _, lease := range c.Leases {
		if lease.TTL == longLeaseTTL {
			checkChange(fmt.Sprintf("lease %x", lease.ID), lease.Grant, lease.Revocations,
				slices.Contains(backup.LeaseIDs, lease.ID))
		}
	}
	for _, addition := range c.MemberLists {
		if addition.Added == "" || addition.Outcome != outcomeSuccess {
			continue
		}
		var removals []Call
		for _, removal := range c.MemberLists {
			if removal.Removed == addition.Added {
				removals = append(removals, removal.Call)
			}
		}
		checkChange("member "+addition.Added, addition.Call, removals, slices.Contains(backup.MemberNames, addition.Added))
	}
}
