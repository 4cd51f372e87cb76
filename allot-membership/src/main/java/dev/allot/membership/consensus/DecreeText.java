package dev.allot.membership.consensus;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.view.AgreedView;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** A decree in words, for the log of the peer that proposed it. */
final class DecreeText {
  private static final int MAX_NAMED = 8;

  private DecreeText() {}

  /** Empty if the members stay as they are. */
  static Optional<String> describe(Decree decree, AgreedView before) {
    Map<String, List<Address>> byVerb = new LinkedHashMap<>();
    for (PeerId id : decree.removed()) {
      Address address = requireNonNull(before.member(id)).address();
      byVerb.computeIfAbsent("removes", _ -> new ArrayList<>()).add(address);
    }
    for (Member member : decree.members()) {
      byVerb.computeIfAbsent(verb(member, before), _ -> new ArrayList<>()).add(member.address());
    }
    return byVerb.entrySet().stream()
        .map(change -> change.getKey() + " " + name(change.getValue()))
        .reduce((first, second) -> first + " and " + second)
        .map(changes -> "epoch " + decree.epoch() + " " + changes);
  }

  private static String verb(Member member, AgreedView before) {
    Member earlier = before.member(member.id());
    if (earlier != null
        && earlier.plannedStop().stage() != member.plannedStop().stage()
        && member.state() != Member.State.SUSPECT) {
      return switch (member.plannedStop().stage()) {
        case NONE -> "ends the planned stop of";
        case FAILING -> "holds the restarts for the failure of";
        case QUEUED -> "queues the stop of";
        case FINISHING -> "gives a turn to stop to";
        case READY -> "holds the stop of";
        case GRANTED -> "grants leave to stop to";
      };
    }
    if (earlier != null && earlier.state() == member.state()) {
      if (earlier.stopping() != member.stopping()) {
        return "notes the stop of";
      }
      if (earlier.probation() != member.probation()) {
        return switch (member.probation()) {
          case SILENT -> "passes over the silent";
          case ANSWERING -> "gives tasks again to";
          case NONE -> "ends the probation of";
        };
      }
      if (!Objects.equals(earlier.relief(), member.relief())) {
        return member.resting()
            ? "relieves the slow"
            : member.relieved() ? "tries one more shard on" : "gives all duties back to";
      }
      if (earlier.cordoned() == member.cordoned()) {
        return "notes the accounts of";
      }
      return member.cordoned() ? "cordons" : "uncordons";
    }
    return switch (member.state()) {
      case UP -> earlier == null ? "admits" : "restores";
      case SUSPECT -> "suspects";
      case DRAINING -> member.stopping() ? "notes the stop of" : "drains";
    };
  }

  private static String name(List<Address> peers) {
    return peers.size() > MAX_NAMED ? peers.size() + " peers" : peers.toString();
  }
}
