package dev.allot.gateway.pool;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Charges;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.gateway.call.FairGate;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.Gather;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.usage.ChargeHistory;
import dev.allot.shard.usage.ChargeSums;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;

/** Sums what the shards have recorded of charges. It asks them all, as dead lanes name none. */
public final class ChargeReader {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final int BYTES_PER_REPORT = 8 << 20;

  /** A year of many lanes takes an owner seconds, and asking again would only add to that. */
  private static final long READING_MS = 15_000;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final FairGate gate = new FairGate(64 << 20);

  public ChargeReader(Loop loop, Router router, RpcClient rpc, FreshViews fresh) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    this.fresh = fresh;
  }

  public void read(String lane, Charges.By by, long sinceMs, long untilMs, Reply<Charges> reply) {
    if (sinceMs > untilMs) {
      throw ApiException.invalid("since: must not be later than until");
    }
    long today = loop.wallMs() / DAY_MS;
    long oldest = firstOfNextMonth(today - ChargeHistory.KEEP_DAYS - 1);
    long first = Math.clamp(sinceMs / DAY_MS, oldest, today + 1);
    long last = Math.clamp(untilMs / DAY_MS, oldest - 1, today + 1);
    long apartFrom = today - ChargeHistory.DAYS_APART;
    long toDay = last < apartFrom ? firstOfNextMonth(last) : last + 1;
    var query =
        new ChargeHistory.Query(
            lane,
            by,
            first < apartFrom ? ChargeHistory.firstOfMonth(first) : first,
            // Clocks that were far ahead have filed charges under days that are yet to come.
            last > today ? Math.clamp(untilMs / DAY_MS + 1, toDay, Integer.MAX_VALUE) : toDay);
    fresh.withLeaves(
        lane,
        reply,
        _ -> gate.pass(lane, BYTES_PER_REPORT, release -> gather(query, toDay, release, reply)));
  }

  private static long firstOfNextMonth(long day) {
    return LocalDate.ofEpochDay(day).withDayOfMonth(1).plusMonths(1).toEpochDay();
  }

  private void gather(
      ChargeHistory.Query query, long toDay, Runnable release, Reply<Charges> reply) {
    ChargeSums sums = new ChargeSums();
    var request = new Request.ReadCharges(router.view().poolConfig().lanes().version(), query);
    new Gather<>(rpc, Response.Charged.class, answer -> answer.rows().forEach(sums::add))
        .allowing(READING_MS)
        .staggered(
            loop,
            Gather.everyShard(router.view(), request),
            unreachable -> {
              answer(query.fromDay(), toDay, sums, unreachable, reply);
              release.run();
            });
  }

  private static void answer(
      long fromDay, long toDay, ChargeSums sums, List<Integer> unreachable, Reply<Charges> reply) {
    if (sums.tooMany()) {
      reply.fail(
          new ApiError(
              ApiError.Code.TOO_LARGE,
              "by: there are too many rows; ask for a narrower lane, or a shorter time"));
      return;
    }
    List<Charges.Row> rows =
        sums.rows().stream()
            .sorted(Comparator.comparingLong(Charges.Row::chargedMs).reversed())
            .toList();
    reply.ok(new Charges(fromDay * DAY_MS, toDay * DAY_MS, rows, unreachable));
  }
}
