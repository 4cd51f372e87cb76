package dev.allot.dispatch;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import java.util.ArrayList;
import java.util.List;

/**
 * Spreads load reports among the owners. Each sends its own to a few relays, and reads everyone's
 * from the relays in turn. So an owner's messages do not grow with their number, and a relay that
 * falls silent only makes some news a period later.
 */
final class Gossip {
  private static final int RELAYS = 3;
  private static final long IDLE_PERIOD_MS = 1_000;

  private final Context context;
  private final Router router;
  private final LoadTable loadTable;
  private long sentAtMs;
  private int turn;
  private boolean answered;

  Gossip(Context context, Router router, LoadTable loadTable) {
    this.context = context;
    this.router = router;
    this.loadTable = loadTable;
  }

  /**
   * Posts this owner's report on its own board, and sends it on if one is due. Answers whether a
   * relay's reports can be expected.
   */
  boolean publish(DispatchMessage.LoadReport report, boolean poolIdle) {
    loadTable.post(context.self(), report, 0);
    boolean idle = poolIdle && report.lanes().isEmpty();
    if (idle && context.loop().nowMs() - sentAtMs < IDLE_PERIOD_MS) {
      return true;
    }
    sentAtMs = context.loop().nowMs();
    List<PeerId> relays =
        router.owners().stream()
            .filter(router::answers)
            .limit(RELAYS)
            .filter(relay -> !relay.equals(context.self()))
            .toList();
    relays.forEach(relay -> router.send(relay, report));
    if (!relays.isEmpty()) {
      turn = (turn + 1) % relays.size();
      router.send(relays.get(turn), new DispatchMessage.AskForReports());
    }
    boolean expected = answered;
    answered = false;
    return expected;
  }

  void receive(DispatchMessage.Reports relayed) {
    answered = true;
    for (DispatchMessage.Reports.Heard heard : relayed.reports()) {
      if (!heard.owner().equals(context.self())) {
        loadTable.post(heard.owner(), heard.report(), heard.ageMs());
      }
    }
  }

  /** Passes on only what it has heard, so that all the reports in an answer are about as late. */
  void answer(PeerId asker) {
    long nowMs = context.loop().nowMs();
    List<DispatchMessage.Reports.Heard> reports = new ArrayList<>();
    for (LoadTable.Notice notice : loadTable.notices()) {
      if (!notice.owner().equals(context.self())) {
        reports.add(
            new DispatchMessage.Reports.Heard(
                notice.owner(), nowMs - notice.heardAtMs(), notice.report()));
      }
    }
    router.send(asker, new DispatchMessage.Reports(reports));
  }
}
