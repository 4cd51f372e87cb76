/*
 * Absences: a stand-in takes a seat at once, and puts off copying history while the seat's own disk
 * is awaited. It follows ReplicaSet.java, Absences.java and Repair.java. Sealing is left to
 * seal.pml, so no batch is abandoned here, and a disk's log is a range of indexes.
 *
 * Any peer may go and return, LEAVES times in all, and the wait may end at any time. Until the set
 * is whole again, any two disks may be emptied or rolled back, with nothing to show it. Then:
 *
 * - The listed disks can always be joined to a whole copy of every committed batch.
 * - A sound disk of the last whole set is never emptied, and is not dropped while it is awaited.
 * - A set is called steady only if three of its seats have all of the shard.
 */
#ifndef WIDTH
#define WIDTH 4
#endif
#ifndef DISKS
#define DISKS (WIDTH + 1)
#endif
#ifndef LEAVES
#define LEAVES 2
#endif
#ifndef LOSSES
#define LOSSES 2
#endif
#define TOP 3 /* Batch 1 is the history. */

#define BIT(d) (1 << (d))
#define HAS(set, d) (((set) >> (d)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6))
#define ANY_DISK(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5) :: step(6)
#define FIRST (BIT(WIDTH) - 1)

byte last[7];
byte oldest[7]; /* It has the undo records after this index. */
byte whole = FIRST; /* the disks that have the history */
byte seats = FIRST;
byte believed = FIRST; /* the disks that the view takes to have it */
byte home = FIRST; /* the last whole set */
byte listed = FIRST;
byte inStep = FIRST; /* the seats that have been patched in this term */
byte away;
byte harmed;
byte committed = 1;
byte everywhere = 1;
byte leaves;
bool complete = true;
bool waiting;
hidden byte i, j, reach, sources;
byte current; /* the disks of the batch being written */

#ifdef WAIT_AT_SECOND_FAILURE
#define ENOUGH 2
#else
#define ENOUGH 3
#endif
#define AWAITED (waiting && (home & ~seats) != 0 && COUNT(seats & believed) >= ENOUGH)

#define AT_HEAD(d) ((last[d] == committed) << (d))
#define CURRENT (AT_HEAD(0) | AT_HEAD(1) | AT_HEAD(2) | AT_HEAD(3) | AT_HEAD(4) | AT_HEAD(5) | AT_HEAD(6))
#define SOURCES (CURRENT & whole & listed & ~away)

inline check() {
  reach = 0;
  for (i : 0 .. DISKS - 1) {
    reach = (HAS(whole & listed, i) && last[i] > reach -> last[i] : reach)
  }
  for (j : 1 .. TOP) {
    for (i : 0 .. DISKS - 1) {
      reach = (HAS(listed, i) && reach > 0 && oldest[i] <= reach && last[i] > reach -> last[i] : reach)
    }
  }
  assert(reach == committed)
}

/* A batch is on three disks, and the other seats may lag. */
inline write(d) {
  atomic {
    committed < TOP && HAS(seats & inStep & SOURCES, d) && COUNT(seats & inStep & CURRENT) >= 3;
    current = seats & inStep & CURRENT;
    do
    :: COUNT(current) == 3 -> break
    :: COUNT(current) > 3 && d != 0 && HAS(current, 0) -> current = current & ~BIT(0)
    :: COUNT(current) > 3 && d != 1 && HAS(current, 1) -> current = current & ~BIT(1)
    :: COUNT(current) > 3 && d != 2 && HAS(current, 2) -> current = current & ~BIT(2)
    :: COUNT(current) > 3 && d != 3 && HAS(current, 3) -> current = current & ~BIT(3)
    :: COUNT(current) > 3 && d != 4 && HAS(current, 4) -> current = current & ~BIT(4)
    :: COUNT(current) > 3 && d != 5 && HAS(current, 5) -> current = current & ~BIT(5)
    :: COUNT(current) > 3 && d != 6 && HAS(current, 6) -> current = current & ~BIT(6)
    od;
    d_step {
      committed++;
      for (i : 0 .. DISKS - 1) {
        last[i] = last[i] + HAS(current, i)
      }
      everywhere = (current == seats -> committed : everywhere);
      current = 0;
      check()
    }
  }
}

/* From the whole copy that reaches furthest back, as Survey.rescue would find it. */
inline patch(d) {
  d_step {
    HAS(seats, d) && !HAS(inStep & CURRENT, d) && SOURCES != 0;
    sources = CURRENT & listed & ~away;
    reach = TOP;
    for (i : 0 .. DISKS - 1) {
      reach = (HAS(sources, i) && oldest[i] < reach -> oldest[i] : reach)
    }
    if
    :: last[d] < reach || last[d] == 0 ->
         assert(!HAS(home, d) || harmed != 0 || COUNT(home & ~away) < 3);
         whole = whole & ~BIT(d);
         oldest[d] = everywhere
    :: else
    fi;
    last[d] = committed;
    inStep = inStep | BIT(d);
    everywhere = ((inStep & CURRENT) == seats -> committed : everywhere);
    check()
  }
}

/* A new owner has an old but whole copy brought forward by one that has only the newer batches. */
inline merge(d) {
  d_step {
    HAS(whole & listed & ~away, d) && SOURCES == 0;
    for (i : 0 .. DISKS - 1) {
      last[d] = (HAS(listed & ~away, i) && oldest[i] <= last[d] && last[i] > last[d] -> last[i] : last[d])
    }
    skip
  }
}

inline copy(d) {
  d_step {
    HAS(inStep & CURRENT & ~whole, d) && SOURCES != 0 && (!AWAITED || HAS(believed, d));
    whole = whole | BIT(d)
  }
}

#ifdef TRIM_WHILE_AWAY
#define MAY_TRIM true
#else
#define MAY_TRIM complete
#endif

inline trim() {
  d_step {
    MAY_TRIM;
    for (i : 0 .. DISKS - 1) {
      oldest[i] = (HAS(inStep, i) && everywhere <= last[i] && everywhere > oldest[i] -> everywhere : oldest[i])
    }
    check()
  }
}

#if defined(STAND_IN_IS_WHOLE)
#define MAY_COMPLETE true
#elif defined(FORGET_THE_ABSENT)
#define MAY_COMPLETE ((seats & ~whole) == 0)
#else
#define MAY_COMPLETE ((seats & ~whole) == 0 && !AWAITED)
#endif

inline makeWhole() {
  d_step {
    !complete && inStep == seats && COUNT(seats) >= 3 && MAY_COMPLETE;
#ifndef STAND_IN_IS_WHOLE
    assert(!AWAITED);
#endif
    for (i : 0 .. DISKS - 1) {
      last[i] = (HAS(seats, i) -> last[i] : 0);
      oldest[i] = (HAS(seats, i) -> oldest[i] : 0)
    }
    whole = whole & seats;
    believed = seats;
    home = seats;
    listed = seats;
    harmed = 0;
    complete = true;
    waiting = false;
    check()
  }
}

#ifdef TRUST_THE_RETURNED
#define VERIFIED true
#else
#define VERIFIED (inStep == seats && (seats & believed & ~whole) == 0)
#endif

inline newTerm() {
  waiting = waiting || complete;
  complete = false;
  inStep = 0;
  listed = listed | seats
}

/* Its seat goes to any other disk, or to none. */
inline leave(d) {
  atomic {
    HAS(seats, d) && leaves < LEAVES && (leaves > 0 || d == 0);
    leaves++;
    away = away | BIT(d);
    seats = seats & ~BIT(d);
    if
    :: skip
    :: !HAS(seats | away, WIDTH) && DISKS > WIDTH -> seats = seats | BIT(WIDTH)
    :: !HAS(seats | away, WIDTH + 1) && DISKS > WIDTH + 1 -> seats = seats | BIT(WIDTH + 1)
    fi;
    newTerm()
  }
}

/* It takes a stand-in's seat, or an empty one. */
inline comeBack(d) {
  atomic {
    HAS(away, d);
    away = away & ~BIT(d);
    if
    :: HAS(home, d) && COUNT(seats) < WIDTH -> seats = seats | BIT(d); newTerm()
    :: HAS(home, d) && HAS(seats & ~home, WIDTH) -> seats = (seats & ~BIT(WIDTH)) | BIT(d); newTerm()
    :: HAS(home, d) && HAS(seats & ~home, WIDTH + 1) -> seats = (seats & ~BIT(WIDTH + 1)) | BIT(d); newTerm()
    :: else
    fi
  }
}

/* Its peer restarts, and so is seated again in a new term. */
inline harm(d) {
  atomic {
    HAS(listed, d) && !complete && last[d] > 0 && COUNT(harmed | BIT(d)) <= LOSSES;
    harmed = harmed | BIT(d);
    if
    :: last[d] = 0; oldest[d] = 0; whole = whole & ~BIT(d)
    :: last[d] > oldest[d] -> last[d] = oldest[d]
    fi;
    d_step { inStep = (HAS(seats, d) -> 0 : inStep); check() }
  }
}

init {
  d_step {
    for (i : 0 .. WIDTH - 1) {
      last[i] = 1;
      oldest[i] = 1
    }
    skip
  };
  do
  ANY_DISK(write)
  ANY_DISK(patch)
  ANY_DISK(merge)
  ANY_DISK(copy)
  ANY_DISK(leave)
  ANY_DISK(comeBack)
  ANY_DISK(harm)
  :: trim()
  :: makeWhole()
  :: d_step { AWAITED && VERIFIED -> assert(COUNT(seats & inStep & whole) >= 3) }
  :: d_step { waiting -> waiting = false }
  od
}
