package dev.allot.replication.term;

import dev.allot.env.Context;
import dev.allot.membership.Membership;
import dev.allot.replication.ShardLog;
import dev.allot.replication.storage.DiskHealth;
import dev.allot.replication.storage.GroupCommit;

/** What all the shards of one incarnation share. */
public record Site(
    Context context,
    Membership membership,
    ShardLog.Listener listener,
    GroupCommit disk,
    Outbox outbox,
    HistoryPacer pacer,
    PatchLine patchLine,
    DiskHealth diskHealth,
    Quarantines quarantines) {}
