package dev.allot.replication;

import dev.allot.env.Context;
import dev.allot.membership.Membership;

/** What all the shards of one incarnation share. */
record Site(
    Context context,
    Membership membership,
    ShardLog.Listener listener,
    GroupCommit disk,
    Outbox outbox,
    HistoryPacer pacer,
    Fitness fitness,
    Patience patience,
    Quarantines quarantines) {}
