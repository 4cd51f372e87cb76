package dev.allot.sim.swarm;

import com.google.common.collect.ImmutableList;
import dev.allot.sim.check.Promise;
import dev.allot.sim.patch.Patch;

/**
 * Mistakes that the swarm must notice. Each is an edit to the source of the peer. If that code
 * changes so that an edit no longer applies, plant the same mistake in the new code.
 */
enum PlantedBug {
  ACKNOWLEDGE_ON_TWO_DISKS(
      "replication/log/OwnedLog",
      "reachedBy(ReplicaSet.COPIES, replica -> replica.synced)",
      "reachedBy(2, replica -> replica.synced)",
      Promise.DURABILITY),
  SKIP_A_SYNC(
      "replication/log/Secondary",
      "term.afterSync(",
      "((java.util.function.Consumer<Runnable>) Runnable::run).accept(",
      Promise.DURABILITY),
  SKIP_THE_SEAL(
      "replication/recovery/Recovery",
      "(!survey.unsealed().isEmpty() || survey.outdated())",
      "false",
      Promise.DURABILITY),
  TRUST_AN_OLD_DISK(
      "replication/recovery/Survey",
      "member.id().equals(seat.id())",
      "member.disk() == seat.disk()",
      Promise.DURABILITY),
  WAIT_THROUGH_A_SECOND_FAILURE(
      "view/ReplicaSet",
      "filter(Seat::whole).count() >= COPIES",
      "filter(Seat::whole).count() >= 1",
      Promise.DURABILITY),
  WAIT_FOR_EVER(
      "replication/host/GraceClock", "if (!set.inGrace()) {", "if (true) {", Promise.PROGRESS),
  FORGET_AN_ABSENT_DISK(
      "replication/log/OwnedLog",
      "awaiting = !term.set().awaited().isEmpty();",
      "",
      Promise.PROGRESS),
  KEEP_THE_STAND_IN(
      "view/plan/ReplicaPlacement", "regain(draft, kept);", "false;", Promise.PROGRESS),
  TRIM_WHAT_THE_ABSENT_NEED(
      "replication/log/OwnedLog",
      "if (term.set().whole()) {",
      "local.trimUpTo(everywhere); if (false) {",
      Promise.PROGRESS),
  OVERWRITE_A_NEW_ROW_WITH_HISTORY(
      "replication/storage/Replica", "changed.add(row.key())", "{}", Promise.DURABILITY),
  MISSTATE_AN_OLD_ROW("shard/result/Results", "task.row(),", "null,", Promise.DURABILITY),
  RECLAIM_FROM_A_SUSPECT(
      "shard/claim/Claims",
      "view.member(requireNonNull(claim.worker())) == null",
      "(view.member(claim.worker()) == null || view.member(claim.worker()).state() == dev.allot.view.Member.State.SUSPECT)",
      Promise.ONE_RESULT),
  START_AFTER_A_REFOUND(
      "membership/rules/GoingBack",
      "revision = revision.with(next).withAudit(notes(poolConfig, next, others, id));",
      "",
      Promise.PAUSE),
  NEVER_RECLAIM(
      "shard/claim/Claims",
      "reclaim(unfenced.pollFirstEntry().getValue());",
      "unfenced.clear();",
      Promise.RECOVERY),
  MISS_A_REMOVAL_THAT_FOLLOWS_A_SUSPICION(
      "shard/state/ClaimsByWorker",
      "!(wasTrusted && next.trusts(was.id()))",
      "wasTrusted != next.trusts(was.id())",
      Promise.RECOVERY),
  PARK_NOTHING(
      "shard/claim/Claims", "if (adoptions.park(claim)) {", "if (false) {", Promise.PROGRESS),
  PARK_A_BRIEF_RUN(
      "shard/state/ShardState",
      "ranMs < OwnerMessage.Orphan.LEAST_RUN_MS",
      "ranMs < 1000",
      Promise.RECOVERY),
  KEEP_A_PARKED_CLAIMS_ESCROW(
      "shard/claim/Adoptions", "purse.settle(claim.allowanceMs(), 0);", "0;", Promise.CONSERVATION),
  TAKE_A_PARKED_CLAIM_FOR_UNSTARTED(
      "shard/model/Claim",
      "allowanceMs > 0 || absence != null",
      "allowanceMs > 0",
      Promise.ONE_RESULT),
  NEVER_ASK_A_SUCCESSOR("shard/claim/Adoptions", "ask.test(successor)", "false", Promise.PROGRESS),
  THAW_BEFORE_THE_ADOPTION(
      "worker/Worker",
      "boolean barred = execution.orphaned() ||",
      "boolean barred =",
      Promise.RECOVERY),
  REPORT_BEFORE_THE_ADOPTION(
      "worker/ShardLink", "orphans.add(outcome.claim());", "", Promise.PROGRESS),
  ADOPT_BEFORE_THE_COMMIT(
      "shard/claim/Adoptions",
      "batch.afterCommit(() -> router.send(heir, answer));",
      "batch.use(); router.send(heir, answer);",
      Promise.CONSERVATION),
  ADOPT_WITHOUT_THE_PAST_USE(
      "shard/claim/Adoptions",
      "return orphan.usedMs() + slots",
      "return slots",
      Promise.CONSERVATION),
  ADOPT_BEYOND_A_CAP("shard/claim/Adoptions", "hasPermits.test(plea)", "true", Promise.PLACEMENT),
  IGNORE_LOST_AFTER(
      "shard/state/ShardState",
      "return Math.min(ranMs, lanes.lostAfterMsOf(",
      "return Math.min(ranMs, 300_000 + lanes.lostAfterMsOf(",
      Promise.RECOVERY),
  WAIT_FOR_LONGER_THAN_IT_RAN(
      "shard/state/ShardState",
      "return Math.min(ranMs, lanes.lostAfterMsOf(",
      "return Math.min(2 * ranMs, lanes.lostAfterMsOf(",
      Promise.RECOVERY),
  KEEP_A_RUN_FROZEN_FOR_EVER(
      "worker/Worker",
      "} else if (execution != null) {\n      stop(",
      "} else if (false) {\n      stop(",
      Promise.RECOVERY),
  KILL_A_RUN_IN_AN_OUTAGE(
      "worker/Worker",
      "startHeld();\n    boolean refusedLately",
      """
      all.stream()
          .filter(run -> frozen && run.started() && context.loop().nowMs() - run.arrivedAtMs > 600_000)
          .forEach(run -> stop(run, Outcome.Cause.PEER_STOPPED, "", 0));
      all = links.executions();
      startHeld();
      boolean refusedLately""",
      Promise.ONE_RESULT),
  ASK_NO_SUCCESSOR_FOR_A_YOUNG_RUN(
      "shard/claim/Adoptions",
      "return Claim.Heir.PRESENT;",
      "return Claim.Heir.UNKNOWN;",
      Promise.PROGRESS),
  END_KEPT_RUNS_AT_A_RESTART(
      "worker/Orphans", "runs.removeIf(run -> run.run().outlivesProcess());", "", Promise.PROGRESS),
  RESTART_UNDER_A_RUN_THAT_IS_NOT_KEPT(
      "worker/Worker", "&& execution.run().outlivesProcess()", "", Promise.PROGRESS),
  SAVE_NO_OUTCOME(
      "worker/KeptRuns", "handle.saveOutcome(Codec.PLAIN.encode(outcome));", "", Promise.PROGRESS),
  CHARGE_FOR_THE_PEERS_ABSENCE(
      "worker/Execution",
      "progress, saved.ranOnMicros());",
      "progress, saved.ranOnMicros() + saved.stoodMicros());",
      Promise.CONSERVATION),
  KILL_KEPT_RUNS_TOO_SOON(
      "worker/KeptRuns", "tree.lostAfterMsOf(lane) + REMOVAL_MS", "0", Promise.PROGRESS),
  TAKE_SILENCE_FOR_AN_HEIR(
      "shard/claim/Adoptions",
      "if (successorOf(claim) != null) {",
      "if (true) {",
      Promise.RECOVERY),
  KEEP_A_RECORDED_OUTCOME(
      "worker/Worker", "kept.release(link.shard, claim);", "", Promise.RECOVERY),
  START_A_REPEATED_ASSIGNMENT(
      "worker/ShardLink", "claim > highestClaim", "true", Promise.ONE_RESULT),
  FORGET_A_TASK_ENDED_BY_A_SHUTDOWN(
      "worker/ShardLink", "abandoned.add(claim);", "", Promise.ONE_RESULT),
  SEND_A_CLAIM_THAT_IS_TAKEN_BACK(
      "shard/claim/RollCall",
      "orders.assignments().removeIf(called::unanswered);",
      "",
      Promise.ONE_RESULT),
  TELL_THE_HEIR_THAT_SENT_CLAIMS_NEVER_LEFT(
      "shard/claim/UnsentClaims", "held.remove(assignment.claim());", "", Promise.ONE_RESULT),
  START_ON_A_NOTICE(
      "worker/Worker",
      "prepare(notice.shard(), assignment));",
      "take(links.to(notice.shard()), assignment));",
      Promise.CONSERVATION),
  CHARGE_TWICE(
      "ledger/Purse",
      "charges.move(charge);",
      "charges.move(charge); loans.move(charge); charges.move(charge);",
      Promise.CONSERVATION),
  ADD_COUNTERS_IN_A_MERGE(
      "ledger/Ledger",
      "flow.raise(counter.total() - flow.total);",
      "flow.raise(counter.total());",
      Promise.CONSERVATION),
  DENY_A_LANE_ON_A_STALE_VIEW(
      "gateway/submit/Submitter",
      "fresh.then(reply, this::sendUnlessInvalid);",
      "sendUnlessInvalid(router.view());",
      Promise.PROGRESS),
  SLOW_AGAINST_ITS_WISH(
      "worker/Execution",
      "return slowableShape && pausable() && canSlow;",
      "return true;",
      Promise.SUSPENSION),
  LET_THE_TIME_LIMIT_RUN_ON(
      "worker/TaskRun",
      "1e3 - now().givenMicros();",
      "1e3 - now().activeMicros();",
      Promise.SUSPENSION),
  CHARGE_THE_TIME_SLOWED(
      "worker/TaskRun",
      "slotMs(chargedMicros),",
      "slotMs(last.activeMicros()),",
      Promise.CONSERVATION),
  SKIP_THE_MEMORY_CHECK("worker/PeerRoom", ": Obstacle.MEMORY;", ": null;", Promise.PLACEMENT),
  START_AFTER_A_PART_OF_A_JOB(
      "shard/record/JobRecord", " && tasksCounted() >= size;", ";", Promise.JOB_ORDER),
  TAKE_A_WHOLE_JOB_FOR_ONE_CUT_SHORT(
      "shard/record/RecordStore",
      "record.cancelled &= !record.whole();",
      "record.abandoned |= record.cancelled;",
      Promise.JOB_ORDER),
  CLEAN_UP_AT_THE_FIRST_FAILURE(
      "shard/record/JobRecord",
      "case END, FAILURE -> over();",
      "case END, FAILURE -> over() || failure() != null;",
      Promise.JOB_ORDER),
  HOLD_NO_LATER_QUEUE("shard/ShardJobs", "controls.opened(queue);", "", Promise.JOB_HOLD),
  TAKE_ANY_ITEM_FOR_A_SUCCESS(
      "shard/job/ItemWaits", "ended.ending() == ItemEnding.SUCCEEDED", "true", Promise.JOB_ORDER),
  FORGET_PERMITS_AT_A_TAKEOVER(
      "shard/job/JobPermitIssuer",
      "record(Codec.PLAIN.decode(row.value(), JobPermitReport.class));",
      "",
      Promise.JOB_LIMIT),
  FORGET_CHARGES_AT_A_TAKEOVER(
      "shard/usage/ChargeTally",
      "mark == null ? state.nextBlock : mark.block()",
      "state.nextBlock",
      Promise.CONSERVATION),
  LIST_NO_CLAIMED_TASK(
      "shard/TaskListing", "BY_PLACE.compare(task, first) >= 0", "false", Promise.DURABILITY),
  KEEP_NO_VOTE_FOR_A_STOPPED_PEER(
      "membership/rules/ViewDraft",
      "stopped.stream().limit(kept)",
      "stopped.stream().limit(0)",
      Promise.PROGRESS),
  KEEP_THE_VOTE_OF_A_REPLACED_PEER(
      "membership/rules/ViewDraft", ".limit(grown)", ".limit(0)", Promise.PROGRESS),
  GIVE_LEAVE_WHATEVER_THE_VOTES(
      "membership/rules/StopSafety", ".or(() -> outvotedWithout(peer))", "", Promise.PROGRESS),
  COUNT_ON_THE_VOTES_OF_STOPPED_PEERS(
      "membership/rules/Headcount",
      "votes, voters.size());",
      "votes + voters.size() - stable.size(), voters.size());",
      Promise.PROGRESS),
  REFOUND_BY_A_FOLDERS_OWN_HISTORY(
      "membership/local/FolderState",
      ".putLong(family)",
      ".putLong(refoundedFrom.isEmpty() ? pool : refoundedFrom.getFirst())",
      Promise.PROGRESS),
  TAKE_A_REJOIN_FOR_A_RESTART(
      "membership/rules/ViewDraft",
      "Boolean.TRUE.equals(application.rejoins())",
      "false",
      Promise.PLANNED_STOP),
  ASK_AGAIN_FOR_A_CANCELLED_STOP(
      "peer/StopReconciler",
      "stop.backAtMs() != null && before.hasTurn()",
      "before.requested() && !before.failing()",
      Promise.PLANNED_STOP),
  TAKE_ANY_REMOVAL_FOR_A_DRAIN(
      "peer/Peer",
      "if (present.membership.drained() && (done || !config.workerOnly())) {",
      "if (draining && idleWatch == null) {",
      Promise.PROGRESS),
  LET_AN_ADDRESS_STAND_FOR_A_DISK(
      Promise.DURABILITY,
      new Patch("view/plan/ShardPlanner", ".filter(Member::newDisk)", ""),
      new Patch(
          "view/ReplicaSet",
          "newDisks.get(seat.node())",
          "newDisks.values().stream().filter(peer -> peer.address().equals(seat.address())).findFirst().orElse(null)")),
  COUNT_A_MOVED_DISK_TWICE(
      Promise.DURABILITY,
      new Patch("view/plan/ShardPlanner", ".filter(Member::newDisk)", ""),
      new Patch(
          "view/ReplicaSet",
          "newDisks.get(seat.node())",
          "newDisks.values().stream().filter(peer -> peer.address().equals(seat.address())).findFirst().orElse(null)"),
      new Patch("replication/recovery/Survey", "free.remove(at)", "free.get(at)")),
  WRITE_A_BATCH_THAT_CANNOT_BE_SENT(
      "shard/store/ShardBatch",
      "hasRoom() && bytes < MAX_DEFERRABLE_BYTES",
      "true",
      Promise.PROGRESS),
  START_THE_FIRST_MEMBER_ALONE(
      "shard/claim/Gangs",
      "roll.started.nextClearBit(1) >= gangOf(claim).size()",
      "true",
      Promise.PLACEMENT),
  CLOSE_A_GANG_AT_ITS_FIRST_OUTCOME(
      "shard/claim/Gangs",
      "boolean isOver(Claim claim) {",
      "boolean isOver(Claim claim) { if (rollOf(claim).ended.containsKey(0)) return true;",
      Promise.ONE_RESULT),
  OVERLOOK_A_LOST_MEMBER(
      "shard/claim/Gangs",
      ".outcome(claim, missing(claim), atMostOnce)",
      ".outcome(claim, List.of(), atMostOnce)",
      Promise.ONE_RESULT),

  AGE_THROUGH_A_PAUSE(
      "shard/Ageing",
      "Math.min(loop.nowMs() - tickedAtMs, LONGEST_TICK_MS);",
      "0; state.ageMs += loop.nowMs() - tickedAtMs;",
      Promise.DURABILITY),
  DECIDE_ON_HALF_THE_VOTES(
      "membership/rules/Quorums",
      "survivors >= majority(voters.size())",
      "survivors >= voters.size() / 2",
      Promise.AGREEMENT);

  final ImmutableList<Patch> patches;
  final Promise breaks;

  PlantedBug(String file, String right, String wrong, Promise breaks) {
    this(breaks, new Patch(file, right, wrong));
  }

  PlantedBug(Promise breaks, Patch... patches) {
    this.patches = ImmutableList.copyOf(patches);
    this.breaks = breaks;
  }

  /** The seeds that are searched come after this one. */
  long seedsFrom() {
    return patches.stream().anyMatch(patch -> patch.file().endsWith("/Gangs"))
        ? GangTrial.ALONE_FROM_SEED
        : 0;
  }

  /** False if the seed lacks the ending that would show this bug. */
  boolean mayShowIn(long seed) {
    return switch (this) {
      case KEEP_THE_VOTE_OF_A_REPLACED_PEER,
          GIVE_LEAVE_WHATEVER_THE_VOTES,
          COUNT_ON_THE_VOTES_OF_STOPPED_PEERS ->
          RepairEnding.WEARING_DOWN.drawnBy(seed);
      case REFOUND_BY_A_FOLDERS_OWN_HISTORY, START_AFTER_A_REFOUND ->
          RepairEnding.TWO_REFOUNDS.drawnBy(seed);
      case TAKE_A_REJOIN_FOR_A_RESTART, ASK_AGAIN_FOR_A_CANCELLED_STOP ->
          RepairEnding.STOP_BEHIND_A_SPLIT.drawnBy(seed);
      case PARK_NOTHING,
          KEEP_A_PARKED_CLAIMS_ESCROW,
          TAKE_A_PARKED_CLAIM_FOR_UNSTARTED,
          NEVER_ASK_A_SUCCESSOR,
          THAW_BEFORE_THE_ADOPTION,
          REPORT_BEFORE_THE_ADOPTION,
          ADOPT_BEFORE_THE_COMMIT,
          ADOPT_WITHOUT_THE_PAST_USE,
          ADOPT_BEYOND_A_CAP,
          IGNORE_LOST_AFTER,
          WAIT_FOR_LONGER_THAN_IT_RAN,
          KILL_A_RUN_IN_AN_OUTAGE,
          KEEP_A_RUN_FROZEN_FOR_EVER ->
          LongRuns.drawnBy(seed);
      case WAIT_THROUGH_A_SECOND_FAILURE,
          FORGET_AN_ABSENT_DISK,
          KEEP_THE_STAND_IN,
          WAIT_FOR_EVER,
          TRIM_WHAT_THE_ABSENT_NEED ->
          RepairEnding.ABSENCE.drawnBy(seed);
      case ASK_NO_SUCCESSOR_FOR_A_YOUNG_RUN,
          END_KEPT_RUNS_AT_A_RESTART,
          RESTART_UNDER_A_RUN_THAT_IS_NOT_KEPT,
          SAVE_NO_OUTCOME,
          KILL_KEPT_RUNS_TOO_SOON,
          KEEP_A_RECORDED_OUTCOME,
          CHARGE_FOR_THE_PEERS_ABSENCE ->
          LongRuns.drawnBy(seed) && LongRuns.keepsRunsIn(seed);
      default -> true;
    };
  }
}
