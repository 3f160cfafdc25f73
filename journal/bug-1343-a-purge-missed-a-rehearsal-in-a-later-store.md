# Bug 1343: a purge missed a rehearsal in a store that the group took later

Status: fixed. Found by a tester of bug 892's fix.

A group with no archive rehearsed with `--to`, and then took that store. `erase --now` succeeded while the rehearsal's folder had every report. The group had no folder there to take the note of the copy.

The rehearsal now keeps that note in its own folder, and a purge moves it to the group's. That costs each purge one listing for each other group in the store.

The case is `archive/purge_passes_over_a_rehearsal_in_a_later_store.py`.
