// Package retention decides the cluster's retention floor, above which no voter deletes an entry.
//
// The voters send a Report to whoever asks. A Monitor collects them, and the leader logs what PlanPolicy derives.
//
// Promises:
//   - The floor only rises. Once the policy is settled, it follows from the logged size alone, or from an admin.
//   - A lack of disk space never moves it. A voter without space stops appending instead.
//   - The voters change only while a majority of them, before or after the change, holds every entry above
//     the floor through the previous change.
//
// models/retention checks these rules, and journal/retention-floor.md has the alternatives.
package retention
