# A span of the archived feed

**The problem** (bug 3027). A part is sorted by session, so a span of time is a little of every vehicle's run. `feed --since` for the last hundredth of a segment fetched all of it, one row group after another.

| Option | Verdict |
|---|---|
| Sort a part by bands of time, and then by session | A query of one vehicle would read every band, and a purge would change a row group in each. The table's readers are told that parts are sorted by session |
| Keep the least and greatest position of each page in its index | It needs a new format, does nothing for old parts, and a page often has several vehicles' whole runs |
| Fetch just the wanted payloads | Nothing could check them, short of a checksum for each report |
| **Read a row group's columns of numbers, and then only the excerpts that have a wanted report** | Chosen. Queries already had excerpts, of 6 kB each with a checksum, so parts that are already archived gain too |

That is three rounds of requests for a row group, where there was one. So a scan that must wait asks for what the next row groups lack too, up to 48 requests or 4 MiB.
We thought of fetching whole row groups once a span had proved to be dense. A vehicle that fills several row groups makes that guess wrong, so there is one rule, and the whole feed pays in requests.
The window now also ends at the reader's `until`. That had made no difference while any window cost its segment.

`archive/feed_span_costs_a_segment.py` has 200 random reports of 300 B for each of 1,000 vehicles, which is 61 MB. It reads two of each vehicle's, which are 0.6 MB.

| | From the middle | Requests | Then from the end, with the numbers cached | Requests |
|---|---|---|---|---|
| 0.3.0 | 61.2 MB | 50 | All was cached | |
| Joining ranges up to 32 kB apart | 14.3 MB | 1,053 | 12.9 MB | 850 |
| Up to 8 kB apart | 8.1 MB | 1,358 | 6.9 MB | 1,000 |

**The aim was a span's own bytes, and this is thirteen times those.** The floor is one excerpt and one request for each vehicle. A span of ten excerpts a vehicle is within a tenth or so of its own bytes, by arithmetic.
A compressed page has no excerpts, so its unit is 513 reports. No wait was measured, and no store that is far away.
