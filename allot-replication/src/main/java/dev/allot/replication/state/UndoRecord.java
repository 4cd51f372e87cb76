package dev.allot.replication.state;

import dev.allot.env.Mutation;
import java.util.List;

/**
 * What one batch touched and overwrote. Its keys, with the present rows, bring another copy
 * forward. Its old values take this one back.
 *
 * @param committed the owner's committed index when it wrote the batch
 * @param overwritten each row as the batch found it, in the batch's order
 */
public record UndoRecord(long committed, List<Mutation> overwritten) {}
