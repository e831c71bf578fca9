#!/usr/bin/env bash
# Copies the manual, and the files that it tells a user to apply, into DIRECTORY for a release archive.
# A link to any other file of the repository becomes its text, followed by that file's path.
#
#   scripts/copy_manual.sh DIRECTORY
set -euo pipefail

directory=$(realpath "${1:?usage: $0 DIRECTORY}")
cd "$(dirname "$0")/.."
cp -r LICENSE README.md CHANGELOG.md docs monitoring containers "$directory"
cd "$directory"
rm docs/*_test.go

source_directories='(\.ci|client|cmd|compat|examples|experiments|internal|journal|knownissues|models|peerlogtest|scripts)'
sed -E -i "s,\[([^]]*)\]\((\.\./)?($source_directories(/[^)#]*)?)(#[^)]*)?\),\1 (\`\3\` in the source),g" ./*.md docs/*.md
