package dev.allot.dispatch;

import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.scheduler.decider.DeciderMail;
import dev.allot.scheduler.decider.PartOrder;
import dev.allot.scheduler.decider.PartReport;
import dev.allot.scheduler.decider.PassedOffer;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;

/** Gathers what a round has for each other owner into one message. */
final class LetterBox implements DeciderMail {
  private final Router router;
  private Map<PeerId, DispatchMessage.Letters> letters = new LinkedHashMap<>();

  LetterBox(Router router) {
    this.router = router;
  }

  @Override
  public void report(PeerId decider, PartReport report) {
    to(decider).reports().add(report);
  }

  @Override
  public void order(PartOrder order) {
    to(router.ownerOf(order.shard())).orders().add(order);
  }

  @Override
  public void pass(PeerId decider, PassedOffer offer) {
    to(decider).offers().add(offer);
  }

  @Override
  public void tell(PeerId worker, WorkerMessage message) {
    router.send(worker, message);
  }

  void send() {
    if (!letters.isEmpty()) {
      Map<PeerId, DispatchMessage.Letters> all = letters;
      letters = new LinkedHashMap<>();
      all.forEach(router::send);
    }
  }

  private DispatchMessage.Letters to(PeerId peer) {
    return letters.computeIfAbsent(
        peer,
        _ -> new DispatchMessage.Letters(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
  }
}
