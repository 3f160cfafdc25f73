# Bug 1721: the feed drops its flags amid a split

Status: fixed. Found by the recorder's rule for alarms, in one run: `main.py 8 100 --patience 3 --restore archive --also alike`.

Three vehicles raised alarms after a restore. 35 s later their shard was being split amid faults, and two pages of its feed, from two servers, gave their reports without `perhaps_incomplete`. That breaks P236.

**Cause.** A shard flags nothing once its own log has closed, in `flagged_among`. The server that was called asks the children instead, in `inherited_flags::add_to`, but only once its directory says that the shard has closed. Between those two moments nobody flags.

**Fix.** A closed shard's page always has a set of flags, with no alarms in it. The server that was called takes that as a sign to ask about each session, whatever its directory says. Earlier releases read such a page as before, so no format changed.
Our first draft forgot that a limited reader's page gives the same sign, and bug 1153's case caught that.
To answer 503 would stop the feed while the control group is down. To keep the closed shard's own flags would miss any alarm that a child has since raised.

**Test.** `answers/split_drops_a_flag_from_feed_and_export.py` now reads from every server throughout the split. Without the fix it failed four runs of four.
