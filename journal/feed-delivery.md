# A write into a pipe is not delivery

## The problem

`wrenfield feed --follow --cursors c | sink` lost 319 reports when the sink died, and exited 0. The cursors moved as soon as a page had been
written. Up to 64 KiB then lay in the pipe, and any amount in the sink's memory. The broken pipe was taken for `| head`, which is a success.

**Why our checks missed it.** The tests gave `feed` a file as its output, and killed `feed` or the servers, never the consumer. The audit used
a pipe, but no cursors. The simulation's readers stand where `feed` stands, so they see nothing beyond it.

## Options

| Option | Why not |
|---|---|
| Save a cursor once the pipe has drained | Having read is not having stored. A sink that buffers still loses reports |
| Save cursors some seconds late | The same, for any sink that is slower than the guess |
| Print cursors among the reports, for the sink to save | Exact, but every sink must then be written for it. The HTTPS feed already offers that |
| Refuse `--cursors` with a pipe | Safe, but so is starting from the cursors and leaving them alone, which a one-off look needs |
| **Move a cursor only on evidence** | A synced file, or a command that has exited with status 0 |

`--exec` runs a command for each second's reports, so any loader that reads lines and reports failure is a safe sink as it stands.

## Other ways that could skip a report

Going through every documented use found six more. The second, third and fourth are tested in `processes/feed.rs`.

- A file was flushed but not synced, so after a power cut the cursors could be ahead of it.
- A crash could leave half a line, and `>>` then joined the next report to it.
- `--since 15min` that died before its first save meant a later time on the rerun. Starting cursors are now saved first.
- Two processes with `--shards` and one cursor file dropped each other's shards from it. The file is now locked.
- A cursor at "the oldest kept" moved with retention, so a rerun was not told of what had expired. It is now pinned at the first page.
- Without `--follow`, a signal ended the output early with status 0.
