"""Makes up a file of sales for each month, in which every figure follows from the row's number."""

from pathlib import Path

import duckdb

ROWS = 500_000

Path("sales").mkdir(exist_ok=True)
for month in range(1, 13):
    rows = duckdb.sql(
        "SELECT n * n % 10007 AS customer, n % 997 AS cents FROM range(?, ?) AS sale(n)",
        params=[(month - 1) * ROWS, month * ROWS],
    )
    rows.write_parquet(f"sales/{month}.parquet")
