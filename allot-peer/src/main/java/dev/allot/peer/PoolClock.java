package dev.allot.peer;

import static java.util.Objects.requireNonNull;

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
import org.jspecify.annotations.Nullable;

/**
 * The peer's loop, with the pool's date in place of the machine's. That is the machine's own unless
 * it is far from the median of it and its neighbours', so a minority of wrong clocks dates nothing.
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

  // The offsets between which this machine's would be the median.
  private long lowest = Long.MIN_VALUE;
  private long highest = Long.MAX_VALUE;

  /** The offset is from this peer's monotonic clock, which a jump of its date leaves alone. */
  private record Reading(long offsetMicros, long atMicros) {}

  PoolClock(Context context) {
    this.context = context;
    loop = context.loop();
  }

  /** It has no neighbours to ask before a view admits the peer. */
  void viewChanged(View later) {
    boolean first = view == null;
    view = later;
    if (first) {
      address = requireNonNull(later.member(context.self())).address();
      ask();
      loop.everyMs(TICK_MS, this::ask);
    }
  }

  void receive(PeerId from, ClockMessage message) {
    switch (message) {
      case ClockMessage.AskDate(long askedAt, Address replyTo) ->
          context.send(replyTo, from, new ClockMessage.TellDate(askedAt, loop.wallMicros()));
      case ClockMessage.TellDate(long askedAt, long wall)
          when nowMicros() - askedAt <= TOLERANCE_MICROS -> {
        readings.put(from, new Reading(wall - (askedAt + nowMicros()) / 2, nowMicros()));
        findMedian();
      }
      default -> {}
    }
  }

  /** While it is outvoted it asks at every tick, as the others' dates may have been reset too. */
  private void ask() {
    View known = requireNonNull(view);
    List<Member> neighbours = known.neighboursOf(requireNonNull(known.member(context.self())));
    readings.keySet().retainAll(neighbours.stream().map(Member::id).toList());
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

  /** One other clock outvotes nothing, so with fewer than two the last verdict stands. */
  private void findMedian() {
    long[] offsets = readings.values().stream().mapToLong(Reading::offsetMicros).sorted().toArray();
    if (offsets.length >= 2) {
      lowest = offsets[offsets.length / 2 - 1];
      highest = offsets[offsets.length - offsets.length / 2];
    }
  }

  private long correctionMicros(long ownMicros) {
    long offset = ownMicros - nowMicros();
    long correction = Math.clamp(offset, lowest, highest) - offset;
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
