package dev.allot.api;

/** What a lane keeps in the file store. */
public record FileUsage(String lane, long usedBytes, long quotaBytes) {}
