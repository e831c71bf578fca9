package main

import (
	"fmt"
	"slices"
	"strings"
)

// checkConsumers requires that the effects for each truck are a prefix of its input events, in order.
func (c *Checker) checkConsumers() {
	inputs, outputs := map[string][]Event{}, map[string][]ValueID{}
	for _, events := range c.model.entries[:c.model.lastIndex+1] {
		for _, event := range events {
			if strings.HasPrefix(event.Key, inputPrefix) {
				inputs[getTruck(event.Key)] = append(inputs[getTruck(event.Key)], event)
			} else if event.Kind == kindAppend && isWorkerKey(event.Key) {
				outputs[event.Key] = append(outputs[event.Key], event.Value)
			}
		}
	}
	for _, consumer := range c.Consumers {
		for truck, events := range inputs {
			var expected []ValueID
			requiredCount, suffix := 0, consumer.Name+"/"+truck
			for _, event := range events {
				if event.ModIndex >= consumer.FromIndex {
					expected = append(expected, event.Value)
					requiredCount += toCount(event.ModIndex <= consumer.DrainedIndex)
				}
			}
			effects, common := outputs[effectPrefix+suffix], 0
			c.counts[fmt.Sprint("consumer effects group=", consumer.IsGroup)] += len(effects)
			for common < min(len(effects), len(expected)) && effects[common] == expected[common] {
				common++
			}
			chain := outputs[chainPrefix+suffix]
			switch {
			case common < len(effects) && slices.Contains(effects[:common], effects[common]):
				c.reportViolation("consumer-effect-twice", "%s: effect %d repeats the value %d", suffix, common, effects[common])
			case common < len(effects) || common < requiredCount && c.counts["log indexes not checked"] == 0:
				c.reportViolation("consumer-effect-skipped", "%s: effect %d is %v, expected %v", suffix, common,
					effects[common:min(common+1, len(effects))], expected[common:min(common+1, len(expected))])
			case isChainedTruck(truck) && !slices.Equal(chain, append([]ValueID{0}, effects...)[:len(effects)]):
				c.reportViolation("consumer-read-stale", "%s: the handler read %v for the effects %v", suffix, chain, effects)
			}
		}
	}
}

// ClaimTenure is one claim of a job, as the log shows it.
type ClaimTenure struct {
	Attempt, EndIndex       uint64
	HasGuardedWrite, IsDone bool
	Job                     *Job
}

// Job is the state of one job after the entries that replayJobs has read.
type Job struct {
	Value ValueID
	// Prefix is the prefix of the job's one key, or donePrefix.
	Prefix            string
	Token, ClaimCount uint64
	FirstQueueIndex   uint64
}

// jobTransitions lists the prefixes to which a job may move from each prefix.
var jobTransitions = map[string][]string{
	"":            {queuePrefix, delayedPrefix},
	delayedPrefix: {queuePrefix},
	queuePrefix:   {claimPrefix, deadPrefix},
	claimPrefix:   {claimPrefix, queuePrefix, donePrefix},
}

// splitJobKey returns an empty prefix for a key that belongs to no job.
func splitJobKey(key string) (prefix, name, token string) {
	for _, prefix := range []string{queuePrefix, claimPrefix, deadPrefix, donePrefix, guardPrefix, delayedPrefix} {
		if rest, hasPrefix := strings.CutPrefix(key, prefix); hasPrefix {
			name, token, _ = strings.Cut(rest, "/")
			return prefix, name, token
		}
	}
	return "", "", ""
}

// replayJobs requires that after each entry a job has exactly one key or is done, and that it keeps its value.
// The keys of tenures have the form JOB/TOKEN.
func (c *Checker) replayJobs() (jobs map[string]*Job, tenures map[string]*ClaimTenure) {
	jobs, tenures = map[string]*Job{}, map[string]*ClaimTenure{}
	for _, events := range c.model.entries[:c.model.lastIndex+1] {
		deletedPrefixes := map[string]string{}
		for _, event := range events {
			if prefix, name, _ := splitJobKey(event.Key); prefix != "" && event.Kind == kindDelete {
				deletedPrefixes[name] = prefix
			}
		}
		for _, event := range events {
			prefix, name, token := splitJobKey(event.Key)
			if prefix == "" || event.Kind == kindDelete {
				continue
			}
			if jobs[name] == nil {
				jobs[name] = &Job{Value: event.Value}
			}
			job := jobs[name]
			tenure := tenures[fmt.Sprint(name, "/", job.Token)]
			if token != "" && (job.Prefix != claimPrefix || token != fmt.Sprint(job.Token)) {
				c.reportViolation("job-guard-bypassed", "%v applied while the job was %+v", event, *job)
				continue
			}
			if prefix == guardPrefix {
				tenure.HasGuardedWrite = true
				continue
			}
			isMoved := prefix == job.Prefix || deletedPrefixes[name] == job.Prefix
			if !slices.Contains(jobTransitions[job.Prefix], prefix) || !isMoved || event.Value != job.Value {
				c.reportViolation("job-duplicated", "%v applied while the job was %+v", events, *job)
			}
			delete(deletedPrefixes, name)
			switch {
			case prefix == claimPrefix && job.Prefix != claimPrefix:
				job.Token, job.ClaimCount = event.CreateIndex, job.ClaimCount+1
				tenures[fmt.Sprint(name, "/", job.Token)] = &ClaimTenure{Attempt: job.ClaimCount, Job: job}
			case prefix != claimPrefix && job.Prefix == claimPrefix:
				tenure.EndIndex, tenure.IsDone = event.ModIndex, prefix == donePrefix
			case prefix == queuePrefix:
				job.FirstQueueIndex = event.ModIndex
			}
			if job.ClaimCount > maxAttemptCount || prefix == deadPrefix && job.ClaimCount != maxAttemptCount {
				c.reportViolation("job-attempt-limit", "%v applied after %d claims", event, job.ClaimCount)
			}
			job.Prefix = prefix
		}
		for name := range deletedPrefixes {
			c.reportViolation("job-lost", "%v deleted the job %s", events, name)
		}
	}
	return jobs, tenures
}

func (c *Checker) checkJobs() {
	jobs, tenures := c.replayJobs()
	for _, job := range jobs {
		c.counts["jobs that ended in "+job.Prefix]++
	}
	if c.counts["log indexes not checked"] > 0 {
		return
	}
	for _, delayed := range c.DelayedJobs {
		switch job := jobs[delayed.Job]; {
		case job == nil && delayed.Outcome == outcomeSuccess:
			c.reportViolation("job-lost", "the log lacks the delayed job %s of %s", delayed.Job, c.describeCall(delayed.Call))
		case job == nil:
		case delayed.Outcome == outcomeNotApplied || job.Value != delayed.Value:
			c.reportViolation("job-wrong-result", "%s is %+v after %s", delayed.Job, *job, c.describeCall(delayed.Call))
		case job.FirstQueueIndex != 0 && c.observed.getFirstTime(job.FirstQueueIndex) < delayed.Invoke+int64(delayed.Delay):
			c.reportViolation("job-delay-ended-early", "%s with the delay %v: %s", delayed.Job, delayed.Delay,
				c.describeCall(delayed.Call))
		}
	}
	reportedClaims := map[*ClaimTenure]bool{}
	for _, report := range c.ClaimReports {
		c.counts[fmt.Sprintf("claim steps %s %v %s", report.Step, report.Outcome, report.Cause)]++
		tenure := tenures[fmt.Sprint(report.Job, "/", report.Token)]
		if tenure == nil || tenure.Attempt != report.Attempt || tenure.Job.Value != report.Value {
			c.reportViolation("job-wrong-claim", "a worker got %+v, and the log has %+v", report, tenure)
			continue
		}
		if report.Step == "claim" && reportedClaims[tenure] {
			c.reportViolation("job-claimed-twice", "two workers got %+v", report)
		}
		reportedClaims[tenure] = true
		endTime := maxTime
		if tenure.EndIndex != 0 {
			endTime = c.observed.getFirstTime(tenure.EndIndex)
		}
		isApplied, hasEffect := map[string]bool{"guard": tenure.HasGuardedWrite, "complete": tenure.IsDone}[report.Step]
		isSuccess := report.Outcome == outcomeSuccess
		hasOutlasted := tenure.EndIndex == 0 || tenure.EndIndex > c.getHighestPossibleIndex(report.Complete)
		switch {
		case hasEffect && report.Outcome != outcomeUnknown && isApplied != isSuccess,
			report.Cause == causeCompareFailed && hasOutlasted:
			c.reportViolation("job-wrong-result", "a worker got %+v, and the log has %+v", report, *tenure)
		case endTime < report.ValidUntil:
			c.reportViolation("job-claim-ended-early", "%+v had ended at t=%.3f", report, toSeconds(endTime))
		case report.Step == "retry" && isSuccess && endTime < report.Invoke+int64(report.Delay):
			c.reportViolation("job-delay-ended-early", "%+v had ended at t=%.3f", report, toSeconds(endTime))
		}
	}
}

// checkWriters compares the writer of each event with the member that sent its request, also through a feed server.
func (c *Checker) checkWriters() {
	for index, request := range c.writers {
		if request == nil || len(request.Calls) > 1 {
			continue
		}
		source, event := c.Sources[request.Calls[0].Source], c.model.entries[index][0]
		expected := source.WriteMember
		if expected == "" && source.API == "etcd" {
			continue
		} else if expected == "" {
			expected = "admin"
		}
		if c.counts["writers compared"]++; event.Writer != expected || event.IsQueued != (request.Method == "queue") {
			c.reportViolation("wrong-writer", "%s wrote %+v", c.describeCall(request.Calls[0]), event)
		}
	}
}
