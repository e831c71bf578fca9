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

# A pipeline hides the status of tar, so install.sh follows only an archive that is complete.
status=0
{
	tar -cf - -C "$release" peerlog peerlog@.service -C "$(dirname "$directory")" "$name" &&
		tar -cf - -C "$release" install.sh
} | ssh -- "$1" "
	set -e
	staging=\$(mktemp -d peerlog-deploy.XXXXXX)
	trap 'rm -rf \$staging' EXIT
	tar --ignore-zeros -xf - -C \$staging
	[ -f \$staging/install.sh ] || { echo 'the files of $name did not all arrive; nothing was installed' >&2; exit 1; }
	[ \$(id -u) = 0 ] || sudo=sudo
	\$sudo \$staging/install.sh \$staging/$name ${3-}" || status=$?
# The host now has the founder's permit, which must exist only once, even if the node did not start.
case $status in 0 | 3) rm -f "$directory/permit.toml" ;; esac
exit $status
