"""Adds up what all the map tasks found for one part of the customers."""

import sys

from totals import by_customer

by_customer(sys.argv[1]).order("customer").write_csv("totals.csv", header=False)
