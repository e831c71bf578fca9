# A short manual, ordered by reader
Area: operation

## Problem

The manual and the changelog had grown to 75,500 words in 28 pages, and half of the README was its list of known issues. Each fix had added a sentence to the page of its package,
so the pages followed the code and not a reader's task. An operator needed five pages to learn what a full disk does. The changelog had 8,600 words, most of them fixes.
The release archive had the manual without the journal and the sources, so every link to those was broken there.

## Decision

The manual has one guide for each reader: the author of an application, the operator, and whoever installs a truck. Everything else went to the place where it is changed.

| Content | Where it went |
|---|---|
| A user's limits, and every upgrade step | It stayed in the manual. |
| Formats, timeouts and the rules of one package | That package's `doc.go`, about 20,000 words in all |
| Rare cases of one command | Its `--help` |
| Measurements of one mechanism | The journal entry of that mechanism |
| The fixes of version 2 | They were dropped, because that release's changelog and the bug entries have them. |

The rules R1 to R13 and their argument stayed in [one page](../docs/consensus.md), because the code, the explorer and the models all cite them.

## Options that lost

- **Shorter sentences with the same content.** The old pages were already that, with table rows of over 250 characters that a newcomer could not parse.
- **The journal and the sources in the archive.** The journal links to the code, so the archive would need the whole repository. `scripts/copy_manual.sh` turns such a link into its path instead.
- **An index that is written by hand.** It had listed none of the 419 bug entries. The areas of those were assigned from their file names, so a few may be debatable.

## Checks

`go test ./docs` checks the two word limits, every link and anchor in the repository and in the archive, each page that the code names, and the journal's index.
`cmd/peerlog` checks each command and flag that the manual shows, and executes the deployment guide, the trucks' guide and the runbook.
