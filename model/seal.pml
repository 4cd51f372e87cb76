/*
 * Sealing: a shard passes through three terms, and no acknowledged batch is lost or
 * forked. It follows Survey.java, and leaves out the copying of history.
 *
 * A disk's log is a set of batches, one bit each, and its position is its highest bit: bit 2t is
 * the empty batch that starts term t, and bit 2t+1 the batch that a client is told about. Each
 * message is one step that may come at any later time, or never, and the owners of old terms keep
 * running. Any peer may restart at any time, and up to LOSSES of them come back with an old or an empty disk.
 */
#define DISKS 4
#define TERMS 3
#ifndef LOSSES
#define LOSSES 2
#endif

/* Term t sits on disks t, t+1 and t+2. Its owner is the last, which is new to the shard.
 * The last owner writes nothing here, so its disk is left out. */
#define SEAT(t, k) ((t) + (k))
#define SEATS(t) (7 << (t))
#define OWNER(t) SEAT(t, 2)
#define START(t) (1 << (2 * (t)))
#define BATCH(t) (2 << (2 * (t)))
#define BEFORE(t) (START(t) - 1)
#define HAS(set, d) (((set) >> (d)) & 1)

byte log[DISKS];
byte taking[TERMS]; /* the seats that have neither restarted nor heard of a later term */
byte original[TERMS]; /* the seats whose incarnation has not restarted since the term was decided */
byte decided;
byte committed;
byte chosen[TERMS]; /* the log that each term starts from */
byte losses;

#ifdef SKIP_FENCE
#define ACCEPTS(d, t) HAS(original[t], d)
#else
#define ACCEPTS(d, t) HAS(taking[t], d)
#endif

#if defined(SKIP_SEAL)
#define SEALED(u) true
#elif defined(TRUST_OLD_DISK)
#define SEALED(u) ((heard & SEATS(u)) != 0)
#else
#define SEALED(u) (HAS(witnessed, u) || (heard & SEATS(u)) == SEATS(u))
#endif

/* A set needs no seal if a disk shows that a later term has written. */
#define DEALT_WITH(u) (u >= t || best >= START(u + 1) || SEALED(u))

#ifdef TWO_DISKS
#define ENOUGH(set) (set == SEATS(t) || set == (6 << t))
#else
#define ENOUGH(set) (set == SEATS(t))
#endif

inline learn(d) {
  taking[0] = (t > 0 -> taking[0] & ~(1 << d) : taking[0]);
  taking[1] = (t > 1 -> taking[1] & ~(1 << d) : taking[1])
}

inline hear(d) {
  learn(d);
  heard = heard | (1 << d);
  best = (log[d] > best -> log[d] : best);
  witnessed = witnessed | HAS(original[0], d) | (t > 1 -> HAS(original[1], d) << 1 : 0)
}

inline store(d) {
  log[d] = best;
  learn(d);
  synced = synced | (1 << d)
}

#define CAN_HEAR(d) (d < OWNER(t) && !HAS(heard, d) && log[d] < START(t))
#define CAN_STORE(d) (!HAS(synced, d) && ACCEPTS(d, t) && (committed & BATCH(t)) == 0)

inline replicate() {
  do
  :: d_step { CAN_STORE(SEAT(t, 0)) -> store(SEAT(t, 0)) }
  :: d_step { CAN_STORE(SEAT(t, 1)) -> store(SEAT(t, 1)) }
  :: d_step { CAN_STORE(SEAT(t, 2)) -> store(SEAT(t, 2)) }
  :: d_step { ENOUGH(synced) -> 
       synced = 0;
       committed = committed | best;
       best = best | BATCH(t);
       check()
     }
  od
}

/* Whatever was committed in an earlier term, whenever, is in the log that a later term starts from. */
inline check() {
  assert(chosen[1] == 0 || ((committed & BEFORE(1)) & ~chosen[1]) == 0);
  assert(chosen[2] == 0 || ((committed & BEFORE(2)) & ~chosen[2]) == 0)
}

proctype owner(byte t) {
  byte heard, witnessed, best, synced;
  do
  :: d_step { t > 0 && CAN_HEAR(0) -> hear(0) }
  :: d_step { t > 0 && CAN_HEAR(1) -> hear(1) }
  :: d_step { t > 0 && CAN_HEAR(2) -> hear(2) }
  :: d_step { t > 0 && CAN_HEAR(3) -> hear(3) }
  :: d_step {
       DEALT_WITH(0) && DEALT_WITH(1) ->
       best = best | START(t);
       heard = 0;
       witnessed = 0;
       chosen[t] = best;
       check()
     };
     break
  od;
  /* The last term has only to choose its log, as no later one could lose what it writes. */
  t < TERMS - 1 -> replicate()
}

/* A new incarnation has none of the seats, and remembers no term. */
inline restart(d) {
  original[0] = original[0] & ~(1 << d);
  original[1] = original[1] & ~(1 << d);
  taking[0] = taking[0] & ~(1 << d);
  taking[1] = taking[1] & ~(1 << d);
  if
  :: skip
  :: losses < LOSSES && log[d] != 0 -> losses++; log[d] = 0
  :: losses < LOSSES && log[d] >= BATCH(0) -> losses++; log[d] = log[d] & START(0)
  :: losses < LOSSES && log[d] >= BATCH(1) -> losses++; log[d] = log[d] & (BATCH(1) - 1)
  fi
}

init {
  do
  :: atomic { decided < TERMS -> original[decided] = SEATS(decided); taking[decided] = SEATS(decided); run owner(decided); decided++ }
  :: atomic {
       if
       :: restart(0)
       :: restart(1)
       :: restart(2)
       :: restart(3)
       fi
     }
  od
}
