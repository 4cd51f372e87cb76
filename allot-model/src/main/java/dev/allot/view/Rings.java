package dev.allot.view;

import dev.allot.env.PeerId;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Who watches whom. The stable members that are not suspect stand on four rings, each in another
 * random order, and a peer's neighbours are the next ones either way on each. That gives every peer
 * about eight links in a well-connected graph, and a join or a removal changes only a few of them.
 */
final class Rings {
  private static final int COUNT = 4;

  /** Ids are random, so each quarter of their bits gives an order of its own. */
  private static final int ROTATION_BITS = Long.SIZE / COUNT;

  static final Rings EMPTY = new Rings(new long[COUNT][0]);

  private final long[][] positions;

  private Rings(long[][] positions) {
    this.positions = positions;
  }

  /** These rings without some ids, and then with others. */
  Rings replace(long[] dropped, long[] added) {
    long[][] next = new long[COUNT][];
    Arrays.setAll(
        next, ring -> SortedLongs.replace(positions[ring], on(ring, dropped), on(ring, added)));
    return new Rings(next);
  }

  private static long[] on(int ring, long[] ids) {
    return Arrays.stream(ids).map(id -> Long.rotateLeft(id, ring * ROTATION_BITS)).toArray();
  }

  Set<PeerId> neighbours(PeerId id) {
    Set<PeerId> found = new LinkedHashSet<>();
    int size = positions[0].length;
    // Rings this small repeat neighbours, which could leave a peer with a single observer.
    if (size <= 2 * COUNT + 1) {
      Arrays.stream(positions[0]).mapToObj(PeerId::new).forEach(found::add);
      found.remove(id);
      return found;
    }
    for (int ring = 0; ring < COUNT; ring++) {
      int index =
          Arrays.binarySearch(positions[ring], Long.rotateLeft(id.bits(), ring * ROTATION_BITS));
      int after = index >= 0 ? index + 1 : -index - 1;
      int before = index >= 0 ? index - 1 : after - 1;
      found.add(at(ring, before));
      found.add(at(ring, after));
    }
    return found;
  }

  private PeerId at(int ring, int index) {
    long position = positions[ring][Math.floorMod(index, positions[ring].length)];
    return new PeerId(Long.rotateRight(position, ring * ROTATION_BITS));
  }
}
