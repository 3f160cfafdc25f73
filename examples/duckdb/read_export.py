"""Summarises a file from `wrenfield export`, and checks that no vehicle's reports have a gap or a repeat."""

import sys

import duckdb

reports = duckdb.read_parquet(sys.argv[1])
vehicles = duckdb.sql("""
    SELECT session,
           count(*) AS reports,
           count(DISTINCT seq) = count(*) AND max(seq) - min(seq) + 1 = count(*) AS whole,
           max(received)::TIMESTAMP AS last_heard,
           decode(arg_max(payload, seq)) AS last_report
    FROM reports GROUP BY session ORDER BY reports DESC, session
""")
vehicles.limit(5).show(max_width=200)
sys.exit(
    0 if vehicles.aggregate("bool_and(whole)").fetchall()[0][0] else "some reports are missing or repeated"
)
