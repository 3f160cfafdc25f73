"""Retention is raised just before the disaster, so no backup has that. A group that is restored from the archive
must not go by the shorter age until it is told to."""

from group import verdict
from restore_rig import Fleet, Restored

old = Fleet([1] * 5).found().with_archive()
old.must("retain", "1day", "--yes")
old.await_backups()
old.must("archive", "pause")
at_the_pause = old.backups()
old.must("retain", "30days")
old.lose_every_disk()
old.remove_traces(old.lake, at_the_pause)

new = Restored(old).found()
kept, is_told = new.must("retain").strip(), "retain 86400s" in new.said.stdout
verdict(
    "for ever" not in kept or not is_told, f"{kept}; it was told how to set the last known age: {is_told}"
)
