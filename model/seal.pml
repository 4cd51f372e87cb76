/*
 * Sealing: a shard passes through three terms, and no acknowledged batch is lost or
 * forked. It follows Survey.java, and leaves out the copying of history.
 *
 * A disk's log is a set of batches, one bit each, and its position is its highest bit: bit 2t is
 * the empty batch that starts term t, and bit 2t+1 the batch that a client is told about. Each
 * message is one step that may come at any later time, or never, and the owners of old terms keep
 * running. Any peer may restart at any time, and up to LOSSES of them come back with an old or an empty disk.
 *
 * With ADDRESSES, a restarted peer may also be anywhere. Any other peer may then answer at its old
 * address, and so may a new disk. One in the same folder of the same machine counts as one of the
 * LOSSES until the old one joins again. One anywhere else is no loss at all, whatever its host's name.
 */
#ifndef WIDTH
#define WIDTH 4 /* seats in a set */
#endif
#define DISKS (WIDTH + 1)
#ifndef TERMS
#define TERMS 3
#endif
#ifndef LOSSES
#define LOSSES 2
#endif

/* Term t sits on WIDTH disks from t on. Its owner is the last, which is new to the shard.
 * The last owner writes nothing here, so its disk is left out. */
#define SEAT(t, k) ((t) + (k))
#define SEATS(t) (((1 << WIDTH) - 1) << (t))
#define OWNER(t) SEAT(t, WIDTH - 1)
#define START(t) (1 << (2 * (t)))
#define BATCH(t) (2 << (2 * (t)))
#define BEFORE(t) (START(t) - 1)
#define HAS(set, d) (((set) >> (d)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

byte log[DISKS];
byte durable[DISKS]; /* behind the log only on an owner's disk, which need not be among the three */
byte taking[3]; /* the seats that have neither restarted nor heard of a later term */
byte original[3]; /* the seats whose incarnation has not restarted since the term was decided */
byte decided;
byte committed;
byte chosen[3]; /* the log that each term starts from */
byte losses;
byte replaced; /* the disks whose seats name a new disk as their replacement */
byte missed; /* the disks that count as lost only as they have been replaced */
byte surveying; /* the owners that have yet to hear their disks, and may hold an old view */

#ifdef SKIP_FENCE
#define ACCEPTS(d, t) HAS(original[t], d)
#else
#define ACCEPTS(d, t) HAS(taking[t], d)
#endif

#ifdef ONE_WITNESS
#define NEEDED 1
#else
#define NEEDED (WIDTH - 2)
#endif

/* An owner has written every batch of its term, so it is witness enough. */
#ifdef TRUST_RESTARTED_OWNER
#define WEIGHT(u, d) (d == OWNER(u) -> NEEDED : HAS(original[u], d))
#else
#define WEIGHT(u, d) (HAS(original[u], d) * (d == OWNER(u) -> NEEDED : 1))
#endif

#if defined(SKIP_SEAL)
#define SEALED(u) true
#elif defined(TRUST_OLD_DISK)
#define SEALED(u) (COUNT(heard & SEATS(u)) >= NEEDED)
#elif defined(ALL_BUT_ONE)
#define SEALED(u) (COUNT(heard & SEATS(u)) >= WIDTH - 1)
#else
#define SEALED(u) (witnesses[u] == NEEDED || (INTACT(u) >= NEEDED && (ANSWERED(u) & SEATS(u)) == SEATS(u)))
#endif

/* The seats whose addresses another disk can have. */
#define VACATED(u) (SEATS(u) & ~original[u] & ~heard)

#ifdef TRUST_ADDRESS
#define ANSWERED(u) (heard | replaced | VACATED(u))
#else
#define ANSWERED(u) (heard | replaced)
#endif

/* A disk of the set that has moved to another seat's address is of the right term for both. */
#ifdef COUNT_TWICE
#define INTACT(u) (COUNT(heard & SEATS(u)) + (VACATED(u) != 0 && (heard & SEATS(u) & ~original[u]) != 0))
#else
#define INTACT(u) COUNT(heard & SEATS(u))
#endif

/* A set needs no seal if a disk shows that a later term has written. */
#define DEALT_WITH(u) (u >= t || best >= START(u + 1) || SEALED(u))

#ifdef TWO_DISKS
#define ENOUGH(set) (COUNT(set) >= 2)
#else
#define ENOUGH(set) (COUNT(set) >= 3)
#endif

inline learn(d) {
  taking[0] = (t > 0 -> taking[0] & ~(1 << d) : taking[0]);
  taking[1] = (t > 1 -> taking[1] & ~(1 << d) : taking[1])
}

inline count(u, d) {
  witnesses[u] = (u < t -> witnesses[u] + WEIGHT(u, d) : 0);
  witnesses[u] = (witnesses[u] > NEEDED -> NEEDED : witnesses[u])
}

inline hear(d) {
  learn(d);
  heard = heard | (1 << d);
  best = (log[d] > best -> log[d] : best);
  count(0, d);
  count(1, d)
}

inline store(d) {
  log[d] = best;
  durable[d] = best;
  learn(d);
  synced = synced | (1 << d)
}

/* An owner puts each batch in its own log as it sends it, and writes none once its term has ended. */
inline write(batch) {
  best = best | batch;
  log[OWNER(t)] = best;
  learn(OWNER(t))
}

#define CAN_HEAR(d) (d < OWNER(t) && !HAS(heard, d) && log[d] < START(t))
#define CAN_STORE(d) (HAS(SEATS(t), d) && !HAS(synced, d) && ACCEPTS(d, t) && (best & ~committed) != 0)

inline replicate() {
  do
  :: d_step { CAN_STORE(0) -> store(0) }
  :: d_step { CAN_STORE(1) -> store(1) }
  :: d_step { CAN_STORE(2) -> store(2) }
  :: d_step { CAN_STORE(3) -> store(3) }
#if WIDTH > 3
  :: d_step { CAN_STORE(4) -> store(4) }
#endif
  :: d_step { ENOUGH(synced) -> synced = 0; committed = committed | best; check() }
  :: d_step { committed == (committed | best) && !(best & BATCH(t)) && ACCEPTS(OWNER(t), t) ->
       synced = 0;
       write(BATCH(t))
     }
  od
}

/* Whatever was committed in an earlier term, whenever, is in the log that a later term starts from. */
inline check() {
  assert(chosen[1] == 0 || ((committed & BEFORE(1)) & ~chosen[1]) == 0);
  assert(chosen[2] == 0 || ((committed & BEFORE(2)) & ~chosen[2]) == 0)
}

inline maybeHear(d) {
  if
  :: t > 0 && CAN_HEAR(d) -> hear(d)
  :: skip
  fi
}

/* An owner hears its disks in one step. That loses nothing: a disk that has answered takes no more
 * from older terms, so its answer could as well have been the last. */
proctype owner(byte t) {
  byte heard, best, synced;
  byte witnesses[2]; /* for each earlier term, how many seated incarnations have answered */
  atomic {
    maybeHear(0);
    maybeHear(1);
    maybeHear(2);
    maybeHear(3);
#if WIDTH > 3
    maybeHear(4);
#endif
    if
    :: DEALT_WITH(0) && DEALT_WITH(1) && t == TERMS - 1 -> best = best | START(t)
    :: DEALT_WITH(0) && DEALT_WITH(1) && t < TERMS - 1 && ACCEPTS(OWNER(t), t) -> write(START(t))
    :: else -> best = 0
    fi;
    surveying--;
    heard = 0;
    witnesses[0] = 0;
    witnesses[1] = 0;
    chosen[t] = best;
    check()
  };
  /* The last term has only to choose its log, as no later one could lose what it writes. */
  best != 0 && t < TERMS - 1 -> replicate()
}

/* A view lists the disk again, wherever it is now. See Seat.java. */
inline seenAt(d) {
#ifdef KEEP_REPLACEMENT
  skip
#else
  replaced = replaced & ~(1 << d)
#endif
}

/* A new incarnation has none of the seats, and remembers no term. */
inline restart(d) {
  original[0] = original[0] & ~(1 << d);
  original[1] = original[1] & ~(1 << d);
  taking[0] = taking[0] & ~(1 << d);
  taking[1] = taking[1] & ~(1 << d);
  if
  :: skip
  :: log[d] != durable[d] -> log[d] = durable[d]
#ifdef ADDRESSES
  :: losses < LOSSES && !HAS(replaced, d) -> losses++; missed = missed | (1 << d); replaced = replaced | (1 << d)
  :: HAS(missed, d) && surveying == 0 -> losses--; missed = missed & ~(1 << d); seenAt(d)
#ifdef ANY_HOST
  :: replaced = replaced | (1 << d)
#endif
#endif
  :: losses < LOSSES && log[d] != 0 -> losses++; log[d] = 0
  :: losses < LOSSES && log[d] >= BATCH(0) -> losses++; log[d] = log[d] & START(0)
  :: losses < LOSSES && log[d] >= BATCH(1) -> losses++; log[d] = log[d] & (BATCH(1) - 1)
  fi;
  durable[d] = log[d]
}

init {
  do
  :: atomic { decided < TERMS -> original[decided] = SEATS(decided); taking[decided] = SEATS(decided); surveying++; run owner(decided); decided++ }
  :: atomic {
       if
       :: restart(0)
       :: restart(1)
       :: restart(2)
       :: restart(3)
#if WIDTH > 3
       :: restart(4)
#endif
       fi
     }
  od
}
