package dev.allot.workload.report;

/**
 * One lane's due and service, as mean slots over the window.
 *
 * @param error service over due, less one
 * @param errorAtFinish the same, crediting each task whole as it ends
 */
public record LaneShare(
    String lane,
    double dueSlots,
    double servedSlots,
    double error,
    double errorAtFinish,
    boolean backlogged) {}
