package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link JobRerun}.
 *
 * @param job the new job's name
 * @param tasks how many tasks it repeats in all. If there are none, no job was made.
 * @param next the cursor with which to call again; null once all the tasks are stored
 */
public record RerunProgress(String job, long tasks, @Nullable String next) {}
