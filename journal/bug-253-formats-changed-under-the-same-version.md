# Bug 253: formats changed under the same version

Status: fixed. Found by a tester of the fix of bug 107.

The fixes of bugs 107, 214 and 236 changed frames, the directory and checkpoint files, and kept the versions that ed48bce2 had.
A server of the later build beside four of the earlier saved no report, while `status` said `healthy`. No wrong bytes were saved.

Each of those versions has risen by one, as have those of log entries and shards' states for bug 252, so the builds refuse each other by name. The changelog now has one table of formats.

Four tests with `an_unknown_version` in their names check that each of the five versions of ed48bce2 is refused, and failed with those versions put back. They would not notice a new change of layout under one version.
By hand, a server of the later build refused to start in the earlier one's group, and named the format.
