# Upgrading to version 3
Area: consensus

## The problem

Version 2 worked beside running peers of version 1. That took about 1,100 lines in 63 files, and caused eight known-issue cases that no new code could fix,
because the old program was on their path. Data of version 1 must still open, and trucks of version 2 must keep working.

## From cluster version 1

| Option | Result |
|---|---|
| Require an upgrade to version 2 first | No code, but an old backup or disk would need two programs. |
| Rewrite the version on each disk at its first start | The version is replicated state, so replicas would differ at one index. |
| Log the rise once every voter has reported, as version 2 does | Nothing evaluates writes at version 1 any more, so one dead voter would stop them. |
| Log it once a majority has version 2 or later | Wrong. Voters of version 2 still vote for one of version 1, which could lead at cluster version 2. |
| Log it once a majority *accepts* version 3 | Built first, and wrong. A voter with `hold_cluster_version` or another founding list accepts only 2. With one voter down, writes waited for ever. |
| **Log it once a majority *runs* this release** | Chosen. `version.Limit` keeps the build apart from what the voter accepts. |

`TestPermittedVersionInEveryMixOfVoters` checks all 335,922 assignments of six states to one to seven voters: no voter of version 1 can be elected after the rise,
a majority never waits, and version 3 needs every voter. It checks the rule and not its timing, which `first-release-upgrade` runs with a bare majority and one old voter left running.

## `hold_cluster_version`

The manual of version 2 promises a rollback for as long as a voter has this setting.

| Option | Result |
|---|---|
| Ignore it | The version would rise against the operator's explicit wish. |
| Let it hold version 1 too | Writes would stop, and the directory is already closed to version 1. |
| Let it hold only the rise to 3, silently | An operator at version 1 would learn during an incident that the rollback is gone. |
| **It holds the rise to 3, and a voter refuses it on data of version 1** | Chosen. The refusal comes before the first change of the directory. It protects only that voter, so the upgrade steps say it too. |

## Different founding files

Each voter reports a digest of the member list with which it opened. Two digests for one list version block the rise to 3, and any member change ends that, because it logs the whole list.
A leader that logged its own list at once would need no operator. But it cannot know which list was meant, and might give a grant that was withheld on purpose.

## What the scenarios found

- A voter stopped between applying version 3 and raising `owner.json`, which it did on a 50 ms timer. Version 2 then opened the store before it noticed the cluster version and exited.
  A clean stop now raises the format too. After a crash in that interval, the exit is still the only protection.
- A leaf behind relays of version 1 has no path, so the steps upgrade the relays first. The first draft of the scenario assumed that any order works.
- A client of version 1 shows the refusal's text only once it reaches no voter of its own version. Before that it reports a minority.

## No package for the conversions

The plan was one package for the one-way conversions. But `indexstore/missing_checksums.go` and `kv/quota_migration.go` each work on the private state of their type,
so moving them would export more than it hides. They stay where they are, and the fixtures in `cmd/peerlog/testdata/releases` test the data of both releases.
