/*
 * The cells of one machine, through several processes of its peer. Each can die at any step, and
 * each janitor can be late by any time. No clock is modelled, so its wait can end at any moment.
 *
 * A peer and its janitor share one opening of a file, and so its two locks. The kernel drops those
 * when both have ended. The cells are children of the first zygote, which lives while any holder
 * does. A later zygote lives while its own peer or holder does.
 */
#define PEERS 3
#define NOBODY 255

bit dead[PEERS];
bit hasJanitor[PEERS];
bit inCharge[PEERS];
bit serves[PEERS];
byte mayFreeze = NOBODY;
byte holder;
bit cleaning;

#define ZYGOTE_LIVES(who) (!cleaning && (who == 0 || who == holder))
#define ALONE (!inCharge[0] && !inCharge[1] && !inCharge[2])

proctype janitor(byte who) {
  dead[who];
#ifdef UNLOCK_BEFORE_FREEZE
  mayFreeze = NOBODY;
#endif
  /* It freezes the cells, and nothing would thaw them again under a later peer. */
  assert(!serves[1] && !serves[2]);
#ifndef UNLOCK_BEFORE_FREEZE
  mayFreeze = NOBODY;
#endif
  inCharge[who] = 0;
  if
#ifdef CLEAN_UNASKED
  :: d_step { true ->
#else
  :: d_step { ALONE ->
#endif
       /* No cell is killed under a peer that has taken it over. */
       assert(!serves[1] && !serves[2]);
       cleaning = 1
     }
#ifdef LEAVE_IT_TO_A_SUCCESSOR
  :: !ALONE
#else
  :: !ALONE && !ZYGOTE_LIVES(who)
#endif
  fi
}

proctype peer(byte who) {
  byte step;
  who == 0 || dead[who - 1];
  do
  :: d_step { step == 0 && !cleaning -> inCharge[who] = 1; step++ }
  :: d_step { step == 1 && mayFreeze == NOBODY -> mayFreeze = who; step++ }
  :: atomic { step == 2 -> hasJanitor[who] = 1; step++; run janitor(who) }
  :: d_step { step == 3 -> holder = who; step++ }
  :: d_step { step == 4 -> assert(!cleaning); serves[who] = 1; step++ }
  :: who > 0 || step == 5 -> break
  od;
  atomic {
    dead[who] = 1;
    serves[who] = 0;
    if
    :: !hasJanitor[who] -> inCharge[who] = 0; mayFreeze = (mayFreeze == who -> NOBODY : mayFreeze)
    :: else
    fi
  }
}

init {
  atomic { run peer(0); run peer(1); run peer(2) };
  /* Once no peer is left, some janitor ends the cells. */
  timeout -> assert(cleaning)
}
