package dev.allot.workload.history;

import dev.allot.workload.format.Span;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The starts, pauses and ends that the executing peers recorded, on the driver's clock. */
public final class RunLog {
  /** The most slots that a peer ran at once, and when it first did. */
  public record Peak(String peer, int slots, long atMicros) {}

  private record Open(long idPrint, int peer, int attempt) {}

  private final Names peers = new Names();
  private final Map<Open, Integer> open = new HashMap<>();

  private final LongArrayList idPrint = new LongArrayList();
  private final IntArrayList peer = new IntArrayList();
  private final IntArrayList attempt = new IntArrayList();
  private final IntArrayList slots = new IntArrayList();
  private final LongArrayList startedAt = new LongArrayList();
  private final LongArrayList endedAt = new LongArrayList();
  private final BitSet killed = new BitSet();
  private final BitSet suspended = new BitSet();
  private final Int2ObjectMap<List<Span>> pauses = new Int2ObjectOpenHashMap<>();
  private final IntArrayList runningSlots = new IntArrayList();
  private final List<Peak> peaks = new ArrayList<>();

  public void started(long micros, String peerId, String taskId, int attemptNumber, int slotCount) {
    Open run = key(peerId, taskId, attemptNumber);
    open.put(run, size());
    idPrint.add(run.idPrint());
    peer.add(run.peer());
    attempt.add(attemptNumber);
    slots.add(slotCount);
    startedAt.add(micros);
    endedAt.add(TaskLog.NEVER);
    occupy(size() - 1, micros);
  }

  /** A run that is suspended already stays so, since the earlier time. */
  public void suspended(long micros, String peerId, String taskId, int attemptNumber) {
    Integer run = open.get(key(peerId, taskId, attemptNumber));
    if (run != null && !suspended.get(run)) {
      suspended.set(run);
      pauses
          .computeIfAbsent(run.intValue(), _ -> new ArrayList<>(2))
          .add(new Span(micros, TaskLog.NEVER));
      vacate(run);
    }
  }

  public void resumed(long micros, String peerId, String taskId, int attemptNumber) {
    Integer run = open.get(key(peerId, taskId, attemptNumber));
    if (run != null && suspended.get(run)) {
      endPause(run, micros);
      occupy(run, micros);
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
        vacate(run);
      }
    }
  }

  private Open key(String peerId, String taskId, int attemptNumber) {
    int number = peers.numberOf(peerId);
    if (number == peaks.size()) {
      peaks.add(new Peak(peerId, 0, 0));
      runningSlots.add(0);
    }
    return new Open(Names.fingerprint(taskId), number, attemptNumber);
  }

  private void endPause(int run, long micros) {
    suspended.clear(run);
    List<Span> spans = pauses(run);
    spans.add(new Span(spans.removeLast().fromMicros(), micros));
  }

  /** Slots are counted in the order of a peer's records, which no clock can confuse. */
  private void occupy(int run, long micros) {
    int at = peer.getInt(run);
    int running = runningSlots.getInt(at) + slots(run);
    runningSlots.set(at, running);
    if (running > peaks.get(at).slots()) {
      peaks.set(at, new Peak(peer(run), running, micros));
    }
  }

  private void vacate(int run) {
    int at = peer.getInt(run);
    runningSlots.set(at, runningSlots.getInt(at) - slots(run));
  }

  public List<Peak> peaks() {
    return Collections.unmodifiableList(peaks);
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
}
