# Bug 1222: a query that ends just before a loss is refused

Status: open. Found by the recorder, once its judge asked whether each refusal after a restore was needed.

A query by date had every report of its dates, and was refused because the van's next report was lost. No answer is wrong, and `--skip-lost` gives the reports.

**Cause.** The API learns that a span has ended by reading the first report beyond it.

It could stop when the refusal's dates are beyond the span. But of several lost parts, nothing says which had that report, so that could turn a refusal into a short answer.
The shards would have to say that no lost part lies within the span, across splits too. That has not been tried, and the judge does not count these refusals.

**Test.** The open case `sources/read_that_ends_before_a_loss.py`.
