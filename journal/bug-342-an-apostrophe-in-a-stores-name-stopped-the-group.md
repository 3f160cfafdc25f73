# Bug 342: an apostrophe in a store's name stopped the group after a blackout

Status: fixed. Found by two testers of the fix of bug 318, which caused it.

A move to a folder called `l'archive` was interrupted, and there was a blackout. The sound group then served nothing.

The note of a move escaped the next store's URL for printing, and leaders now open that URL. Only control characters are replaced now.

The testers also saw that a damaged note stops the shards after a blackout, even if it is an old one. That is bug 348.

`histories/apostrophe_in_a_store_stops_the_group.py` is broken without the fix.
