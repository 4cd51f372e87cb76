package dev.allot.replication;

import dev.allot.env.Mutation;
import java.util.ArrayList;
import java.util.List;

/**
 * What one batch touched, without its values. With the present rows it is enough to bring another
 * copy forward or back, so no batch is written twice.
 *
 * @param committed the owner's committed index when it wrote the batch
 * @param ranges the batch's range deletions
 */
public record Footprint(long committed, List<byte[]> keys, List<Mutation> ranges) {
  static Footprint of(long committed, List<Mutation> batch) {
    List<byte[]> keys = new ArrayList<>(batch.size());
    List<Mutation> ranges = new ArrayList<>(0);
    for (Mutation mutation : batch) {
      if (mutation.until() == null) {
        keys.add(mutation.key());
      } else {
        ranges.add(mutation);
      }
    }
    return new Footprint(committed, keys, ranges);
  }
}
