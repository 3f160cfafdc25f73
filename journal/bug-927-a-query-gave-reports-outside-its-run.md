# Bug 927: after the clocks stepped back, a query by date gave reports from outside its run

Status: fixed. Found by a tester.

There were two causes.

- If the dates first came among erased reports, the run began there, so as to tell of the erasure. It now begins with the first report of those dates that is kept, and its first page still has `kept_from`. The test is `query_by_date_gives_reports_from_outside_its_run.py`.
- A span that had not ended was given an end by the calendar of that moment, and the clocks then stepped before the page was read. A report with a date outside the span now has the server ask for that end again.
  To stop at that report would save a call, but could make an answer short if a date and the calendar ever differed. The test is `span_has_earlier_reports_after_clocks_step_back.py`.
