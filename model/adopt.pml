/*
 * Parking and adoption of one task that may run at most once, on a shard whose log seal.pml has
 * shown to be one sequence of records. reclaim.pml has the rest of a claim's life.
 *
 * Its machine lives through several incarnations. A view may remove each at any time, and the
 * machine learns that at any later time. It then freezes the run and asks to adopt it, or it has
 * rebooted and knows nothing. Its process may also crash, and the next then replaces it at once,
 * with what was saved of the run. No clock is modelled, so a parked claim may time out or be cancelled
 * at any moment. Another task competes for the one permit, and another lane spends what it can.
 * The owner may lose what it has not committed, and messages can be late, repeated or never read.
 */
#define LIVES 3
#define LONGEST 2 /* what the run can spend */
#define MINTED 4
#define FAILOVERS 1

mtype = { waiting, running, parked, closed };

typedef Shard {
  mtype state = running;
  byte holder;
  bit adopted;
  byte fenced; /* the incarnations before this one */
  byte root = MINTED - 1;
  byte escrow = 1;
  byte owed;
  byte spent;
  byte results;
  bit rival /* the other task has the permit */
};

Shard now;  /* with the owner's uncommitted records */
Shard safe; /* what is on three disks */
byte removed; /* the incarnations before this one */
byte failovers;

byte life;
bit hasRun = 1;
bit ended;
bit told;  /* to end, so that its end is not its own */
bit knows; /* this process knows that */
byte forgotten; /* the use that a crash has taken from its clock */
byte used;
byte allowance = 1; /* 0 while the run is an orphan */

byte asked[LIVES];   /* one more than the use that its request names */
byte granted[LIVES]; /* the largest allowance that was sent to it */
bit disowned[LIVES];
byte reported[LIVES]; /* one more than the use in its outcome */

#define FREE (now.root - now.owed)
#define HOLDS(s, who) (s.state == running && s.holder == who)

inline copy(to, from) {
  to.state = from.state; to.holder = from.holder; to.adopted = from.adopted;
  to.fenced = from.fenced; to.root = from.root; to.escrow = from.escrow; to.owed = from.owed;
  to.spent = from.spent; to.results = from.results; to.rival = from.rival
}

inline audit() {
  /* Conservation. A balance that went below zero has wrapped, and breaks the sum. */
  assert(safe.root + safe.escrow + safe.spent == MINTED);
  /* No other lane has spent what a parked claim has used. */
  assert(safe.root >= safe.owed);
  /* One result, and a task that has started never waits to start again. */
  assert(safe.results == (safe.state == closed) && safe.state != waiting);
  /* Recovery: a fenced incarnation holds nothing. */
  assert(safe.escrow == 0 || safe.holder >= safe.fenced);
  /* The limit. */
  assert(!(safe.rival && safe.state == running))
}

inline release(next) {
  now.root = now.root + now.escrow;
  now.escrow = 0;
  now.owed = 0;
  now.state = next;
  now.results = now.results + (next == closed)
}

#ifdef GRANT_BEFORE_COMMIT
#define SENDS now
#else
#define SENDS safe
#endif

#ifdef ADOPT_AFTER_TIMEOUT
#define ADOPTABLE now.state != running
#else
#define ADOPTABLE now.state == parked
#endif

#ifdef ADOPT_BY_THE_FENCED
#define MEMBER true
#else
#define MEMBER who >= now.fenced
#endif

#ifdef ADOPT_WITHOUT_PERMIT
#define PERMIT true
#else
#define PERMIT !now.rival
#endif

#ifdef ADOPT_WITHOUT_PAST_USE
#define ESCROW 1
#else
#define ESCROW asked[who]
#endif

#ifdef GIVE_BACK_PARKED
#define DISOWNED waiting
#else
#define DISOWNED closed
#endif

#ifdef SPEND_WHAT_IS_OWED
#define SPARE now.root
#else
#define SPARE FREE
#endif

#ifdef KEEP_OLD_ALLOWANCE
#define LEFT allowance
#else
#define LEFT 0
#endif

#ifdef RUN_ON_AFTER_A_CRASH
#define LEFT_BY_A_CRASH allowance
#else
#define LEFT_BY_A_CRASH 0
#endif

#ifdef KEEP_A_RUN_THAT_WAS_TOLD_TO_END
#define KEPT hasRun
#else
#define KEPT (hasRun && !told)
#endif

#ifdef SAVE_NO_CLOCK
#define UNSAVED used
#else
#define UNSAVED 0
#endif

active proctype machine() {
  do
  :: d_step { hasRun && granted[life] > allowance ->
       allowance = granted[life];
       assert(used <= allowance)
     }
  :: d_step { hasRun && !ended && used < allowance && used < LONGEST ->
       used++;
       /* A member runs only on a committed escrow, and so with the permit. */
       assert(life < removed || (HOLDS(safe, life) && used <= safe.escrow))
     }
  :: d_step { hasRun && !ended -> ended = 1 }
  :: d_step { hasRun && !ended && !told -> told = 1; knows = 1 }
  :: d_step { hasRun && ended && allowance ->
       /* A result is true to how the run ended, and to what it used. */
       assert(told == knows && !forgotten);
       reported[life] = used + 1
     }
  :: d_step { hasRun && !allowance -> asked[life] = used - forgotten + 1 }
  :: d_step { life + 1 < LIVES ->
       life++;
       removed = (removed > life -> removed : life);
       hasRun = KEPT;
       knows = 0;
       forgotten = UNSAVED;
       allowance = LEFT_BY_A_CRASH
     }
     /* The shard asks about a claim that it does not know. */
  :: d_step { !hasRun -> disowned[life] = 1 }
  :: d_step { life < removed && life + 1 < LIVES -> life++; allowance = LEFT }
  :: d_step { life < removed && life + 1 < LIVES -> life++; hasRun = 0 }
     /* It gives an orphan up, perhaps while its request is on the way. */
  :: d_step { hasRun && !allowance -> hasRun = 0 }
  od
}

proctype owner(byte who) {
  do
  :: d_step { HOLDS(SENDS, who) && SENDS.escrow > granted[who] -> granted[who] = SENDS.escrow }
  :: d_step { HOLDS(now, who) && now.escrow < LONGEST && FREE > 0 -> now.root--; now.escrow++ }
  :: d_step { HOLDS(now, who) && reported[who] ->
       release(closed);
       now.root = now.root - (reported[who] - 1);
       now.spent = now.spent + (reported[who] - 1)
     }
  :: d_step { ADOPTABLE && asked[who] && MEMBER && PERMIT && now.root >= ESCROW ->
       now.state = running;
       now.holder = who;
       now.adopted = 1;
       now.owed = 0;
       now.escrow = ESCROW;
       now.root = now.root - now.escrow
     }
  :: d_step { now.state == parked && disowned[who] -> release(DISOWNED) }
#ifdef GIVE_BACK_ADOPTED
  :: d_step { HOLDS(now, who) && disowned[who] -> release(waiting) }
#else
  :: d_step { HOLDS(now, who) && disowned[who] -> release((now.adopted -> closed : waiting)) }
#endif
  :: d_step { now.fenced == who && who < removed ->
       now.fenced++;
       if
       :: HOLDS(now, who) ->
          now.owed = now.escrow;
#ifndef PARK_WITH_ESCROW
          now.root = now.root + now.escrow;
          now.escrow = 0;
#endif
          now.state = parked
       :: else
       fi
     }
  od
}

init {
  atomic { run owner(0); run owner(1); run owner(2) };
  do
  :: d_step { copy(safe, now); audit() }
  :: d_step { failovers < FAILOVERS -> failovers++; copy(now, safe) }
  :: d_step { removed <= life -> removed++ }
     /* A timeout, a cancel or a restore. */
  :: d_step { now.state == parked -> release(closed) }
  :: d_step { now.state != running -> now.rival = !now.rival }
  :: d_step { SPARE > 0 -> now.root--; now.spent++ }
  od
}
