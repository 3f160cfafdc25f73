# Bug 1721: the feed drops its flags amid a split

Status: open. Found by the recorder's rule for alarms, in one run: `main.py 8 100 --patience 3 --restore archive --also alike`.

Three vehicles raised alarms after a restore. 35 s later their shard was being split amid faults, and two pages of its feed, from two servers, gave their reports without `perhaps_incomplete`. That breaks P236.

**Cause,** from reading. A shard flags nothing once its own log has closed, in `flagged_among`. The server that was called asks the children instead, in `inherited_flags::add_to`, but only once its directory says that the shard has closed. Between those two moments nobody flags.

No fix has been tried. The page could say that its shard has closed, so that a server whose directory is behind answers 503. To keep the closed shard's own flags would be short of any alarm that a child has since raised.

**Test.** None yet, and it has not been repeated. `rules/alarms.py` fails any run of the recorder that meets it.
