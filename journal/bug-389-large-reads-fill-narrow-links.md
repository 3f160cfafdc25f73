# Bug 389: large reads fill narrow links

Status: fixed, by [reads on credit](reads-on-credit.md). Found by the drill, once its links had a rate.

Reads were not sent [on credit](bulk-on-credit.md). Each server could await 2 MiB of pages from each shard, whatever the link. At the end of `wan-backlog.toml`, 256 readers asked for
about 29 MB at once over links of 50 Mbit/s. Their pages queued for longer than their deadlines, 708 reads of about 4,000 timed out, and servers were taken for slow. Reports would wait behind those pages.
Nothing was lost or answered wrongly.

A window of credit at the server that is called did not cure it. A page's size is not known until it comes, so the first burst is too large already, and pages that nobody awaits stay on the link.
The leader knows each page's size before it sends it, so the credit belongs there.

`large_reads_do_not_hold_up_reports_on_narrow_links`, in `simulation/tests/queries.rs`, failed before the fix.
