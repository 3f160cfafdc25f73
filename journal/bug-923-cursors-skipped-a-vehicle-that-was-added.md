# Bug 923: a limited reader's cursors skipped a vehicle that it was given later

Status: fixed for `feed` and the sink. Found by a tester.

A limited reader's cursor passes over other vehicles' reports. Once its credential had one of those vehicles, the feed went on with exit 0, and never gave that one's earlier reports.
`feed` and the sink now save their vehicles beside their cursors, and stop if there is a new one under a prefix that they have read. `--skip-earlier` goes on.
A digest would be shorter than the list, which takes 17 bytes a vehicle at each save, but it would also stop a reader that had only lost a vehicle. Regions need nothing, since a cursor outside the reader's regions never moves.
Earlier releases cannot read the cursors that such a reader saves. The test is `widened_readers_cursors_skip_reports.py`.

A program that calls the API itself is not told, and `widened_reader_of_the_api_skips_reports.py` is open. Servers see only the list in the present certificate, so the cursor would have to carry the old one.
The whole list is too long for a URL. A digest would stop working programs, which follow 0.2.0's guide, whenever their fleet changed at all.
