package dev.allot.replication.log;

import dev.allot.env.PeerId;

/** How far one replica, which may be the owner itself, has come in a term. */
final class ReplicaProgress {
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

  int stalledAtLastTick;

  /**
   * Rises on ticks when its disk alone is behind, falls on other busy ticks, and ends when another
   * lags.
   */
  int slowTicks;

  ReplicaProgress(PeerId peer) {
    this.peer = peer;
  }

  /** A round counts as progress only if no batch is owed: a hung disk can still confirm. */
  void advance(long index, long confirmedRound, boolean isWhole, long last) {
    if (index > synced || (confirmedRound > round && index == last)) {
      stalledTicks = 0;
    }
    synced = Math.max(synced, index);
    round = Math.max(round, confirmedRound);
    whole |= isWhole;
    refused = false;
  }

  boolean keepingUp() {
    return !refused && !absent && stalledTicks < ReplicaWatch.UNWRITABLE_TICKS;
  }
}
