#!/bin/sh
# Runs install.sh on HOST, an ssh destination whose user is root or has sudo without a password.
set -eu

if [ ! -f "${2-}/node.toml" ] || [ $# -gt 3 ] || [ "${3---replace-data}" != --replace-data ]; then
	echo "usage: $0 HOST DIRECTORY [--replace-data], where DIRECTORY has a node.toml" >&2
	exit 2
fi
release=$(cd "$(dirname "$0")" && pwd)
directory=$(cd "$2" && pwd)
name=$(basename "$directory")
case $name in
[._-]* | *[!A-Za-z0-9._-]*) # the remote shell parses it
	echo "$0: the directory name '$name' is not a member name" >&2
	exit 2
	;;
esac

tar -cf - -C "$release" peerlog peerlog@.service install.sh -C "$(dirname "$directory")" "$name" | ssh -- "$1" "
	set -e
	staging=\$(mktemp -d peerlog-deploy.XXXXXX)
	trap 'rm -r \$staging' EXIT
	tar -xf - -C \$staging
	[ \$(id -u) = 0 ] || sudo=sudo
	\$sudo \$staging/install.sh \$staging/$name ${3-}"
# The host now has the founder's permit, which must exist only once.
rm -f "$directory/permit.toml"
