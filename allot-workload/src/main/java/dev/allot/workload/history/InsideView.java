package dev.allot.workload.history;

import java.util.Set;

/**
 * What only the simulator can see of a run. Tasks go by their numbers.
 *
 * @param ordersInDoubt tasks whose orders may have reached a worker that a fault then hid
 * @param shardLost tasks that met a shard without its owner and two more of its seats
 * @param ownerMoves how often a shard changed owners between the warm-up and the end of the load
 */
public record InsideView(Set<Integer> ordersInDoubt, Set<Integer> shardLost, int ownerMoves) {}
