# What a backup and a restore keep
Area: backup

## The problems

- A backup was a snapshot, so a restore erased every appended event and exited 0.
- The source waited only for a log index. A follower that was cut off gave a backup with a removed member, and without a granted lease.
- A restore used the backup's member list, so a key that was revoked afterwards could read again.

## Events

The whole log can be 400 GB, so a backup takes the events alone, through the filter that feeds leaves. They are a second request
after the snapshot, and any replica can answer it, because committed entries are the same everywhere.

My first design sent both on one stream, and refused a source that lacked some of the log. But nearly every follower starts from
a snapshot, even in a new cluster, and the runbook recommends a follower as the source. With two requests the follower sends the
snapshot, and a voter the events.

A restore writes the events as history, followed by one entry for the new log index. The skip between them is a permanent gap.

I had missed that `--from-node` has the same weakness. `chaos --scenario backup-restore --size small --seed 1` restores a backup,
and then restores again from a follower of that cluster. The event checker found that all events were gone, and the command had said
nothing. No node had them, but the backup did. So `restore` prints what it kept, and `--events-from` takes the rest from a file.

## Members

| Option | Verdict |
|---|---|
| Warn | The leak remains by default. |
| Ask every old node | A stolen truck is in the backup's list, and could answer with an invented one. |
| Ask the voters, and the followers only if no voter answers; otherwise stop | Chosen. Followers already pass member lists to their children. A stolen follower can still lie, so the differences are printed. |

A node that was offline during a revocation gives an outdated list. It is still the newest that can be reached, and the output names it.

Each role costs 5 s when one of its nodes is down. The first version always repeated the round with a newer list, and took 20 s with
three voters and two of three followers stopped. It now repeats only if that list leads to another node.
