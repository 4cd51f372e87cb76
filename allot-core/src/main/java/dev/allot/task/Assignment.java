package dev.allot.task;

import dev.allot.api.TaskRequest;
import java.util.List;

/**
 * A committed claim, as its worker is told of it.
 *
 * @param claim grows with each claim of the shard
 * @param loans the serials of the slots that it takes
 * @param allowanceMs the escrow that comes with it
 */
public record Assignment(
    TaskRef task,
    long claim,
    int attempt,
    TaskRequest request,
    List<Long> loans,
    long allowanceMs) {}
