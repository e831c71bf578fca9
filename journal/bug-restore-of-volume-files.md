# The generation of a volume does not follow its files
Area: backup

**Open.** The cases are `restore_of_volume_files` and `emptied_earlier_volume`.

**Found by** an independent model tester, in two forms.

- After `rm -rf VOLUME/*; cp -a BACKUP/* VOLUME/`, a voter accepted the [earlier copy](bug-earlier-volume.md) with no warning. After that on every voter, and a reboot,
  a read returned an overwritten value.
- An earlier copy of `replica` whose `log/` and `state/` had been deleted still made the voter wait, although an empty volume counts as a new disk. Nothing is lost,
  and it starts once you delete the file that the error names. Before generations were added, it repaired itself.

**Cause.** The generation is in the name of `.generation-*`, and nothing ties that file to the log. A shell's `*` omits it, as in the [move back to a volume](bug-move-back-to-volume.md),
so the latest generation stays beside the earlier files. In the second form, the earlier generation outlives the files that it stood for.

**Left to try.** No fix was built. The generation could be stored in a file that every copy of the log includes, if earlier releases still open that log.
