package dev.allot.view.plan;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** How many seats a pool's sets should have. See journal/five-seats.md. */
final class SetWidth {
  private static final int ZONES = 3;
  private static final int SEATS_A_ZONE = 2;

  private SetWidth() {}

  /** {@code zoneOf} gives a peer's outer zone, which is empty if it counts as having none. */
  static int of(Collection<Member> members, List<Member> fit, Function<Member, String> zoneOf) {
    long machines = fit.stream().map(member -> member.address().host()).distinct().count();
    // On three machines two of four seats would share one, and a commit could miss a machine.
    if (machines == ReplicaSet.COPIES || fit.size() < ReplicaSet.USUAL_SEATS) {
      return ReplicaSet.COPIES;
    }
    Function<Member, Object> place =
        member -> machines == 1 ? member.id() : member.address().host();
    // Suspects count here, or each of them would take a seat from every set of a small pool.
    List<Integer> built =
        seatsByZone(
            members.stream()
                .filter(member -> member.state() != Member.State.DRAINING || member.stopping()),
            zoneOf,
            place);
    int fillable = seatsByZone(fit.stream(), zoneOf, place).stream().mapToInt(seats -> seats).sum();
    return built.equals(Collections.nCopies(ZONES, SEATS_A_ZONE))
            && fillable >= ReplicaSet.MOST_SEATS
        ? ReplicaSet.MOST_SEATS
        : ReplicaSet.USUAL_SEATS;
  }

  /** How many seats of one set each zone could take. */
  private static List<Integer> seatsByZone(
      Stream<Member> peers, Function<Member, String> zoneOf, Function<Member, Object> place) {
    SetMultimap<String, Object> places = LinkedHashMultimap.create();
    peers.forEach(peer -> places.put(zoneOf.apply(peer), place.apply(peer)));
    places.removeAll("");
    return places.asMap().values().stream()
        .map(zone -> Math.min(SEATS_A_ZONE, zone.size()))
        .toList();
  }
}
