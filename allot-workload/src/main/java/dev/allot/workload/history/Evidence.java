package dev.allot.workload.history;

/** All that a judge is shown of one run: what the load saw, and what the peers recorded. */
public record Evidence(History history, RunLog runs) {}
