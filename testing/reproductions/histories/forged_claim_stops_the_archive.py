"""Someone who can write to the store claims it for a history of his own, and leaves a note that the group has moved.
The group must go on archiving, and `restore` must not send the operator to his store."""

import glob
import os

from erasure_rig import files_with, lake_of, return_to_cold_copy, secrets, send, take_cold_copy, until
from group import verdict
from history_rig import enroll, new_group
from previous_release import restores_in_place

restores_in_place(times=0)

group = new_group()
enroll(group, "van")
lake = lake_of(group)
(folder,) = until(lambda: [it for it in glob.glob(f"{lake}/group-*") if os.path.isdir(it)], 90, "a backup")
os.makedirs(f"{folder}/owners", exist_ok=True)
open(f"{folder}/owners/1-00000000deadbeef", "w").close()
open(f"{folder}/left", "w").write("255 4000000000 9 s3://his-own")
group.migrate()
# The servers then have to ask whose the store is.
take_cold_copy(group)

reports = send(group, "van", secrets(5))
is_archived = bool(until(lambda: files_with(reports, lake), 90))
said = return_to_cold_copy(group).stderr.strip()
verdict(
    not is_archived or "someone else has written" not in said,
    f"the reports were archived: {is_archived}; `restore` says: {said}",
)
