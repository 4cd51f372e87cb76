package dev.allot.worker;

import dev.allot.env.Context;
import dev.allot.env.Runner;
import dev.allot.lane.Lane;
import dev.allot.routing.Router;
import dev.allot.task.Assignment;
import dev.allot.task.Shape;
import dev.allot.view.AccountsRefused;
import dev.allot.view.Amendment;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which of the pool's Unix accounts this peer can run tasks as, and keeps the view told,
 * so that tasks are placed where they can run. Accounts and groups change under a running peer. It
 * tells in the same way whether the peer reaches the file store, and can run images.
 */
public final class HostAccounts {
  private static final long CHECK_EVERY_MS = 1_000;

  private final Context context;
  private final Runner runner;
  private final Router router;
  private final Consumer<Amendment> propose;

  /** An account stays here when its token is revoked, as its tasks may still wait. */
  private final SortedSet<String> known = new TreeSet<>();

  private Set<String> usable = new HashSet<>();
  private long revision = -1;
  private boolean checking;

  /** A pool whose tasks bring no files spends no view on them. */
  private boolean fileStoreWanted;

  private boolean imagesWanted;

  public HostAccounts(Context context, Runner runner, Router router, Consumer<Amendment> propose) {
    this.context = context;
    this.runner = runner;
    this.router = router;
    this.propose = propose;
    checkLater();
  }

  void viewChanged() {
    PoolConfig poolConfig = router.view().poolConfig();
    if (poolConfig.revision() != revision) {
      revision = poolConfig.revision();
      learn(
          Stream.concat(
                  poolConfig.tokens().stream().map(PoolConfig.TeamToken::account),
                  poolConfig.lanes().all().stream().map(Lane::account))
              .filter(Objects::nonNull)
              .toList());
    }
  }

  /** False also until the host has been asked about the task's account. */
  boolean allow(Assignment assignment) {
    if (assignment.spec().process().image() != null) {
      imagesWanted = true;
      if (!runner.runsImages()) {
        return false;
      }
    }
    if (assignment.spec().process().needsFileStore()) {
      fileStoreWanted = true;
      if (!runner.reachesFileStore()) {
        return false;
      }
    }
    String account = accountOf(assignment);
    if (account == null || usable.contains(account)) {
      return true;
    }
    learn(List.of(account));
    return false;
  }

  /** A launch has found the task's account gone, before the next check could. */
  void lost(Assignment assignment) {
    usable.remove(accountOf(assignment));
    check();
  }

  private static @Nullable String accountOf(Assignment assignment) {
    return Shape.of(assignment.spec()).inLaneOf(assignment.team().account()).account();
  }

  private void learn(List<String> accounts) {
    if (known.addAll(accounts)) {
      check();
    }
  }

  private void checkLater() {
    context
        .loop()
        .afterMs(
            CHECK_EVERY_MS,
            () -> {
              check();
              checkLater();
            });
  }

  private void check() {
    fileStoreWanted |= !runner.reachesFileStore() && runner.outputAwaitsFileStore();
    Member self = router.view().member(context.self());
    if (checking
        || (known.isEmpty() && !fileStoreWanted && !imagesWanted)
        || self == null
        || self.slots() == 0) {
      return;
    }
    checking = true;
    List<String> asked = List.copyOf(known);
    // The loop drops the answer if this incarnation has ended meanwhile.
    runner.checkAccounts(
        asked, refused -> context.loop().afterMs(0, () -> checked(asked, refused)));
  }

  private void checked(List<String> asked, List<String> accounts) {
    checking = false;
    List<String> refused = new ArrayList<>(accounts);
    if (fileStoreWanted && !runner.reachesFileStore()) {
      refused.add(Member.FILE_STORE);
    }
    if (imagesWanted && !runner.runsImages()) {
      refused.add(Member.IMAGES);
    }
    usable = new HashSet<>(asked);
    refused.forEach(usable::remove);
    Member self = router.view().member(context.self());
    if (self != null && !self.refusedAccounts().equals(refused)) {
      propose.accept(new AccountsRefused(context.self(), refused));
    }
    if (known.size() > asked.size()) {
      check();
    }
  }
}
