package dev.allot.api;

import java.util.List;

/** Finished tasks, and the cursor from which to read on. */
public record ResultPage(List<Task> tasks, String next) {}
