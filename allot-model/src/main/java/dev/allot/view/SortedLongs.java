package dev.allot.view;

import java.util.Arrays;

/** Sets of numbers as sorted arrays, which a few changes turn into the next without a sort. */
final class SortedLongs {
  private SortedLongs() {}

  /**
   * A new set without the dropped numbers, and then with the added ones. Those two may come in any
   * order, and a number may be added only if it is new or dropped.
   */
  static long[] replace(long[] sorted, long[] dropped, long[] added) {
    return insert(drop(sorted, dropped), added);
  }

  private static long[] drop(long[] sorted, long[] dropped) {
    int[] gaps =
        Arrays.stream(dropped)
            .mapToInt(number -> Arrays.binarySearch(sorted, number))
            .filter(index -> index >= 0)
            .distinct()
            .sorted()
            .toArray();
    long[] kept = new long[sorted.length - gaps.length];
    int from = 0;
    for (int passed = 0; passed <= gaps.length; passed++) {
      int to = passed < gaps.length ? gaps[passed] : sorted.length;
      System.arraycopy(sorted, from, kept, from - passed, to - from);
      from = to + 1;
    }
    return kept;
  }

  private static long[] insert(long[] sorted, long[] added) {
    long[] merged = new long[sorted.length + added.length];
    int from = 0;
    int inserted = 0;
    for (long number : Arrays.stream(added).sorted().toArray()) {
      int to = -Arrays.binarySearch(sorted, number) - 1;
      System.arraycopy(sorted, from, merged, from + inserted, to - from);
      merged[to + inserted] = number;
      inserted++;
      from = to;
    }
    System.arraycopy(sorted, from, merged, from + inserted, sorted.length - from);
    return merged;
  }
}
