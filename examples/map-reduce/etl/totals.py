"""What both stages do."""

import duckdb


def by_customer(files: str) -> duckdb.DuckDBPyRelation:
    duckdb.execute("SET threads = 1")
    return duckdb.read_parquet(files).aggregate("customer, sum(cents)::BIGINT AS cents")
