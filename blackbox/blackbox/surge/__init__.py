"""Benchmarks of a small lane's waits, on a pool of its own, while other teams flood the peers."""
