# Bug 373: readers that shared the feed missed a later site

Status: fixed.

The guide said to share the feed by giving each process some roots with `--shards`. A site that is added has a root of its own, which none of them named. Its reports were never given out, and nothing said so.

`feed`, `export` and `/v1/feed` now take the sink's shares, which go by a root's number, so each root that will ever exist has one reader. A reader with `--shards` keeps the roots that it knows in its cursor file, and stops at any other.

| Option | Why not |
|---|---|
| Have `--shards` read every new root too | Each process would deliver that site |
| Warn, and go on | A follower's warnings go to a log that nobody reads |
| Take the present roots as known, for a file from before the fix | That guesses. A site that is being missed today would be missed for ever. So only the founding roots count, and `--leave-out` names the others once |
| Keep other shares' cursors in each file | They grow stale, and joining the files then gives a shard two cursors. They are dropped instead, and a file that lacks one of its own share's is refused first |

The test is `readers_that_share_the_feed_take_a_later_site_or_stop_and_say_how_to`. It follows both kinds of advice to a full read.
