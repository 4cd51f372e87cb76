package dev.allot.testkit;

import static java.util.Objects.requireNonNull;

import dev.allot.codec.Codec;
import dev.allot.env.Envelope;
import dev.allot.env.Message;
import dev.allot.env.Network;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** The network between all machines: its delays and its faults. */
public final class Fabric {
  /** What every process says of a peer that it has turned away for its release. */
  public @Nullable String otherRelease;

  private static final long MIN_ONE_WAY_MICROS = 100;
  private static final long MAX_ONE_WAY_MICROS = 250;
  private static final long MIN_HANDSHAKE_MICROS = 2000;
  private static final long MAX_HANDSHAKE_MICROS = 5000;

  /** Linux's least and greatest timeouts, after which TCP sends a packet again. */
  private static final long MIN_RESEND_MICROS = 200_000;

  private static final long MAX_RESEND_MICROS = 120_000_000;

  private record SlowSender(long delayMicros, double loss) {}

  private final SplittableRandom random;
  private final Map<Machine, SlowSender> slowSenders = new HashMap<>();
  private final Map<Machine, Long> viewLagsMicros = new HashMap<>();
  private final List<Split> splits = new ArrayList<>();
  private Predicate<Envelope> lost = _ -> false;
  private Weather weather = Weather.CALM;
  private long extraDelayMicros;
  private ToLongBiFunction<Machine, Machine> distanceMicros = (_, _) -> 0;
  private long gossipLagMicros;
  private long handshakeCpuMicros;
  private long longestHandshakeMicros = MAX_HANDSHAKE_MICROS;
  private @Nullable Codec codec;
  private int mostMessageBytes = Network.MAX_MESSAGE_BYTES;

  Fabric(SplittableRandom random) {
    this.random = random;
  }

  /** Cuts these machines off from all others, not from each other. Splits may overlap. */
  public Split split(Collection<Machine> side) {
    return add(side, true);
  }

  /** Loses what these machines send to the others. They still hear everything. */
  public Split splitOneWay(Collection<Machine> side) {
    return add(side, false);
  }

  /** Cuts two groups off from each other. Both still reach every other machine. */
  public Split cut(Collection<Machine> side, Collection<Machine> otherSide) {
    Split split = add(side, true);
    split.otherSide = new BitSet();
    for (Machine machine : otherSide) {
      split.otherSide.set(machine.index());
    }
    return split;
  }

  /** A split that has yet to {@link Split#spreadTo spread}. It cuts a link once one end has it. */
  public Split spreadingSplit(Collection<Machine> side) {
    Split split = add(side, true);
    split.reached = new BitSet();
    return split;
  }

  private Split add(Collection<Machine> side, boolean bothWays) {
    Split split = new Split(side, bothWays);
    splits.add(split);
    return split;
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** Adds to the one-way time of every message, keeping their order. */
  public void setExtraDelayMicros(long delayMicros) {
    extraDelayMicros = delayMicros;
  }

  /** Adds to the one-way time between each two machines. */
  public void setDistances(ToLongBiFunction<Machine, Machine> oneWayMicros) {
    distanceMicros = oneWayMicros;
  }

  long distanceMicros(Machine from, Machine to) {
    return distanceMicros.applyAsLong(from, to);
  }

  /** Delays what one machine sends. TCP resends a lost packet, and later ones wait behind it. */
  public void setSlowSender(Machine machine, long delayMs, double loss) {
    slowSenders.put(machine, new SlowSender(delayMs * 1000, loss));
  }

  /** A new link then keeps both its ends busy, and takes up to the given time after that. */
  public void setSlowHandshakes(long cpuMicros, long longestMicros) {
    handshakeCpuMicros = cpuMicros;
    longestHandshakeMicros = longestMicros;
  }

  /** Delays every {@link Message.Gossip}. */
  public void setGossipLagMs(long lagMs) {
    gossipLagMicros = lagMs * 1000;
  }

  /** Delays the news of later views to one machine, which goes on working by the one it has. */
  public void setViewLagMs(Machine machine, long lagMs) {
    viewLagsMicros.put(machine, lagMs * 1000);
  }

  /** Loses every such message, on whichever link it travels. */
  public void lose(Predicate<Envelope> which) {
    lost = which;
  }

  boolean loses(Envelope envelope) {
    return lost.test(envelope);
  }

  /** Ends every split, loss, delay and lag, and calms the weather. */
  public void heal() {
    splits.clear();
    lost = _ -> false;
    slowSenders.clear();
    viewLagsMicros.clear();
    weather = Weather.CALM;
    extraDelayMicros = 0;
    gossipLagMicros = 0;
  }

  /** Passes every message through the codec, and counts its bytes. Otherwise none is copied. */
  public void encodeWith(Codec codec) {
    this.codec = codec;
  }

  /** Drops larger ones, as the real network does. Only those that are encoded have a size. */
  public void limitEncodedMessages(int mostBytes) {
    mostMessageBytes = mostBytes;
  }

  boolean reaches(Machine from, Machine to) {
    for (int i = 0; i < splits.size(); i++) {
      if (splits.get(i).blocks(from, to)) {
        return false;
      }
    }
    return true;
  }

  long oneWayMicros() {
    return extraDelayMicros + random.nextLong(MIN_ONE_WAY_MICROS, MAX_ONE_WAY_MICROS);
  }

  /**
   * What the sender's own slowness adds to its next packet.
   *
   * @param gapMicros between packets on its link: the answer to the next one reveals a loss
   */
  long senderDelayMicros(Machine sender, long gapMicros) {
    SlowSender slow = slowSenders.isEmpty() ? null : slowSenders.get(sender);
    if (slow == null) {
      return 0;
    }
    long delayMicros = slow.delayMicros();
    long waitMicros = Math.min(gapMicros, MIN_RESEND_MICROS);
    while (happens(slow.loss())) {
      delayMicros += waitMicros + slow.delayMicros() + 2 * oneWayMicros();
      waitMicros = Math.clamp(2 * waitMicros, MIN_RESEND_MICROS, MAX_RESEND_MICROS);
    }
    return delayMicros;
  }

  /** The part of that which no loss causes. */
  long steadyDelayMicros(Machine sender) {
    SlowSender slow = slowSenders.isEmpty() ? null : slowSenders.get(sender);
    return slow == null ? 0 : slow.delayMicros();
  }

  long handshakeMicros(Machine one, Machine other) {
    long slowMicros =
        senderDelayMicros(one, Long.MAX_VALUE) + senderDelayMicros(other, Long.MAX_VALUE);
    return 2 * slowMicros
        + 4 * (extraDelayMicros + distanceMicros(one, other))
        + random.nextLong(MIN_HANDSHAKE_MICROS, longestHandshakeMicros);
  }

  long handshakeCpuMicros() {
    return handshakeCpuMicros;
  }

  /** How many copies of the next message arrive. */
  int copies() {
    if (happens(weather.lost())) {
      return 0;
    }
    return happens(weather.repeated()) ? 2 : 1;
  }

  /** How long after its turn on the link a message arrives. */
  long latenessMicros(Message body, Machine to) {
    long lag = gossipLagMicros > 0 && body instanceof Message.Gossip ? gossipLagMicros : 0;
    if (body instanceof Message.ViewNews) {
      lag += viewLagsMicros.getOrDefault(to, 0L);
    }
    if (!happens(weather.late())) {
      return lag;
    }
    // Log-uniform, so that near misses and very old messages both occur.
    return lag + (long) StrictMath.pow(weather.maxLateMs() * 1000.0, random.nextDouble(0.4, 1));
  }

  /** The envelope as its receiver will read it, or null if it is too large. */
  @Nullable Envelope transcode(Envelope envelope, Traffic sender) {
    if (codec == null) {
      return envelope;
    }
    byte[] bytes = codec.encode(envelope);
    if (bytes.length > mostMessageBytes) {
      return null;
    }
    sender.bytesSent += bytes.length;
    return codec.decode(bytes, Envelope.class);
  }

  private boolean happens(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** A cut between some machines and the rest. */
  public final class Split {
    private final BitSet side = new BitSet();
    private final boolean bothWays;

    /** Null for all the rest. */
    private @Nullable BitSet otherSide;

    /** Null once it has reached all machines. */
    private @Nullable BitSet reached;

    private Split(Collection<Machine> machines, boolean bothWays) {
      machines.forEach(machine -> side.set(machine.index()));
      this.bothWays = bothWays;
    }

    public void spreadTo(Machine machine) {
      requireNonNull(reached).set(machine.index());
    }

    public void heal() {
      splits.remove(this);
    }

    private boolean blocks(Machine from, Machine to) {
      boolean fromSide = side.get(from.index());
      return fromSide != side.get(to.index())
          && (bothWays || fromSide)
          && (reached == null || reached.get(from.index()) || reached.get(to.index()))
          && (otherSide == null || otherSide.get((fromSide ? to : from).index()));
    }
  }
}
