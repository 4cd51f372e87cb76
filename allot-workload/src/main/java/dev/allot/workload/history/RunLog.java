package dev.allot.workload.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The starts and ends that the executing peers recorded, on the driver's clock. */
public final class RunLog {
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

  public void started(long micros, String peerId, String taskId, int attemptNumber, int slotCount) {
    Open run = new Open(Names.fingerprint(taskId), peers.numberOf(peerId), attemptNumber);
    open.put(run, size());
    idPrint.add(run.idPrint());
    peer.add(run.peer());
    attempt.add(attemptNumber);
    slots.add(slotCount);
    startedAt.add(micros);
    endedAt.add(TaskLog.NEVER);
  }

  /** An end whose start is not on record is left out: the checker then misses the run. */
  public void ended(
      long micros, String peerId, String taskId, int attemptNumber, boolean wasKilled) {
    Integer run =
        open.remove(new Open(Names.fingerprint(taskId), peers.numberOf(peerId), attemptNumber));
    if (run != null) {
      endedAt.set(run.intValue(), micros);
      killed.set(run, wasKilled);
    }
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
