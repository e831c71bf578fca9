# A voter waits after its log is moved back to a former volume
Area: storage

**Found by** an independent model tester. A log was moved off its volume and later back, each time with `mv SOURCE/* TARGET`. The voter then took the volume
for an [earlier copy](bug-earlier-volume.md), and waited. Nothing is lost, and it starts once you delete the file that the error names.

**Cause.** A shell's `*` omits `.generation-*`, so the volume keeps its old generation beside the latest files.

**Still open.** No change of the code was tried. The name begins with a dot so that earlier releases take the file for neither data nor a label.
The docs now say to move the dot files too.

**Test.** The case `move_back_to_volume` is expected to fail.
