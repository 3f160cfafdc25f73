# Reports that a restore leaves behind are written out

**Problem.** Six bugs ended alike: some disk or store had acknowledged reports, and the restored group did not. The old group ran on ([1061](bug-1061-an-old-group-runs-on-without-its-store.md), [887](bug-887-the-root-key-took-vehicles-back.md)), a rival did ([885](bug-885-bootstrap-never-saw-an-earlier-rival.md)), two histories had both gone on ([1500](bug-1500-an-idle-recovery-outranked-a-snapshot.md)), a last batch's fate was unknown ([603](bug-603-a-later-disk-costs-the-last-entry.md)), or too few disks were given ([872](bug-872-copies-around-a-compaction-lacked-history.md)).
A session has one report under each number, so the group cannot take them. The only way to them was to found a rehearsal from the old disks and query it, which takes five servers, and which gives only one of the histories that those disks have.

| Option | Outcome |
|---|---|
| Name a report by session, history and number, and keep every branch | Not built. It changes every cursor, query and segment, for events that each need a disaster |
| Compare the sources' reports with the new group's objects | Not built. It reads all history twice, and by the time that an old disk is checked, retention and purges have changed those objects |
| Have each rule of the restore hand over what it drops | Not built. There are about ten such rules, the next one would forget, and none of them runs when a disk turns up later |
| **Record what the group kept, and write out all else** | Chosen |

**The rule.** For each shard, `restored-sessions.json` now has the runs of positions that each part kept, beside the outline that tells where two logs part. The group has a report if its position is before that parting and in such a run, and its number is below the session's count.
The count is for the last millisecond, of which a snapshot may have only the first entries. `restore` and `inspect --left-behind` both apply this to every replica, log and backup that they are given. A segment that lies within a run is never opened, so an ordinary restore reads nothing more.

Where the rule is unsure it writes the report. So a file can have a last batch that nobody acknowledged, or one that its vehicle has sent again. A repeat can be dropped later, and a loss cannot be made good.

**Erasures.** The file must not bring back what any history erased, and two histories give one number to different reports. An erasure therefore means a report only if that came first, by position or by date. It then means it by number, or wholly if it took all that the two histories shared. That is how a restore already treats another history's erasure. The operator's list of endings counts too, which our first version missed: `left_behind_obeys_the_list_of_endings.py` found an erased report in the file.

`inspect` also obeys the new group's later erasures. Our first plan was to ask the group for each session's count of erased reports. But a vehicle whose reports were all left behind has a count of 0 before its erasure and after, and a count has no date. So it reads the new group's backups, which `erase` waits for. If it cannot, it writes nothing, and says so.

**What it costs.** The file is a copy that no later erasure reaches, like any export. A restore from 0.3.0 recorded no runs, so for that `inspect` only names the reports, as before.
A failure to write does not fail the restore, since the group is founded by then and `inspect` can do the same later. It then does not advise wiping the disks.

**Tests.** `old_group_runs_on_without_its_store.py` has the erasures, and compares the rows with an export's. Each other bug names its own. None of them finds a file with the earlier code.
The simulation no longer runs group version 1, so 603's unknown batch is stood in for by an overruled one, which takes the same path.
