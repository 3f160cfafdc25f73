"""Summarises the reports in a folder that is an archive, with no help from the groups that share it."""

import sys

import duckdb

reports = duckdb.read_parquet(f"{sys.argv[1]}/group-*/shard-*/*.parquet", filename=True)
# An overtaken upload may leave a second copy of some reports for an hour, so they are counted by seq.
duckdb.sql("""
    SELECT regexp_extract(filename, 'group-[0-9a-f]{16}') AS "group",
           printf('%016x', session) AS session,
           count(DISTINCT seq) AS reports,
           epoch_ms(max(received_ms)) AS last_heard,
           decode(arg_max(payload, seq)) AS last_report
    FROM reports GROUP BY ALL ORDER BY reports DESC, session LIMIT 5
""").show(max_width=200)
