package dev.allot.dispatch;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Tells other owners of a sharp change in this one's need, ahead of its next report. */
final class LoanRequests {
  private static final long URGENT_GAP_MS = 20;
  private static final long OWED_GAP_MS = 200;

  /** So that the requests do not hold up the write that caused them. */
  private static final long MIN_DELAY_MS = 2;

  private final Context context;
  private final Router router;
  private final Reporter reporter;
  private Need present = Need.NONE;
  private Need told = Need.NONE;
  private long toldAtMs;
  private boolean pending;

  LoanRequests(Context context, Router router, Reporter reporter) {
    this.context = context;
    this.router = router;
    this.reporter = reporter;
  }

  void update(Need need) {
    present = need;
    boolean urgent = need.urgent() != told.urgent() || need.promptSlots() > 0 || !told.any();
    long delayMs = toldAtMs + (urgent ? URGENT_GAP_MS : OWED_GAP_MS) - context.loop().nowMs();
    if (!pending && delayMs <= URGENT_GAP_MS && need.farFrom(told)) {
      pending = true;
      context.loop().afterMs(Math.max(MIN_DELAY_MS, delayMs), this::tell);
    }
  }

  private void tell() {
    pending = false;
    if (present.farFrom(told)) {
      // Those who heard of the last need must hear that it is over.
      List<PeerId> hearers = nextOwners(Math.max(present.hearers(), told.hearers()));
      DispatchMessage.RequestLoans request = reporter.request();
      hearers.forEach(owner -> router.send(owner, request));
      toldAtMs = context.loop().nowMs();
      told = present;
    }
  }

  private List<PeerId> nextOwners(long count) {
    List<PeerId> owners = new ArrayList<>(router.owners());
    Collections.rotate(owners, -owners.indexOf(context.self()));
    return owners.stream()
        .filter(owner -> !owner.equals(context.self()) && router.answers(owner))
        .limit(count)
        .toList();
  }
}
