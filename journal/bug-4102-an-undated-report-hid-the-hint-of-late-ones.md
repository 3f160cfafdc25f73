# Bug 4102: one undated report hid the hint that reports came late

Status: fixed. A tester of the connectors found it.

An empty span of dates looks at the next 256 reports, to say whether later ones may have been made in it. Whether the backlog went on was judged by the last of those alone, which may have no date, or be urgent.

Any report of that page that was made before the span's end now counts, if more reports follow. So the hint is given more often where nothing was made in the span, as it is allowed to be. The test is `answers/one_undated_report_hides_the_hint_of_late_ones.py`.
