// Package retention decides the cluster's retention floor, above which no voter deletes an entry.
//
// The voters send a Report to whoever asks. A Monitor collects them, and the leader logs what PlanPolicy derives.
//
// Promises:
//   - The floor only rises. Once the policy is settled, it follows from the logged size alone, or from an admin.
//   - A lack of disk space never moves it. A voter without space stops appending instead.
//   - An archive holds it below the one for the logged size, but only while every voter has room for that.
//   - The voters change only while a majority of them, before or after the change, holds every entry above
//     the floor through the previous change.
//
// models/retention checks these rules, and journal/retention-floor.md has the alternatives.
//
// # The first size
//
// The leader sets the first size when the cluster is founded, or when it reaches version 3. It is the highest
// retention_bytes of the voters. If none has that setting, it is 400 GB or half of the smallest disk, whichever is
// less, and a log that is already larger keeps its size.
//
// A disk counts with its free space and the log, and voters on one file system share it. Either size is lowered to
// leave the store's free reserve and three times the live data. If that would expire events at once, the leader sets
// nothing until you run "retention set". A higher retention_bytes on any voter raises the size later, unless an admin
// has set it. A lower one has no effect.
//
// Until the cluster has a floor, each voter keeps the largest log that its disk has had room for since the upgrade, up
// to retention_bytes. A full disk deletes nothing then either, not even for a snapshot. To free one below cluster
// version 3, lower retention_bytes and restart the voter. Meanwhile any voter may hold the only copy of the oldest
// events. A voter that is down then blocks its own removal, backups with events and reads of the whole log, unless
// another voter still has the log from its first entry.
package retention
