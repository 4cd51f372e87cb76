"""Sums one file of sales, and splits the customers among the reducers."""

import sys

from totals import by_customer

PARTS = 4

totals = by_customer(sys.argv[1])
for part in range(PARTS):
    totals.filter(f"customer % {PARTS} = {part}").write_parquet(f"part-{part}.parquet")
