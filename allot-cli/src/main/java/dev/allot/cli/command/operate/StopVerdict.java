package dev.allot.cli.command.operate;

import com.google.common.collect.Maps;
import dev.allot.api.Peers;
import dev.allot.api.Stops;
import dev.allot.cli.output.PeerText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Whether a peer was seen to do as it was asked. That it is missing proves nothing. */
record StopVerdict(boolean failed, String remark) {
  static final StopVerdict DONE = new StopVerdict(false, "");

  private static final Set<String> STAGES_OF_AN_EXIT =
      Set.of("granted", "away", "trial", "failing");

  /** A worker that comes back with another token has a new disk, at its old address. */
  static Function<Peers.Peer, Peers.@Nullable Peer> successors(List<Peers.Peer> members) {
    Map<String, Peers.Peer> byDisk = Maps.uniqueIndex(members, Peers.Peer::disk);
    Map<List<String>, Peers.Peer> byPlace = new HashMap<>();
    members.stream()
        .filter(Peers.Peer::workerOnly)
        .forEach(worker -> byPlace.put(List.of(worker.host(), worker.address()), worker));
    return asked ->
        byDisk.getOrDefault(
            asked.disk(),
            asked.workerOnly() ? byPlace.get(List.of(asked.host(), asked.address())) : null);
  }

  static StopVerdict ofRestart(
      Peers.Peer asked,
      Stops.@Nullable Stop lastSeen,
      Peers.@Nullable Peer now,
      boolean drainsExcused) {
    if (now == null) {
      return lastSeen != null && lastSeen.fellSilent()
          ? silent(asked)
          : missing(asked, drainsExcused);
    }
    boolean exited =
        now.restartedAtMs() != null
            || (lastSeen != null && STAGES_OF_AN_EXIT.contains(lastSeen.stage()));
    if (exited && !now.id().equals(asked.id())) {
      return DONE;
    }
    return now.state().equals("draining")
        ? of(asked, !(drainsExcused && asked.workerOnly()), "is draining, and was not restarted.")
        : of(
            asked,
            true,
            "was not seen to restart. Its restart was called off, or lost while it was cut off.");
  }

  static StopVerdict ofStop(Peers.Peer asked, Stops.@Nullable Stop listed, boolean wasListed) {
    if (listed != null && listed.fellSilent()) {
      return silent(asked);
    }
    return listed != null || (!wasListed && asked.state().equals("left"))
        ? of(asked, false, "is out of the pool. Keep its data folder.")
        : of(
            asked,
            true,
            "may still run. Its stop was called off, or it was restarted, drained or cut off.");
  }

  static StopVerdict ofPoolStop(
      Peers.Peer asked, Stops.@Nullable Stop listed, boolean drainsExcused) {
    if (listed == null) {
      return missing(asked, drainsExcused);
    }
    return listed.fellSilent() || listed.restart()
        ? of(
            asked,
            true,
            "was out of the pool or out of reach just then, and may still run. Stop it on its machine.")
        : DONE;
  }

  private static StopVerdict silent(Peers.Peer asked) {
    return of(
        asked,
        true,
        "was removed for silence, and may still run. Its request waits for it, unless you run `allot stops cancel HOST`.");
  }

  /** A fleet's workers leave all the time, and nobody has named this one. */
  private static StopVerdict missing(Peers.Peer asked, boolean drainsExcused) {
    boolean expected = asked.workerOnly() || asked.state().equals("draining");
    return of(asked, !(drainsExcused && expected), "is no longer a member.");
  }

  private static StopVerdict of(Peers.Peer peer, boolean failed, String what) {
    return new StopVerdict(failed, PeerText.name(peer) + " " + what);
  }
}
