package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Job;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.job.Gates;
import dev.allot.shard.job.JobMail;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.WaitKind;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queues, on any shard, that wait for this shard's jobs. Each wait gets one verdict. */
public final class Followers {
  private static final int PER_PAGE = 200;

  private record Follower(int shard, Letter.Follow asked) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final RecordStore records;
  private final JobMail mail;
  private final Successors successors;

  Followers(
      ShardState state,
      ShardBatch batch,
      RecordStore records,
      Successors successors,
      JobMail mail) {
    this.state = state;
    this.batch = batch;
    this.records = records;
    this.mail = mail;
    this.successors = successors;
  }

  public void receive(int shard, Letter.Follow follow) {
    JobRecord record = records.find(follow.on().ref());
    if (record != null && follow.on().kind() != WaitKind.TURN) {
      // A restore may have forgotten the seal, and a follower from level 6 never set one.
      records.seal(record);
    }
    Letter.Verdict verdict = verdictOn(record, follow);
    if (record == null || verdict != null) {
      mail.post(shard, requireNonNull(verdict));
      return;
    }
    byte[] key = RowKeys.follower(record.ref, shard, follow.queue(), follow.on().kind());
    Follower known = batch.get(key, Follower.class);
    if (known == null || follow.supersedes(known.asked())) {
      batch.put(key, new Follower(shard, follow));
      record.followers += known == null ? 1 : 0;
      record.followedByItem |= follow.on().kind() == WaitKind.EACH;
      records.save(record);
    }
  }

  public void receive(int shard, Letter.Unfollow unfollow) {
    JobRecord record = records.find(unfollow.job());
    for (WaitKind kind : EnumSet.complementOf(EnumSet.of(WaitKind.TURN))) {
      byte[] key = RowKeys.follower(unfollow.job(), shard, unfollow.queue(), kind);
      Follower known = batch.get(key, Follower.class);
      if (record != null && known != null && known.asked().tasks() <= unfollow.tasks()) {
        batch.delete(key);
        record.followers--;
        records.save(record);
      }
    }
  }

  /**
   * Judges a page of followers, and posts the letter for the next. Those that the open batch has
   * added were judged as they came, and a change after that has a letter of its own.
   */
  void receive(Letter.Notify notify) {
    JobRef job = notify.job();
    JobRecord record = records.find(job);
    List<Store.Row> rows =
        batch.scan(
            RowKeys.follower(job, notify.fromShard(), notify.fromQueue()),
            RowKeys.follower(job, Integer.MAX_VALUE, 0),
            PER_PAGE,
            Integer.MAX_VALUE);
    for (Store.Row row : rows) {
      Follower follower = batch.get(row.key(), Follower.class);
      Letter.Verdict verdict = follower == null ? null : verdictOn(record, follower.asked());
      if (follower != null && verdict != null) {
        mail.post(follower.shard(), verdict);
        batch.delete(row.key());
        if (record != null) {
          record.followers--;
        }
      } else if (follower != null && follower.asked().on().kind() == WaitKind.INPUT) {
        mail.post(follower.shard(), new Letter.Verdict(follower.asked(), null, false, null));
      }
    }
    if (record != null) {
      records.save(record);
    }
    if (rows.size() == PER_PAGE) {
      Follower last = Codec.PLAIN.decode(rows.getLast().value(), Follower.class);
      // The page may have ended among the rows of one queue.
      mail.post(state.shard, new Letter.Notify(job, last.shard(), last.asked().queue()));
    }
  }

  private Letter.@Nullable Verdict verdictOn(@Nullable JobRecord record, Letter.Follow follow) {
    if (record == null && follow.metBeforeEra() != null) {
      return new Letter.Verdict(follow, null, false, null);
    }
    if (record == null) {
      boolean hadPassed = follow.round() > 0 || follow.on().wasDone();
      // One lane of a job may expire, and be sent more, while the follower waits for another.
      JobRecord later = hadPassed ? records.named(follow.on().ref()) : null;
      String failure =
          later != null && later.state() != Job.State.SUCCEEDED ? JobRecord.GAINED_A_LANE : null;
      // It would have stayed as long as its siblings, unless it was mended after its last verdict.
      boolean unmet =
          follow.on().kind() == WaitKind.FAILURE
              && requireNonNullElse(follow.on().siblings(), 0) > 0;
      return new Letter.Verdict(follow, hadPassed ? failure : Gates.FORGOTTEN, unmet, null);
    }
    Letter.Verdict verdict =
        // A taker of files follows until it ends, also when its waits are checked again.
        follow.metBeforeEra() == null || follow.on().kind() == WaitKind.INPUT
            ? record.verdictOn(follow)
            : record.secondVerdictOn(follow, state::mayHaveLostResults);
    if (follow.on().kind() != WaitKind.TURN) {
      successors.note(follow, verdict);
    }
    return verdict;
  }
}
