package dev.allot.gateway.pool;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Upgrade;
import dev.allot.env.Release;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far an upgrade has come in a view. An excerpt can tell only that it is unfinished. */
final class UpgradeProgress {
  private static final int MOST_NAMED = 3;

  private final View view;

  /** The highest level that any member speaks. */
  private final int goal;

  private final List<Member> behind;

  UpgradeProgress(View view) {
    this.view = view;
    goal =
        view.members().stream()
            .mapToInt(peer -> peer.release().highestLevel())
            .reduce(view.level(), Math::max);
    behind = view.members().stream().filter(peer -> !peer.release().speaks(goal)).toList();
  }

  boolean hasALevelToRaise() {
    return goal > view.level();
  }

  /** The level to raise. It throws an {@link ApiException} unless every member speaks it. */
  int requireSpokenGoal() {
    if (!behind.isEmpty()) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "the pool stays at level %d, as %s; upgrade or drain each, and try again"
              .formatted(view.level(), whoIsBehind()));
    }
    return goal;
  }

  /** What is left to do, in sentences, or null. */
  @Nullable String unfinished() {
    if (!hasALevelToRaise()) {
      List<String> names =
          view.members().stream().map(peer -> peer.release().name()).distinct().sorted().toList();
      return names.size() < 2
          ? null
          : "The members run different releases: %s. `allot upgrade status` lists them."
              .formatted(String.join(", ", names));
    }
    if (view.isExcerpt()) {
      return "The upgrade is unfinished. `allot upgrade status` says what is left.";
    }
    return behind.isEmpty()
        ? "The upgrade is unfinished. Every member speaks level %d, so run `allot upgrade finish` once you will not go back. Until then new options are refused."
            .formatted(goal)
        : "The upgrade is unfinished, as %s. Upgrade each, and then run `allot upgrade finish`."
            .formatted(whoIsBehind());
  }

  private String whoIsBehind() {
    int unnamed = behind.size() - MOST_NAMED;
    return "%s%s cannot speak level %d"
        .formatted(
            behind.stream()
                .map(Member::name)
                .sorted()
                .limit(MOST_NAMED)
                .collect(Collectors.joining(", ")),
            unnamed > 0 ? " and %,d more".formatted(unnamed) : "",
            goal);
  }

  Upgrade report() {
    List<Member> absent =
        view.gone().stream()
            .filter(peer -> peer.stopping() || peer.state() == Member.State.SUSPECT)
            .toList();
    List<Upgrade.Group> groups =
        Stream.concat(view.members().stream(), absent.stream())
            .map(Member::release)
            .distinct()
            .sorted(Comparator.comparingInt(Release::highestLevel).thenComparing(Release::name))
            .map(
                release ->
                    new Upgrade.Group(
                        release.name(),
                        release.lowestLevel(),
                        release.highestLevel(),
                        namesOn(release, view.members()),
                        namesOn(release, absent)))
            .toList();
    return new Upgrade(
        view.level(), hasALevelToRaise() && behind.isEmpty() ? goal : null, groups, unfinished());
  }

  private static List<String> namesOn(Release release, Collection<Member> peers) {
    return peers.stream()
        .filter(peer -> peer.release().equals(release))
        .map(Member::name)
        .sorted()
        .toList();
  }
}
