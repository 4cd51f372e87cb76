"""Checks the promises of allot with nothing but its commands and its HTTP interface."""
