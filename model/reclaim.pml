/*
 * Fence and reclaim, on a shard whose log seal.pml has shown to be one sequence of records.
 *
 * The owner grants a worker a deposit with each claim. The worker starts the task on hearing of
 * the claim, and later reports what it spent. A view may remove a worker at any time, also one that
 * is only paused and will go on to report. The owner may die and lose a record that it has not
 * committed. Messages stay in flight for ever, so each can be late, repeated or never read.
 */
#define TASKS 2
#define WORKERS 2
#define NOBODY WORKERS
#define DEPOSIT 2
#define MINTED 4
#define FAILOVERS 2

typedef Shard {
  byte free = MINTED;
  byte granted[WORKERS];
  byte charged[WORKERS];
  byte returned[WORKERS];
  bit fenced[WORKERS];
  byte claim[TASKS] = NOBODY;
  byte results[TASKS]
};

Shard now;  /* with the owner's uncommitted records */
Shard safe; /* what is on three disks */
bit removed[WORKERS];
bit offered[TASKS * WORKERS];
bit started[TASKS * WORKERS];
byte reported[TASKS * WORKERS]; /* the spend, or 0 */
byte failovers;

#define RUN(task, w) ((task) * WORKERS + (w))
#define HELD(s, w) (s.granted[w] - s.charged[w] - s.returned[w])

inline copy(to, from) {
  to.free = from.free;
  for (i : 0 .. WORKERS - 1) {
    to.granted[i] = from.granted[i];
    to.charged[i] = from.charged[i];
    to.returned[i] = from.returned[i];
    to.fenced[i] = from.fenced[i]
  }
  for (i : 0 .. TASKS - 1) {
    to.claim[i] = from.claim[i];
    to.results[i] = from.results[i]
  }
  i = 0
}

inline audit() {
  /* Conservation. */
  assert(HELD(safe, 0) >= 0 && HELD(safe, 1) >= 0);
  assert(safe.free + HELD(safe, 0) + HELD(safe, 1) + safe.charged[0] + safe.charged[1] == MINTED);
  /* One result. */
  assert(safe.results[0] <= 1 && safe.results[1] <= 1);
  /* Recovery: the record that fences a worker leaves it nothing. */
  assert(!safe.fenced[0] || HELD(safe, 0) == 0);
  assert(!safe.fenced[1] || HELD(safe, 1) == 0)
}

#ifdef START_BEFORE_COMMIT
#define CLAIMED(task) now.claim[task]
#else
#define CLAIMED(task) safe.claim[task]
#endif

#ifdef ANY_CLAIM_RECORDS
#define MAY_RECORD now.results[task] == 0
#else
#define MAY_RECORD now.claim[task] == w
#endif

proctype attempt(byte task; byte w) {
  do
  :: d_step {
       now.claim[task] == NOBODY && now.results[task] == 0 && !now.fenced[w] && now.free >= DEPOSIT ->
       now.claim[task] = w;
       now.free = now.free - DEPOSIT;
       now.granted[w] = now.granted[w] + DEPOSIT
     }
  :: d_step { CLAIMED(task) == w && !offered[RUN(task, w)] -> offered[RUN(task, w)] = 1 }
  :: d_step {
       offered[RUN(task, w)] && !started[RUN(task, w)] ->
       started[RUN(task, w)] = 1;
       /* A task starts twice only if one of its workers was removed. */
       assert(!started[RUN(task, 1 - w)] || removed[0] || removed[1])
     }
  :: d_step { started[RUN(task, w)] && !reported[RUN(task, w)] -> reported[RUN(task, w)] = 1 }
  :: d_step { started[RUN(task, w)] && !reported[RUN(task, w)] -> reported[RUN(task, w)] = DEPOSIT }
  :: d_step {
       /* The result and its charge are one record. */
       reported[RUN(task, w)] && MAY_RECORD ->
       now.results[task]++;
       now.claim[task] = NOBODY;
       now.charged[w] = now.charged[w] + reported[RUN(task, w)];
       now.returned[w] = now.returned[w] + DEPOSIT - reported[RUN(task, w)];
       now.free = now.free + DEPOSIT - reported[RUN(task, w)]
     }
  od
}

inline take_back(w) {
  now.free = now.free + HELD(now, w);
  now.returned[w] = now.granted[w] - now.charged[w]
}

inline fence(w) {
  now.fenced[w] = 1;
  now.claim[0] = (now.claim[0] == w -> NOBODY : now.claim[0]);
  now.claim[1] = (now.claim[1] == w -> NOBODY : now.claim[1])
}

proctype removal(byte w) {
  do
  :: d_step { !removed[w] -> removed[w] = 1 }
#if defined(RECLAIM_BEFORE_FENCE)
  :: d_step { removed[w] && HELD(now, w) > 0 -> take_back(w) }
  :: d_step { removed[w] && !now.fenced[w] -> take_back(w); fence(w) }
#elif defined(RECLAIM_EARLY)
  :: d_step { !now.fenced[w] -> take_back(w); fence(w) }
#else
  :: d_step { removed[w] && !now.fenced[w] -> take_back(w); fence(w) }
#endif
  od
}

init {
  byte i;
  atomic {
    run attempt(0, 0); run attempt(0, 1); run attempt(1, 0); run attempt(1, 1);
    run removal(0); run removal(1)
  };
  do
  :: d_step { copy(safe, now); audit() }
  :: d_step { failovers < FAILOVERS -> failovers++; copy(now, safe) }
  od
}
