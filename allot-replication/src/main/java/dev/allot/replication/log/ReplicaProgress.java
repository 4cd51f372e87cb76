package dev.allot.replication.log;

import dev.allot.env.PeerId;

/** How far one replica, which may be the owner itself, has come in a term. */
final class ReplicaProgress {
  // It is given up on after twice its recent longest wait, within these bounds.
  private static final int LEAST_PATIENCE_TICKS = 10;
  private static final int MOST_PATIENCE_TICKS = 40;

  final PeerId peer;
  long synced;
  long round;
  boolean whole;

  /** How far it had come in its patch when it last asked for more. */
  long patchedTo;

  /** Its machine refused a connection, and it has not been heard since. */
  boolean refused;

  /** The view has lost it, or suspects it. */
  boolean absent;

  /** For how many ticks it has owed something and not advanced. */
  int stalledTicks;

  /** For how many ticks it has owed the same batch or round, however it advances towards it. */
  int lateTicks;

  /** A disk that is always slow would otherwise close its shards for most of every sync. */
  private int patienceTicks = LEAST_PATIENCE_TICKS;

  private long owedIndex;
  private long owedRound;

  ReplicaProgress(PeerId peer) {
    this.peer = peer;
  }

  /** A round counts as progress only if no batch is owed: a hung disk can still confirm. */
  void advance(long index, long confirmedRound, boolean isWhole, long last) {
    if (index > synced || (confirmedRound > round && index == last)) {
      patienceTicks =
          Math.clamp(
              Math.max(2 * stalledTicks, patienceTicks - 1),
              LEAST_PATIENCE_TICKS,
              MOST_PATIENCE_TICKS);
      stalledTicks = 0;
    }
    synced = Math.max(synced, index);
    round = Math.max(round, confirmedRound);
    whole |= isWhole;
    refused = false;
  }

  void tick(long last, long lastRound) {
    boolean owes = synced < last || round < lastRound;
    stalledTicks = owes ? stalledTicks + 1 : 0;
    if (synced >= owedIndex && round >= owedRound) {
      owedIndex = last;
      owedRound = lastRound;
      lateTicks = 0;
    } else {
      lateTicks++;
    }
  }

  boolean keepingUp() {
    return !refused && !absent && stalledTicks < patienceTicks;
  }
}
