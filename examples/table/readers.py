"""Three programs that read Delta tables. Each gives the rows whose `column` is between two values."""

import os
from urllib.parse import parse_qs, urlsplit

import duckdb
import duckdb_extensions
import polars
from deltalake import DeltaTable
from pyarrow import fs

EVERYTHING = ("session", -(2**63), 2**63 - 1)


def with_duckdb(table, column, low, high):
    query = f"FROM delta_scan('{table}') WHERE {column} BETWEEN {low} AND {high}"
    return duckdb.cursor().sql(query).pl()


def with_polars(table, column, low, high):
    return polars.scan_delta(table).filter(polars.col(column).is_between(low, high)).collect()


def with_deltalake(table, column, low, high):
    between = [(column, ">=", low), (column, "<=", high)]
    return polars.from_arrow(DeltaTable(table).to_pyarrow_table(filters=between, engine="datafusion"))


READERS = [with_duckdb, with_polars, with_deltalake]


def connect(store):
    """Tells every reader how to reach the store, and returns it as a file system."""
    duckdb_extensions.import_extension("delta")
    url = urlsplit(store)
    if url.scheme != "s3":
        return fs.SubTreeFileSystem(store, fs.LocalFileSystem())
    (endpoint,) = parse_qs(url.query)["endpoint"]
    os.environ.update(AWS_ENDPOINT_URL=endpoint, AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1")
    duckdb_extensions.import_extension("httpfs")
    duckdb.sql(f"""CREATE SECRET (
        TYPE s3, KEY_ID '{os.environ["AWS_ACCESS_KEY_ID"]}', SECRET '{os.environ["AWS_SECRET_ACCESS_KEY"]}',
        ENDPOINT '{urlsplit(endpoint).netloc}', REGION 'us-east-1', URL_STYLE 'path', USE_SSL false)""")
    return fs.SubTreeFileSystem(url.netloc + url.path, fs.S3FileSystem(endpoint_override=endpoint))
