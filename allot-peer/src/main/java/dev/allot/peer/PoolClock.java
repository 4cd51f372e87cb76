package dev.allot.peer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The peer's loop, with the pool's date in place of the machine's. That date moves only if most of
 * its own and its neighbours' clocks say so, so neither a minority of wrong clocks nor a tie dates
 * anything.
 */
final class PoolClock implements Loop {
  private static final long TICK_MS = 1_000;
  private static final long ASK_EVERY_MICROS = 10_000_000;

  /** A slower answer says too little. A date that is off by less needs no correction. */
  private static final long TOLERANCE_MICROS = 2_000_000;

  private final Context context;
  private final Loop loop;
  private final Map<PeerId, Reading> readings = new HashMap<>();
  private @Nullable View view;
  private @Nullable Address address;

  private List<PeerId> neighbourIds = List.of();

  /** Offsets are from this peer's monotonic clock, which a jump of its date leaves alone. */
  private long poolOffsetMicros;

  private record Reading(long offsetMicros, long poolOffsetMicros, long atMicros) {}

  PoolClock(Context context) {
    this.context = context;
    loop = context.loop();
  }

  /** It has no neighbours to ask before a view admits the peer. */
  void viewChanged(View later) {
    boolean first = view == null;
    view = later;
    if (first) {
      poolOffsetMicros = loop.wallMicros() - nowMicros();
      address = requireNonNull(later.member(context.self())).address();
      ask();
      loop.everyMs(TICK_MS, this::ask);
    }
  }

  void receive(PeerId from, ClockMessage message) {
    switch (message) {
      case ClockMessage.AskDate(long askedAt, Address replyTo) ->
          context.send(
              replyTo,
              from,
              new ClockMessage.TellDate(
                  askedAt,
                  loop.wallMicros(),
                  requireNonNull(view).level() >= 6 ? Long.valueOf(wallMicros()) : null));
      case ClockMessage.TellDate(long askedAt, long wall, Long pool)
          when nowMicros() - askedAt <= TOLERANCE_MICROS && neighbourIds.contains(from) -> {
        long readAt = (askedAt + nowMicros()) / 2;
        readings.put(
            from, new Reading(wall - readAt, requireNonNullElse(pool, wall) - readAt, nowMicros()));
        // The clocks have the last word. In a tie, a newcomer takes the date that the others hold.
        follow(readings.values().stream().mapToLong(Reading::poolOffsetMicros));
        follow(
            LongStream.concat(
                readings.values().stream().mapToLong(Reading::offsetMicros),
                LongStream.of(loop.wallMicros() - nowMicros())));
      }
      default -> {}
    }
  }

  /** While it is outvoted it asks at every tick, as the others' dates may have been reset too. */
  private void ask() {
    View known = requireNonNull(view);
    List<Member> neighbours = known.neighboursOf(requireNonNull(known.member(context.self())));
    neighbourIds = neighbours.stream().map(Member::id).toList();
    readings.keySet().retainAll(neighbourIds);

    boolean outvoted = correctionMicros(loop.wallMicros()) != 0;
    for (Member neighbour : neighbours) {
      Reading last = readings.get(neighbour.id());
      boolean due = outvoted || last == null || nowMicros() - last.atMicros() >= ASK_EVERY_MICROS;
      if (due && known.trusts(neighbour.id())) {
        context.send(
            neighbour.address(),
            neighbour.id(),
            new ClockMessage.AskDate(nowMicros(), requireNonNull(address)));
      }
    }
  }

  /** Moves the date only as far as a majority is ahead of it, or behind. Silence is no vote. */
  private void follow(LongStream offsetsMicros) {
    long[] offsets = offsetsMicros.sorted().toArray();
    int majority = (neighbourIds.size() + 1) / 2 + 1;
    if (offsets.length >= majority) {
      poolOffsetMicros =
          Math.clamp(poolOffsetMicros, offsets[offsets.length - majority], offsets[majority - 1]);
    }
  }

  private long correctionMicros(long ownMicros) {
    long correction = view == null ? 0 : poolOffsetMicros + nowMicros() - ownMicros;
    return Math.abs(correction) > TOLERANCE_MICROS ? correction : 0;
  }

  @Override
  public long wallMicros() {
    long ownMicros = loop.wallMicros();
    return ownMicros + correctionMicros(ownMicros);
  }

  @Override
  public long nowMicros() {
    return loop.nowMicros();
  }

  @Override
  public long busyMicros() {
    return loop.busyMicros();
  }

  @Override
  public long cpuMicros() {
    return loop.cpuMicros();
  }

  @Override
  public Timer afterMicros(long delayMicros, Runnable action) {
    return loop.afterMicros(delayMicros, action);
  }

  @Override
  public void atEndOfTurn(Runnable action) {
    loop.atEndOfTurn(action);
  }

  @Override
  public void tryCpu(DoubleConsumer onShare) {
    loop.tryCpu(onShare);
  }
}
