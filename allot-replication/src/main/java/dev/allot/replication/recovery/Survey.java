package dev.allot.replication.recovery;

import com.google.common.collect.Iterables;
import dev.allot.env.PeerId;
import dev.allot.replication.state.Lapses;
import dev.allot.replication.state.Position;
import dev.allot.replication.state.ReplicaState;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a new owner can conclude from the disks that have answered it.
 *
 * <p>A batch commits on three disks, so it is on any one of a set of three, on one of any two of
 * four, and on one of any three of five. That many witnesses therefore end their term, and hold
 * every committed batch. A witness still has all that it synced, which is certain only of the very
 * incarnation that was seated. The term's owner is enough by itself, as no batch exists that it did
 * not write. After restarts any two disks may be old ones, so all must be heard. The exception is a
 * disk that is known to be lost: an operator has said so, or a new disk has joined under its node
 * id and answers in its place.
 *
 * @param bestAway the seats whose disks have had the best of what is left, and do not answer now
 */
record Survey(ReplicaSet set, List<Report> reports, List<Seat> bestAway) {
  /** One disk's answer. */
  record Report(Member member, ReplicaState copy, Lapses lapses) {
    boolean from(Seat seat) {
      return member.id().equals(seat.id());
    }

    /** A folder whose other files were damaged has a new id, but its store shows what it is. */
    boolean isIntact(Seat seat, long term) {
      return lapses.sameDiskSince(term)
          && (member.disk() == seat.disk() || copy.vouched().term() >= term);
    }
  }

  /** A whole copy that another can bring forward. */
  record Merge(Report history, Report news) {}

  /** The state that holds every committed batch, once no set is left unsealed. */
  Position highest() {
    return reports.stream()
        .map(report -> report.copy().vouched())
        .max(Comparator.naturalOrder())
        .orElse(Position.ZERO);
  }

  /** Whoever wrote in a term had sealed all before it, so those sets need not be heard. */
  List<ReplicaSet.Earlier> unsealed() {
    long from = highest().term();
    return set.earlier().stream().filter(old -> old.term() >= from && !sealed(old)).toList();
  }

  /** Whether the disks are all older than a term that is known to have written. */
  boolean outdated() {
    return highest().term() < set.wholeTerm();
  }

  /** Whether no incarnation of any earlier set has answered. */
  boolean onlyRestarted() {
    Set<PeerId> answered =
        reports.stream().map(report -> report.member().id()).collect(Collectors.toSet());
    return !set.earlier().isEmpty()
        && set.earlier().stream()
            .flatMap(old -> old.seats().stream())
            .noneMatch(seat -> answered.contains(seat.id()));
  }

  /** The seats of one set that no disk has answered for, and that are not forgotten. */
  List<Seat> unheard(List<Seat> seats) {
    Set<Seat> heard = match(seats).keySet();
    return seats.stream().filter(seat -> !seat.forgotten() && !heard.contains(seat)).toList();
  }

  /** The whole copy that is furthest on. */
  Optional<Report> bestWhole() {
    return furthestFirst()
        .filter(report -> report.copy().whole() && report.copy().exact())
        .findFirst();
  }

  /** The disks that a forced recovery would go on from, were all of them to answer. */
  List<Long> bestDisks() {
    Stream<Report> sources =
        Stream.concat(
            bestWhole().filter(best -> !best.copy().position().equals(Position.ZERO)).stream(),
            merge().stream().flatMap(merge -> Stream.of(merge.history(), merge.news())));
    return Stream.concat(
            bestAway().stream().map(Seat::disk), sources.map(report -> report.member().disk()))
        .distinct()
        .sorted()
        .toList();
  }

  /** A step towards a whole copy of the newest writes, when only partial copies have them. */
  Optional<Merge> merge() {
    return furthestFirst()
        .filter(news -> news.copy().exact() && !news.copy().whole())
        .flatMap(news -> furthestFirst().map(history -> new Merge(history, news)))
        .filter(merge -> possible(merge.history().copy(), merge.news().copy()))
        .findFirst();
  }

  /**
   * A step that brings a replica's old but whole copy nearer to the best one. Without it that copy
   * would be discarded, and the history would for a while lie on one disk fewer.
   */
  Optional<Merge> rescue(Report best) {
    return reports.stream()
        .filter(history -> set.seated(history.member().id()))
        .filter(history -> history.copy().patchableFrom(best.copy()) == null)
        .flatMap(history -> furthestFirst().map(news -> new Merge(history, news)))
        .filter(merge -> merge.news().copy().exact())
        .filter(merge -> possible(merge.history().copy(), merge.news().copy()))
        .findFirst();
  }

  private static boolean possible(ReplicaState history, ReplicaState news) {
    return history.whole()
        && news.position().after(history.vouched())
        && history.patchableFrom(news) != null;
  }

  private Stream<Report> furthestFirst() {
    return reports.stream()
        .sorted(Comparator.comparing((Report report) -> report.copy().position()).reversed());
  }

  private boolean sealed(ReplicaSet.Earlier old) {
    long term = old.term();
    int needed = old.seats().size() - ReplicaSet.COPIES + 1;
    long witnesses =
        old.seats().stream()
            .filter(seat -> any(report -> report.from(seat) && report.lapses().unbrokenSince(term)))
            .count();
    Map<Seat, Report> heard = match(old.seats());
    long intact =
        heard.entrySet().stream()
            .filter(each -> each.getValue().isIntact(each.getKey(), term))
            .count();
    Seat owner = old.seats().getFirst();
    return witnesses >= needed
        || any(report -> report.from(owner) && report.lapses().faultlessSince(term))
        || (intact >= needed && unheard(old.seats()).isEmpty());
  }

  /** Gives seats and reports to each other one to one, each seat's own disk first. */
  private Map<Seat, Report> match(List<Seat> seats) {
    Map<Seat, Report> matched = new HashMap<>();
    List<Report> free = new ArrayList<>(reports);
    for (ToLongFunction<Seat> disk : List.<ToLongFunction<Seat>>of(Seat::disk, Seat::replacement)) {
      for (Seat seat : seats) {
        int at =
            Iterables.indexOf(free, report -> report.member().disk() == disk.applyAsLong(seat));
        if (at >= 0 && !matched.containsKey(seat)) {
          matched.put(seat, free.remove(at));
        }
      }
    }
    return matched;
  }

  private boolean any(Predicate<Report> test) {
    return reports.stream().anyMatch(test);
  }
}
