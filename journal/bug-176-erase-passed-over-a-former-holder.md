# Bug 176: `erase --now` passed over a former holder that was up

Status: fixed.

Found by the audit's recorder.

A server was drained while it was down, and was started again. `erase --now` said that the bytes were gone and named nobody, while that server had all 50 reports in its pieces for some seconds more. If its disk had hung, that lasted as long as the hang.

A purge waits only for a shard's holders, and `--now` named only the servers that were silent. A former holder deletes its folder later: not for 10 s after a start, nor until the leader agrees and its disk has done it.

Each server's status now lists the logs of which its disk may have files, and a log leaves that list only when a listing of the disk lacks its folder. `--now` waits for every server that lists a shard of that prefix without holding it. After 45 s it names those that are left. That adds a few bytes to each check-in, and some seconds to an `erase --now` that follows a move.

`erase_passes_over_a_former_holder.py` shows it, with and without `hung`.
