# Bug 110: the storms could not see some faults

Status: open.

The storms never looked at backups or `safe-to stop`, never held `status` to its bad news, accepted any `Expired`, and could not see erased bytes in compressed entries.
They now have four more checks, none of which draws a random number. Each held on 54 seeds, of which about a third had an archive, and caught a fault that was planted in the system.

| Check | The planted fault |
|---|---|
| After each sweep and backup, a shard's latest backup names only objects that its store has | The sweep ignored the backup |
| No server may be called safe to stop if one of its logs would be left without a running majority | `safe-to stop` counted one server too many |
| `status` reports no fork unless the storm revives former voters | It called slow servers forked |
| The search for purged reports looks inside compressed entries | The log's wipe did nothing, and the search of plain bytes was turned off |

These blind spots remain:

- Any `Expired` is accepted. A check that its reader may have missed something failed on three seeds, each with a cursor in a partly read segment.
  The server probably cannot know that the rest held nothing, but we did not trace them. The next step is to do so, and to check all other cursors.
- Other bad news from `status` is not checked: lost history, damaged objects and rollbacks.
- Nothing checks that a backup has an erasure when its purge ends. Such a check held, but missed the fault that we planted, and so was not kept.
- A server that has lost the file that names its owner refuses to start, and is given an empty disk in silence. That happened in three of the seeds.

`known_issue_110_a_disk_that_loses_its_owners_file_while_stopped_is_not_replaced_in_silence`, in `simulation/tests/damage.rs`, shows the last.
