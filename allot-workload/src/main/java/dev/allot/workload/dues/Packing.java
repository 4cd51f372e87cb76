package dev.allot.workload.dues;

import com.google.common.primitives.Ints;
import dev.allot.workload.format.Workload.Group;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * The limits that come from tasks taking things whole. Each counts places: a peer with 8 of
 * something has two places of 3, and a task that needs 7 fills both. No schedule can fill more
 * places than there are, whatever size of place is chosen.
 */
final class Packing {
  private final Layout layout;
  private final Collection<Group> peers;

  Packing(Layout layout, Collection<Group> peers) {
    this.layout = layout;
    this.peers = peers;
  }

  List<Bottleneck> ofDevices() {
    return layout.kinds.stream()
        .flatMap(kind -> kind.needs().devices().keySet().stream())
        .distinct()
        .flatMap(
            device ->
                onPeers(
                    kind -> layout.needs(kind).devices().getOrDefault(device, 0),
                    peer -> peer.devices().getOrDefault(device, 0))
                    .stream())
        .toList();
  }

  /** Only wide tasks that cannot be slowed need whole places. */
  List<Bottleneck> ofSlots() {
    return onPeers(
        kind -> layout.needs(kind).slowable() || layout.width(kind) == 1 ? 0 : layout.width(kind),
        Group::slots);
  }

  /** A slowed task still holds all its permits. */
  List<Bottleneck> ofCaps() {
    List<Bottleneck> limits = new ArrayList<>();
    for (int node = 0; node < layout.tree.size(); node++) {
      if (Double.isFinite(layout.tree.cap(node))) {
        int capped = node;
        int[] needs =
            kinds()
                .map(
                    kind ->
                        Ints.contains(layout.tree.cappedOver(layout.kinds.get(kind).lane()), capped)
                            ? layout.width(kind)
                            : 0)
                .toArray();
        limits.addAll(places(needs, new int[] {(int) layout.tree.cap(node)}));
      }
    }
    return limits;
  }

  /** Counts places on each set of peers to which some of the tasks are bound. */
  private List<Bottleneck> onPeers(IntUnaryOperator need, ToIntFunction<Group> supply) {
    Set<List<Group>> sets = new LinkedHashSet<>();
    kinds().filter(kind -> need.applyAsInt(kind) > 0).forEach(kind -> sets.add(groupsOf(kind)));
    sets.add(
        layout.groups.stream()
            .filter(group -> sets.stream().anyMatch(set -> set.contains(group)))
            .toList());
    List<Bottleneck> limits = new ArrayList<>();
    for (List<Group> set : sets) {
      int[] needs =
          kinds()
              .map(kind -> set.containsAll(groupsOf(kind)) ? need.applyAsInt(kind) : 0)
              .toArray();
      limits.addAll(places(needs, peers.stream().filter(set::contains).mapToInt(supply).toArray()));
    }
    return limits;
  }

  /** One limit for each size of place that some kind needs. */
  private List<Bottleneck> places(int[] needs, int[] supplies) {
    return IntStream.concat(IntStream.of(1), Arrays.stream(needs).filter(need -> need > 1))
        .distinct()
        .mapToObj(
            size ->
                new Bottleneck(
                    Arrays.stream(supplies).map(supply -> supply / size).sum(),
                    kinds()
                        .mapToDouble(
                            kind -> Math.floor((double) needs[kind] / size) / layout.width(kind))
                        .toArray()))
        .toList();
  }

  private List<Group> groupsOf(int kind) {
    return layout.groups.stream().filter(layout.needs(kind)::fit).toList();
  }

  private IntStream kinds() {
    return IntStream.range(0, layout.kinds.size());
  }
}
