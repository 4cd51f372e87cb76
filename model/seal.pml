/*
 * Sealing: a shard passes through three terms, and no acknowledged batch is lost or
 * forked. It follows Survey.java and Seat.java, and leaves out the copying of history.
 *
 * A disk's log is a set of batches, one bit each, and its position is its highest bit: bit 2t is
 * the empty batch that starts term t, and bit 2t+1 the batch that a client is told about. Each
 * message is one step that may come at any later time, or never, and the owners of old terms keep
 * running. Any peer may restart at any time, also on another machine. Up to LOSSES disks may come
 * back old or empty, any number of times, with nothing to show it.
 *
 * With IDENTITY, such a disk may also be copied, so that the copy answers while the original runs
 * on. And a seat may be excused while its disk still exists: an operator has forgotten it, or an
 * empty folder with its node id stands in. That disk is one of the LOSSES until it joins again.
 *
 * With KNOWN_LOSSES, no disk is old or copied, but any number may be excused, or come back with a
 * new disk id. The owner must then wait rather than guess.
 */
#ifndef TERMS
#define TERMS 3
#endif
#ifndef LOSSES
#define LOSSES 2
#endif

/* The seats in the sets of the first two terms, from 3 to 7. The last term writes nothing here. */
#ifndef WIDTH
#define WIDTH 4
#endif
#ifndef NEXT_WIDTH
#define NEXT_WIDTH WIDTH
#endif

/* The second set has ADDED new disks, of which one owns it, and drops the first few. With
 * SAME_OWNER only the followers change. With HEIR a follower takes over from the first disk. */
#ifndef ADDED
#if (defined(SAME_OWNER) || defined(HEIR)) && NEXT_WIDTH < WIDTH
#define ADDED 0
#else
#define ADDED 1
#endif
#endif
#define DISKS (WIDTH + ADDED)
#if NEXT_WIDTH > DISKS || DISKS > 8
#error the sets do not fit the disks
#endif
#if defined(HEIR)
#define OWNER(t) ((t) * (WIDTH - 1))
#elif defined(SAME_OWNER)
#define OWNER(t) (WIDTH - 1)
#else
#define OWNER(t) (WIDTH - 1 + (t))
#endif
#define SIZE(t) ((t) == 0 -> WIDTH : NEXT_WIDTH)
#define SEATS(t) (((1 << SIZE(t)) - 1) << ((t) == 0 -> 0 : DISKS - NEXT_WIDTH))

/* A set of disks is a byte. Each step's guard leaves out the disks beyond DISKS. */
#define BIT(d) (1 << (d))
#define HAS(set, d) (((set) >> (d)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6) + HAS(set, 7))
#define EACH_DISK(step) step(0); step(1); step(2); step(3); step(4); step(5); step(6); step(7)
#define ANY_DISK(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5) :: step(6) :: step(7)
#define USED(d) ((d) < (TERMS > 2 -> DISKS : WIDTH))

#define START(t) (1 << (2 * (t)))
#define BATCH(t) (2 << (2 * (t)))
#define BEFORE(t) (START(t) - 1)

byte log[8];
byte durable[8]; /* behind the log only on an owner's disk, which need not be among the three */
byte taking[2]; /* the seats that have neither restarted nor heard of a later term */
byte original[2]; /* the seats whose incarnation has not restarted since the term was decided */
byte renamed[2]; /* the seats whose folder has had a new disk id since then */
byte decided;
byte committed;
byte chosen[3]; /* the log that each term starts from */
byte harmed; /* the disks that may be old, empty or copied */
byte excused; /* the disks whose seats are forgotten, or name an empty folder as their replacement */
byte missed; /* the disks that count as lost only as they are excused */
byte surveying; /* the owners that have yet to hear their disks, and may hold an old view */

#define ALL_SURVEYED (decided == TERMS && surveying == 0)
#define MAY_LOSE(d) (COUNT(harmed | missed | BIT(d)) <= LOSSES)

#ifdef SKIP_FENCE
#define ACCEPTS(d, t) HAS(original[t], d)
#else
#define ACCEPTS(d, t) HAS(taking[t], d)
#endif

#if defined(ONE_WITNESS)
#define NEEDED(u) 1
#elif defined(TWO_WITNESSES)
#define NEEDED(u) 2
#elif defined(OTHER_SETS_SIZE)
#define NEEDED(u) (SIZE(1 - (u)) - 2)
#else
#define NEEDED(u) (SIZE(u) - 2)
#endif

/* An owner has written every batch of its term, so it is witness enough. */
#ifdef TRUST_RESTARTED_OWNER
#define WITNESSED(u) (COUNT(heard & original[u]) >= NEEDED(u) || HAS(heard, OWNER(u)))
#else
#define WITNESSED(u) (COUNT(heard & original[u]) >= NEEDED(u) || HAS(heard & original[u], OWNER(u)))
#endif

/* Any peer may have the address that a restarted one had. */
#ifdef TRUST_ADDRESS
#define ANSWERED(u) (heard | copies | excused | ~original[u])
#else
#define ANSWERED(u) (heard | copies | excused)
#endif

/* A folder with a new id is intact if its store has reached the term. */
#define BLANK(u, d) (HAS(renamed[u], d) && log[d] < START(u))
#if defined(EXCUSED_IS_INTACT)
#define INTACT(u) COUNT((intact[u] | excused) & SEATS(u))
#elif defined(EMPTY_IS_INTACT)
#define INTACT(u) COUNT(heard & SEATS(u))
#else
#define INTACT(u) COUNT((intact[u] | copies) & SEATS(u))
#endif

#if defined(SKIP_SEAL)
#define SEALED(u) true
#elif defined(TRUST_OLD_DISK)
#define SEALED(u) (COUNT(heard & SEATS(u)) >= NEEDED(u))
#elif defined(ALL_BUT_ONE)
#define SEALED(u) (COUNT(heard & SEATS(u)) >= SIZE(u) - 1)
#else
#define SEALED(u) (WITNESSED(u) || (INTACT(u) >= NEEDED(u) && (ANSWERED(u) & SEATS(u)) == SEATS(u)))
#endif

/* A set needs no seal if a disk shows that a later term has written. */
#define DEALT_WITH(u) (u >= t || best >= START(u + 1) || SEALED(u))

#ifdef TWO_DISKS
#define ENOUGH(set) (COUNT(set) >= 2)
#else
#define ENOUGH(set) (COUNT(set) >= 3)
#endif

inline learn(d) {
  taking[0] = (t > 0 -> taking[0] & ~BIT(d) : taking[0]);
  taking[1] = (t > 1 -> taking[1] & ~BIT(d) : taking[1])
}

/* A copy is at its worst when it knows nothing, and its answer fences only itself. */
inline maybeHear(d) {
  if
  :: t > 0 && USED(d) && log[d] < START(t) ->
       learn(d);
       heard = heard | BIT(d);
       intact[0] = intact[0] | (BLANK(0, d) -> 0 : BIT(d));
       intact[1] = intact[1] | (BLANK(1, d) -> 0 : BIT(d));
       best = (log[d] > best -> log[d] : best)
#if defined(ANY_COPY)
  :: t > 0 && USED(d) -> copies = copies | BIT(d)
#elif defined(IDENTITY)
  :: t > 0 && USED(d) && MAY_LOSE(d) -> harmed = harmed | BIT(d); copies = copies | BIT(d)
#endif
  :: t != 1 || TERMS == 2 || d != OWNER(t) || log[d] >= START(t) /* An owner hears itself. */
  fi
}

/* An owner puts each batch in its own log as it sends it, and writes none once its term has ended. */
inline write(batch) {
  best = best | batch;
  log[OWNER(t)] = best;
  learn(OWNER(t))
}

inline store(d) {
  d_step {
    HAS(SEATS(t), d) && !HAS(synced, d) && ACCEPTS(d, t) && (best & ~committed) != 0;
    log[d] = best;
    durable[d] = best;
    learn(d);
    synced = synced | BIT(d);
    prune()
  }
}

inline replicate() {
  do
  ANY_DISK(store)
  :: d_step { ENOUGH(synced) -> synced = 0; committed = committed | best; check() }
  :: d_step { committed == (committed | best) && !(best & BATCH(t)) && ACCEPTS(OWNER(t), t) ->
       synced = 0;
       write(BATCH(t));
       prune()
     }
  od
}

/* Whatever was committed in an earlier term, whenever, is in the log that a later term starts from. */
inline check() {
  assert(chosen[1] == 0 || ((committed & BEFORE(1)) & ~chosen[1]) == 0);
  assert(chosen[2] == 0 || ((committed & BEFORE(2)) & ~chosen[2]) == 0)
}

inline clear(d) {
  log[d] = 0;
  durable[d] = 0
}

/* After the last survey only late commits matter. Clearing the rest makes many states one. */
inline prune() {
  if
  :: ALL_SURVEYED ->
       EACH_DISK(clear);
       renamed[0] = 0;
       renamed[1] = 0;
       harmed = 0;
       excused = 0;
       missed = 0;
#ifndef SKIP_FENCE
       original[0] = 0;
       original[1] = 0
#endif
  :: else
  fi
}

/* An owner hears its disks in one step. That loses nothing: a disk that has answered takes no more
 * from older terms, so its answer could as well have been the last. */
proctype owner(byte t) {
  byte heard, copies, best, synced;
  byte intact[2];
  atomic {
    EACH_DISK(maybeHear);
    if
    :: DEALT_WITH(0) && DEALT_WITH(1) && t == TERMS - 1 -> best = best | START(t)
    :: DEALT_WITH(0) && DEALT_WITH(1) && t < TERMS - 1 && ACCEPTS(OWNER(t), t) -> write(START(t))
    :: else -> best = 0
    fi;
    surveying--;
    heard = 0;
    copies = 0;
    intact[0] = 0;
    intact[1] = 0;
    chosen[t] = best;
    check();
    prune()
  };
  /* The last term has only to choose its log, as no later one could lose what it writes. */
  best != 0 && t < TERMS - 1 -> replicate()
}

inline rename(d) {
  renamed[0] = renamed[0] | BIT(d);
  renamed[1] = renamed[1] | (decided > 1 -> BIT(d) : 0)
}

#ifdef KNOWN_LOSSES
#define MAY_CHANGE(d) true
#else
#define MAY_CHANGE(d) (MAY_LOSE(d) && log[d] != 0)
#endif

/* A new incarnation has none of the seats, and remembers no term. */
inline restart(d) {
  atomic {
    USED(d) && decided > 0 && !ALL_SURVEYED && (TERMS == 2 || log[d] != durable[d] || MAY_CHANGE(d));
    original[0] = original[0] & ~BIT(d);
    original[1] = original[1] & ~BIT(d);
    taking[0] = taking[0] & ~BIT(d);
    taking[1] = taking[1] & ~BIT(d);
    if
#if TERMS == 2
    /* This only takes a witness and a taker away, so the longer searches can do without it. */
    :: skip
#endif
    :: log[d] != durable[d] -> log[d] = durable[d]
#ifdef KNOWN_LOSSES
    :: rename(d)
    :: rename(d); log[d] = 0
#else
    :: MAY_LOSE(d) && log[d] != 0 -> harmed = harmed | BIT(d); log[d] = 0
    :: MAY_LOSE(d) && log[d] >= BATCH(0) -> harmed = harmed | BIT(d); log[d] = log[d] & START(0)
    :: MAY_LOSE(d) && log[d] >= BATCH(1) -> harmed = harmed | BIT(d); log[d] = log[d] & (BATCH(1) - 1)
#endif
    fi;
    durable[d] = log[d]
  }
}

/* None of these stops the disk's incarnation, which may be only cut off. */
inline confuse(d) {
  atomic {
    USED(d) && decided > 0 && !ALL_SURVEYED;
    if
#ifdef KNOWN_LOSSES
    :: excused = excused | BIT(d)
#else
    :: MAY_LOSE(d) -> missed = missed | BIT(d); excused = excused | BIT(d)
#endif
#ifdef ANY_NODE
    /* An empty folder of another node, or a used one that was moved to this one, is no loss. */
    :: !HAS(original[0], d) -> excused = excused | BIT(d)
#endif
#ifdef FORGET_A_MEMBER
    /* The operator's request is late, and the disk is back. */
    :: HAS(original[0], d) -> excused = excused | BIT(d)
#endif
    /* The disk joins again, and every owner has that view. */
    :: HAS(missed, d) && surveying == 0 ->
         missed = missed & ~BIT(d);
#ifndef STAY_EXCUSED
         excused = excused & ~BIT(d)
#endif
    :: else
    fi
  }
}

init {
  do
  :: atomic {
       decided < TERMS;
       if
       :: decided < TERMS - 1 -> original[decided] = SEATS(decided); taking[decided] = SEATS(decided)
       :: else
       fi;
       surveying++;
       run owner(decided);
       decided++
     }
  ANY_DISK(restart)
#if defined(IDENTITY) || defined(KNOWN_LOSSES)
  ANY_DISK(confuse)
#endif
  od
}
