package dev.allot.workload.history;

import dev.allot.workload.format.Span;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The starts, speeds, pauses and ends that the executing peers recorded, on the driver's clock. */
public final class RunLog {
  /** The part of its slots by which rounding may take a peer's speeds over them. */
  public static final double ROUNDING = 1e-4;

  /** A queue grows long well before its server is busy all the time. */
  private static final double FULL_CPU = 0.8;

  private static final int NONE = -1;

  /** Peers add the rank to the id of a task on several machines, on all but the first. */
  private static final char BEFORE_RANK = '@';

  /** The most slots that a peer gave out at once, and when it first did. */
  public record Peak(String peer, double slots, long atMicros) {}

  /** From this time on, a run had this speed whenever it was not paused. */
  public record Speed(long atMicros, double speed) {}

  /** What a peer gives out, counted in the order of its records, which no clock can confuse. */
  private static final class Load {
    Peak peak;
    double slots;
    long sinceMicros;

    Load(String peer) {
      peak = new Peak(peer, 0, 0);
    }

    Peak peak() {
      return slots > peak.slots() ? new Peak(peak.peer(), slots, sinceMicros) : peak;
    }
  }

  private record Open(long idPrint, int peer, int attempt) {}

  private final NameTable peers = new NameTable();
  private final Map<Open, Integer> open = new HashMap<>();

  private final LongArrayList idPrint = new LongArrayList();
  private final IntArrayList peer = new IntArrayList();
  private final IntArrayList attempt = new IntArrayList();
  private final IntArrayList slots = new IntArrayList();
  private final LongArrayList startedAt = new LongArrayList();
  private final LongArrayList endedAt = new LongArrayList();
  private final BitSet killed = new BitSet();
  private final BitSet further = new BitSet();
  private final BitSet suspended = new BitSet();
  private final Int2ObjectMap<List<Span>> pauses = new Int2ObjectOpenHashMap<>();
  private final List<Load> loads = new ArrayList<>();
  private final LongList cpuFullAt = new LongArrayList();

  // A busy pool changes speeds far more often than it starts runs, so each run's are a chain here.
  private final IntArrayList lastSpeed = new IntArrayList();
  private final IntArrayList speedBefore = new IntArrayList();
  private final LongArrayList speedAt = new LongArrayList();
  private final FloatArrayList speed = new FloatArrayList();

  public void started(long micros, String peerId, String taskId, int attemptNumber, int slotCount) {
    Open run = key(peerId, taskId, attemptNumber);
    open.put(run, size());
    further.set(size(), taskId.indexOf(BEFORE_RANK) >= 0);
    idPrint.add(run.idPrint());
    peer.add(run.peer());
    attempt.add(attemptNumber);
    slots.add(slotCount);
    startedAt.add(micros);
    endedAt.add(TaskLog.NEVER);
    lastSpeed.add(NONE);
    give(size() - 1, micros, 1);
  }

  /** All the speeds of one instant take effect together with the record before them. */
  public void speedChanged(
      long micros, String peerId, String taskId, int attemptNumber, double newSpeed) {
    Integer open = this.open.get(key(peerId, taskId, attemptNumber));
    if (open == null) {
      return;
    }
    int run = open;
    double rise = suspended.get(run) ? 0 : (float) newSpeed - speedOf(run);
    Load load = loads.get(peer.getInt(run));
    if (micros == load.sinceMicros) {
      load.slots += rise * slots(run);
    } else {
      give(run, micros, rise);
    }
    int last = lastSpeed.getInt(run);
    if (last != NONE && speedAt.getLong(last) == micros) {
      speed.set(last, (float) newSpeed);
    } else {
      lastSpeed.set(run, speed.size());
      speedBefore.add(last);
      speedAt.add(micros);
      speed.add((float) newSpeed);
    }
  }

  /** A run that is suspended already stays so, since the earlier time. */
  public void suspended(long micros, String peerId, String taskId, int attemptNumber) {
    Integer run = open.get(key(peerId, taskId, attemptNumber));
    if (run != null && !suspended.get(run)) {
      suspended.set(run);
      pauses
          .computeIfAbsent(run.intValue(), _ -> new ArrayList<>(2))
          .add(new Span(micros, TaskLog.NEVER));
      give(run, micros, -speedOf(run));
    }
  }

  public void resumed(long micros, String peerId, String taskId, int attemptNumber) {
    Integer run = open.get(key(peerId, taskId, attemptNumber));
    if (run != null && suspended.get(run)) {
      endPause(run, micros);
      give(run, micros, speedOf(run));
    }
  }

  /** An end whose start is not on record is left out: the checker then misses the run. */
  public void ended(
      long micros, String peerId, String taskId, int attemptNumber, boolean wasKilled) {
    Integer run = open.remove(key(peerId, taskId, attemptNumber));
    if (run != null) {
      endedAt.set(run.intValue(), micros);
      killed.set(run, wasKilled);
      if (suspended.get(run)) {
        endPause(run, micros);
      } else {
        give(run, micros, -speedOf(run));
      }
    }
  }

  private Open key(String peerId, String taskId, int attemptNumber) {
    int number = peers.numberOf(peerId);
    if (number == loads.size()) {
      loads.add(new Load(peerId));
    }
    int end = taskId.indexOf(BEFORE_RANK);
    return new Open(
        NameTable.fingerprint(end < 0 ? taskId : taskId.substring(0, end)), number, attemptNumber);
  }

  private void endPause(int run, long micros) {
    suspended.clear(run);
    List<Span> spans = pauses(run);
    spans.add(new Span(spans.removeLast().fromMicros(), micros));
  }

  private double speedOf(int run) {
    int last = lastSpeed.getInt(run);
    return last == NONE ? 1 : speed.getFloat(last);
  }

  private void give(int run, long micros, double partOfItsSlots) {
    Load load = loads.get(peer.getInt(run));
    load.peak = load.peak();
    load.slots += partOfItsSlots * slots(run);
    load.sinceMicros = micros;
  }

  /** In the second before, the peer's own thread ran or waited for a core this part of the time. */
  public void cpuRead(long micros, double busy) {
    if (busy >= FULL_CPU) {
      cpuFullAt.add(micros);
    }
  }

  /** The end of each second in which a peer's CPU was full. */
  public LongList cpuFullAt() {
    return cpuFullAt;
  }

  public List<Peak> peaks() {
    return loads.stream().map(Load::peak).toList();
  }

  /** In order. Until the first, its speed was 1. */
  public List<Speed> speeds(int run) {
    List<Speed> speeds = new ArrayList<>();
    for (int at = lastSpeed.getInt(run); at != NONE; at = speedBefore.getInt(at)) {
      speeds.add(new Speed(speedAt.getLong(at), speed.getFloat(at)));
    }
    return speeds.reversed();
  }

  /** In order. The last ends at {@link TaskLog#NEVER} if the peer died during it. */
  public List<Span> pauses(int run) {
    return pauses.getOrDefault(run, List.of());
  }

  public int size() {
    return idPrint.size();
  }

  public long idPrint(int run) {
    return idPrint.getLong(run);
  }

  public String peer(int run) {
    return peers.name(peer.getInt(run));
  }

  public int attempt(int run) {
    return attempt.getInt(run);
  }

  public int slots(int run) {
    return slots.getInt(run);
  }

  public long startedAt(int run) {
    return startedAt.getLong(run);
  }

  /** {@link TaskLog#NEVER} if the peer died first. */
  public long endedAt(int run) {
    return endedAt.getLong(run);
  }

  public boolean killed(int run) {
    return killed.get(run);
  }

  /** Whether it is a member of a task on several machines, and not the first. */
  public boolean further(int run) {
    return further.get(run);
  }
}
