package dev.allot.scheduler.decider;

import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.scheduler.Ring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which peer decides for each lane, by consistent hashing with bounded loads. Lanes under one cap
 * share a peer, so that it can count the cap exactly. Peers whose views differ may disagree for a
 * moment, which costs only fairness.
 */
public final class DeciderRing {
  private static final double LOAD_BOUND = 1.25;

  private final List<PeerId> candidates;
  private final long version;
  private final @Nullable PeerId[] deciders;
  private final int[] families;

  public DeciderRing(LaneTree tree, List<PeerId> candidates) {
    this.candidates = candidates;
    version = tree.version();
    deciders = new PeerId[tree.size()];
    families = new int[tree.size()];
    Map<Integer, List<Integer>> members = new TreeMap<>();
    for (Lane lane : tree.all()) {
      if (!lane.shards().isEmpty()) {
        List<Lane> caps = tree.capsOn(lane.id());
        families[lane.id()] =
            caps.stream()
                .min(Comparator.comparingInt(cap -> cap.path().length()))
                .orElse(lane)
                .id();
        members.computeIfAbsent(families[lane.id()], _ -> new ArrayList<>()).add(lane.id());
      }
    }
    List<PeerId> peers =
        candidates.stream().sorted(Comparator.comparingLong(DeciderRing::pointOf)).toList();
    if (peers.isEmpty()) {
      return;
    }
    long[] points = peers.stream().mapToLong(DeciderRing::pointOf).toArray();
    int[] loads = new int[points.length];
    double most = Math.ceil(LOAD_BOUND * members.size() / points.length);
    members.forEach(
        (family, lanes) -> {
          int found = Arrays.binarySearch(points, Ring.pointOf(tree.get(family).path()));
          int place = (found < 0 ? -found - 1 : found) % points.length;
          while (loads[place] >= most) {
            place = (place + 1) % points.length;
          }
          loads[place]++;
          for (int lane : lanes) {
            deciders[lane] = peers.get(place);
          }
        });
  }

  /** Whether it would be the same if it were made anew from these. */
  boolean follows(LaneTree tree, List<PeerId> peers) {
    return version == tree.version() && deciders.length == tree.size() && candidates.equals(peers);
  }

  /** Null if this view does not have the lane. */
  public @Nullable PeerId of(int lane) {
    return lane < deciders.length ? deciders[lane] : null;
  }

  /** The highest capped node at or above the lane, or else the lane itself. */
  int familyOf(int lane) {
    return lane < families.length ? families[lane] : lane;
  }

  int peers() {
    return candidates.size();
  }

  private static long pointOf(PeerId peer) {
    return Ring.pointOf(peer.toString());
  }
}
