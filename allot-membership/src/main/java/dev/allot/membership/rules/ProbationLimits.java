package dev.allot.membership.rules;

import dev.allot.env.PeerId;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import dev.allot.view.Member.Probation;
import dev.allot.view.ProbationChange;
import dev.allot.view.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps most of the pool off probation, or its duties would crowd onto the rest. */
final class ProbationLimits {
  /** A lossy link can deliver a release long after its peer has relapsed. Its sender asks anew. */
  private static final long RELEASE_LIFE_MS = 5000;

  private final AgreedView base;
  private final ViewDraft draft;
  private @Nullable Long roomForWorkers;

  ProbationLimits(AgreedView base, ViewDraft draft) {
    this.base = base;
    this.draft = draft;
  }

  /** The members that the change may alter, as they will then be. */
  List<Member> allowed(ProbationChange change, long wallMs) {
    if (change.stage() != Probation.SILENT && wallMs - change.wallMs() > RELEASE_LIFE_MS) {
      return List.of();
    }
    List<Member> altered = new ArrayList<>();
    List<Member> newlySilent = new ArrayList<>();
    for (PeerId id : change.members()) {
      Member peer = draft.member(id);
      if (peer == null || peer.probation() == change.stage()) {
        continue;
      }
      boolean begins = change.stage() == Probation.SILENT;
      if (peer.onProbation() || (begins && peer.workerOnly() && takeRoomForAWorker())) {
        altered.add(peer.on(change.stage()));
      } else if (begins && !peer.workerOnly()) {
        newlySilent.add(peer.on(Probation.SILENT));
      }
    }
    if (!newlySilent.isEmpty()) {
      altered.addAll(withRoomMade(newlySilent, change));
    }
    return altered;
  }

  /** Those that answer again give way to the silent, and those in a failing zone do so last. */
  private List<Member> withRoomMade(List<Member> silent, ProbationChange change) {
    List<Member> stable =
        base.roster().stable().stream()
            .map(peer -> draft.member(peer.id()))
            .filter(Objects::nonNull)
            .toList();
    long excess =
        stable.stream().filter(Member::onProbation).count()
            + silent.size()
            - (stable.size() - 1) / 2;
    List<Member> released =
        stable.stream()
            .filter(peer -> peer.probation() == Probation.ANSWERING)
            .filter(peer -> !change.members().contains(peer.id()))
            .sorted(
                Comparator.comparing(
                    Member::zone,
                    Comparator.comparing(Zones.failing(stable, Member::onProbation)::test)))
            .limit(Math.max(0, excess))
            .map(peer -> peer.on(Probation.NONE))
            .toList();
    return released.size() < excess
        ? List.of()
        : Stream.concat(silent.stream(), released.stream()).toList();
  }

  private boolean takeRoomForAWorker() {
    if (roomForWorkers == null) {
      List<Member> workers = base.members().stream().filter(Member::workerOnly).toList();
      roomForWorkers =
          Probation.few(workers.size()) - workers.stream().filter(Member::silent).count();
    }
    roomForWorkers--;
    return roomForWorkers >= 0;
  }
}
