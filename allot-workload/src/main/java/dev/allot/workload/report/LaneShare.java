package dev.allot.workload.report;

import org.jspecify.annotations.Nullable;

/**
 * One lane over the window. Slots are means.
 *
 * @param excusedSlots the part of its shortfall that no scheduler could have made up
 * @param error service over due, less one; for a lane that the peers' CPU limited, that of starts
 * @param errorAtFinish the same, crediting each task whole as it ends
 * @param slowdownP50 its tasks' time from start to end, over their length
 */
public record LaneShare(
    String lane,
    double dueSlots,
    double servedSlots,
    double excusedSlots,
    double error,
    double errorAtFinish,
    boolean backlogged,
    boolean limitedByCpu,
    @Nullable Double slowdownP50,
    @Nullable Double slowdownP99,
    @Nullable Double startWaitP50Ms,
    @Nullable Double startWaitP99Ms,
    @Nullable Double startWaitMaxMs) {}
