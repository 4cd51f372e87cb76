package dev.allot.node.disk;

import dev.allot.env.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The net effect of some writes, which a scan lays over what the database holds. */
final class Overlay {
  private final NavigableMap<byte[], Mutation> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Mutation> deletedRanges = new ArrayList<>();

  Overlay(List<Mutation> inOrder) {
    for (Mutation mutation : inOrder) {
      if (mutation.until() == null) {
        rows.put(mutation.key(), mutation);
      } else if (Arrays.compareUnsigned(mutation.key(), mutation.until()) < 0) {
        rows.subMap(mutation.key(), mutation.until()).clear();
        deletedRanges.add(mutation);
      }
    }
  }

  /** The fewest writes that do the same to any rows: the ranges, joined, and then the rows. */
  List<Mutation> netEffect() {
    List<Mutation> net = new ArrayList<>();
    deletedRanges.sort(Comparator.comparing(Mutation::key, Arrays::compareUnsigned));
    for (Mutation range : deletedRanges) {
      Mutation last = net.isEmpty() ? null : net.getLast();
      if (last == null || Arrays.compareUnsigned(last.until(), range.key()) < 0) {
        net.add(range);
      } else if (Arrays.compareUnsigned(last.until(), range.until()) < 0) {
        net.set(net.size() - 1, new Mutation(last.key(), null, range.until()));
      }
    }
    net.addAll(rows.values());
    return net;
  }

  /** Takes out the first put or deletion, unless it comes after a key. Null stands for the end. */
  @Nullable Mutation takeUpTo(byte @Nullable [] key) {
    boolean due =
        !rows.isEmpty() && (key == null || Arrays.compareUnsigned(rows.firstKey(), key) <= 0);
    return due ? rows.pollFirstEntry().getValue() : null;
  }

  /** The end of a deleted range that holds the key, if there is one. */
  byte @Nullable [] deletedUntil(byte[] key) {
    for (Mutation range : deletedRanges) {
      if (deletes(range, key)) {
        return range.until();
      }
    }
    return null;
  }

  static boolean deletes(Mutation range, byte[] key) {
    return Arrays.compareUnsigned(range.key(), key) <= 0
        && Arrays.compareUnsigned(key, range.until()) < 0;
  }
}
