package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a listing of jobs. It may be short, or empty, and still not be the last.
 *
 * @param next the cursor from which to read on; null on the last page
 */
public record JobPage(List<Job> jobs, @Nullable String next) {}
