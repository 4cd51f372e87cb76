/*
 * Top-up, suspension, fence and reclaim, on a shard whose log seal.pml has shown to be one sequence
 * of records.
 *
 * The owner grants a worker a deposit with each claim, and may top it up. The worker starts the task
 * on hearing of the claim, spends as it runs, suspends and resumes it with no message, and at last
 * reports what it spent. Task 1 may not be suspended, and so can outrun its allowance. A view may
 * remove a worker at any time, also one that is only paused and will go on to resume and report.
 * The owner may die and lose a record that it has not committed. Messages stay in flight for ever,
 * so each can be late, repeated or never read.
 */
#define TASKS 2
#define WORKERS 2
#define NOBODY WORKERS
#define MAY_SUSPEND(task) (task == 0)
#define DEPOSIT 1
#define LONGEST 2 /* what a run can spend */
#define MINTED 3
#define FAILOVERS 2

typedef Shard {
  byte free = MINTED;
  byte spent;
  byte held[WORKERS];
  bit fenced[WORKERS];
  byte claim[TASKS] = NOBODY;
  byte allowance[TASKS];
  byte results[TASKS]
};

mtype = { running, suspended, ended };

Shard now;  /* with the owner's uncommitted records */
Shard safe; /* what is on three disks */
bit removed[WORKERS];
byte told[TASKS * WORKERS]; /* a renewal names the whole allowance, so the largest counts */
mtype phase[TASKS * WORKERS]; /* 0 until it starts */
byte used[TASKS * WORKERS];
byte failovers;

#define RUN(task, w) ((task) * WORKERS + (w))
#define THIS RUN(task, w)
#define ESCROW(s, task, w) (s.claim[task] == w -> s.allowance[task] : 0)

inline copy(to, from) {
  to.free = from.free;
  to.spent = from.spent;
  for (i : 0 .. WORKERS - 1) {
    to.held[i] = from.held[i];
    to.fenced[i] = from.fenced[i]
  }
  for (i : 0 .. TASKS - 1) {
    to.claim[i] = from.claim[i];
    to.allowance[i] = from.allowance[i];
    to.results[i] = from.results[i]
  }
  i = 0
}

inline audit() {
  /* Conservation. A balance that went below zero has wrapped, and breaks the sum. */
  assert(safe.free + safe.held[0] + safe.held[1] + safe.spent == MINTED);
  /* One result. */
  assert(safe.results[0] <= 1 && safe.results[1] <= 1);
  for (i : 0 .. WORKERS - 1) {
    /* A worker holds what its open claims do. */
    assert(safe.held[i] == ESCROW(safe, 0, i) + ESCROW(safe, 1, i));
    /* Recovery: the record that fences a worker leaves it nothing. */
    assert(!safe.fenced[i] || safe.held[i] == 0)
  }
  i = 0
}

inline deposit(task, w, amount) {
  now.free = now.free - amount;
  now.held[w] = now.held[w] + amount;
  now.allowance[task] = now.allowance[task] + amount
}

inline refund(task, w, amount) {
  now.free = now.free + amount;
  now.held[w] = now.held[w] - amount;
  now.allowance[task] = now.allowance[task] - amount
}

inline settle(task, w, charge) {
  refund(task, w, now.allowance[task]);
  now.free = now.free - charge;
  now.spent = now.spent + charge;
  now.claim[task] = NOBODY
}

#if defined(START_BEFORE_COMMIT)
#define SENT ESCROW(now, task, w)
#elif defined(TOP_UP_BEFORE_COMMIT)
#define SENT (told[THIS] -> ESCROW(now, task, w) : ESCROW(safe, task, w))
#else
#define SENT ESCROW(safe, task, w)
#endif

#ifdef ANY_CLAIM_RECORDS
#define MAY_RECORD now.results[task] == 0
#else
#define MAY_RECORD now.claim[task] == w
#endif

#ifdef CHARGE_UNPAID
#define CAN_PAY true
#else
#define CAN_PAY used[THIS] <= now.allowance[task] + now.free
#endif

proctype worker(byte task; byte w) {
  do
  :: d_step { SENT > told[THIS] -> told[THIS] = SENT }
  :: d_step {
       told[THIS] && !phase[THIS] ->
       phase[THIS] = running;
       /* A task starts twice only if one of its workers was removed. */
       assert(!phase[RUN(task, 1 - w)] || removed[0] || removed[1])
     }
  :: d_step {
       phase[THIS] == running && used[THIS] < (MAY_SUSPEND(task) -> told[THIS] : LONGEST) ->
       used[THIS]++;
       /* What a member spends of its local share is on three disks. */
       assert(!MAY_SUSPEND(task) || removed[w] || used[THIS] <= ESCROW(safe, task, w))
     }
  :: d_step { phase[THIS] == running && MAY_SUSPEND(task) -> phase[THIS] = suspended }
  :: d_step { phase[THIS] == suspended && used[THIS] < told[THIS] -> phase[THIS] = running }
     /* A suspended run ends if it is cancelled. */
  :: d_step { phase[THIS] == running || phase[THIS] == suspended -> phase[THIS] = ended }
  od
}

proctype owner(byte task; byte w) {
  do
  :: d_step {
       now.claim[task] == NOBODY && now.results[task] == 0 && !now.fenced[w] && now.free >= DEPOSIT ->
       now.claim[task] = w;
       deposit(task, w, DEPOSIT)
     }
  :: d_step { now.claim[task] == w && now.allowance[task] < LONGEST && now.free -> deposit(task, w, 1) }
     /* The result and its charge are one record. */
  :: d_step { phase[THIS] == ended && MAY_RECORD && CAN_PAY -> now.results[task]++; settle(task, w, used[THIS]) }
#if defined(MOVE_SUSPENDED)
  :: d_step { now.claim[task] == w && phase[THIS] == suspended -> settle(task, w, 0) }
#elif defined(REFUND_SUSPENDED)
  :: d_step { ESCROW(now, task, w) > used[THIS] && phase[THIS] == suspended -> refund(task, w, 1) }
#endif
  od
}

inline reclaim(task, w) {
  if
#if defined(FENCE_SKIPS_SUSPENDED)
  :: now.claim[task] == w && phase[RUN(task, w)] != suspended -> settle(task, w, 0)
#elif defined(RECLAIM_FORGETS_TOP_UP)
  :: now.claim[task] == w -> now.allowance[task] = DEPOSIT; settle(task, w, 0)
#else
  :: now.claim[task] == w -> settle(task, w, 0)
#endif
  :: else
  fi
}

inline fence(w) {
  now.fenced[w] = 1;
  reclaim(0, w);
  reclaim(1, w)
}

proctype removal(byte w) {
  do
  :: d_step { !removed[w] -> removed[w] = 1 }
  :: d_step { removed[w] && !now.fenced[w] -> fence(w) }
#if defined(RECLAIM_BEFORE_FENCE)
  :: d_step { removed[w] && now.held[w] -> now.free = now.free + now.held[w]; now.held[w] = 0 }
#elif defined(RECLAIM_EARLY)
  :: d_step { !now.fenced[w] -> fence(w) }
#endif
  od
}

init {
  byte i;
  atomic {
    run worker(0, 0); run worker(0, 1); run worker(1, 0); run worker(1, 1);
    run owner(0, 0); run owner(0, 1); run owner(1, 0); run owner(1, 1);
    run removal(0); run removal(1)
  };
  do
  :: d_step { copy(safe, now); audit() }
  :: d_step { failovers < FAILOVERS -> failovers++; copy(now, safe) }
  od
}
