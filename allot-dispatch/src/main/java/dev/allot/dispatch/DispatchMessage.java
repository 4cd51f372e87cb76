package dev.allot.dispatch;

import dev.allot.api.Since;
import dev.allot.env.Message;
import dev.allot.env.PeerId;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Currency;
import dev.allot.scheduler.StartDelay;
import dev.allot.scheduler.Vacancy;
import dev.allot.scheduler.decider.LaneReport;
import dev.allot.scheduler.decider.PartOrder;
import dev.allot.scheduler.decider.PartReport;
import dev.allot.scheduler.decider.PassedOffer;
import dev.allot.scheduler.decider.Rest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What shard owners tell each other. */
public sealed interface DispatchMessage extends Message {
  /**
   * An owner's load, sent to the relays a few times a second.
   *
   * @param vacancies of the workers whose home it is
   * @param lanes those for which it decides
   * @param delays of those workers, and of any that have answered it late; null if there are none
   * @param rest null unless lanes that rest are left out
   */
  record LoadReport(
      long sequence,
      List<ShardLoad> shards,
      List<Vacancy> vacancies,
      List<Trouble> troubles,
      List<LaneReport> lanes,
      @Since(7) @Nullable List<StartDelay> delays,
      @Since(7) @Nullable Rest rest)
      implements DispatchMessage, Message.Gossip {}

  /** Asks a relay for the latest reports that it has heard. */
  record AskForReports() implements DispatchMessage {}

  /** A relay's answer. A workload's {@code gossip_lag} has delayed each report on its way there. */
  record Reports(List<Heard> reports) implements DispatchMessage {
    /** One owner's report, and how long the relay has had it. */
    public record Heard(PeerId owner, long ageMs, LoadReport report) {}
  }

  /** Asks a shard that reported a surplus for slot-time. */
  record AskForFunds(int donor, int shard, long units) implements DispatchMessage {}

  /** What a shard lacks for its grants, or for its running tasks under a limit that was lowered. */
  record AskForPermits(int shard, ShardLoad.PermitWant want) implements DispatchMessage {}

  /** All that one round has for another owner's deciders and shards, to be read in this order. */
  record Letters(List<PartReport> reports, List<PartOrder> orders, List<PassedOffer> offers)
      implements DispatchMessage {}

  /** A committed counter from one shard's root to another's. */
  record Transfer(Currency currency, Counter counter) implements DispatchMessage {}

  /** The receiving shard has committed this counter, so none up to it need be sent again. */
  record TransferMerged(Currency currency, Counter counter) implements DispatchMessage {}
}
