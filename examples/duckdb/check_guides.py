"""Runs the one SQL query in a guide, in the current folder, and prints its rows.

Usage: check_guides.py GUIDE
"""

import re
import sys
from pathlib import Path

import duckdb

(query,) = re.findall(r"```sql\n(.*?)```", Path(sys.argv[1]).read_text(), re.DOTALL)
for row in duckdb.sql(query).select("COLUMNS(*)::VARCHAR").fetchall():
    print(*row)
