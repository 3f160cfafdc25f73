# Bug 1115: `export --until T --made` passed over a lost span

Status: fixed. Found by a tester of readers' clients.

With `--made` the export sent no date, and only a reader with a date is told of such a span. It now sends the end of time. The test is `export_by_made_passes_over_a_lost_span.py`.
