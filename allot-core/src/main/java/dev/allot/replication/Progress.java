package dev.allot.replication;

import dev.allot.env.PeerId;

/** How far one replica, which may be the owner itself, has come in a term. */
final class Progress {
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

  Progress(PeerId peer) {
    this.peer = peer;
  }

  void advance(long index, long confirmedRound, boolean isWhole) {
    if (index > synced || (confirmedRound > round && index == synced)) {
      stalledTicks = 0;
    }
    synced = Math.max(synced, index);
    round = Math.max(round, confirmedRound);
    whole |= isWhole;
    refused = false;
  }

  boolean keepingUp() {
    return !refused && !absent && stalledTicks < Silence.UNWRITABLE_TICKS;
  }
}
