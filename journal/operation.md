# Deployment and settings
Area: operation

## Problem

Following the first instructions as a new operator showed three gaps. A new voter needed a copied config file with
`members_file` deleted by hand. Nothing told a script that a restarted or added voter had caught up. A wrong value that was valid
TOML gave no line. `member add --dir`, `wait` and `configfile.KeyError` close them.

## Where the marker lives under systemd

| Option | Result |
|---|---|
| `RuntimeDirectory=` with `RuntimeDirectoryPreserve=yes` | Not built. A node started by hand for `--force-recovery` would write the default marker instead, so the service would come back with an outdated one, or none, and the bare quorum would stop again. |
| The default, `/dev/shm/peerlog-UID`, with a static system user | Chosen: one location however the node starts. Its cost is that another local user can create the directory first, and the node then refuses to start until `marker_file` is set. |

Checked on Debian 12 in qemu, with two of three voters running. Writes resumed after `systemctl stop` and `start`, and after SIGKILL.
They were refused after a reboot, and resumed after a forced recovery by hand followed by `systemctl start`.

## What only the real environments showed

- The unit passed `systemd-analyze verify`, but the nodes ran without BBR: an unprivileged process cannot load the module. The unit
  now wants `modprobe@tcp_bbr.service`.
- Under Wine a restarted follower trusted its marker, because the Windows build read the boot ID from a `/proc` path. On Windows a user
  could create that file. Only Linux reads it now.
- Wine 8 cannot start the executable, since it lacks `bcryptprimitives.dll`. Wine 10 can.

## The default HTTP port

A fixed default collides when two nodes share a machine. Making that fatal would stop a voter for a monitoring port, and a random
port cannot be scraped. So a taken default is a warning, and a taken explicit address is an error.

## Input variants

The node file, the member file and the key file were rewritten in 66 ways, such as with other encodings and line ends. None was
misread; 25 were rejected. A non-breaking space gave `unexpected character U+00C2`, so syntax errors now quote their line. Separately,
the TOML decoder stored `role = 9` without calling `UnmarshalText`, so a number for an enumerated setting is now refused.
