package dev.allot.gateway;

import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import dev.allot.api.Reply;
import dev.allot.shard.model.KeptResults;
import dev.allot.view.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that save a pool and restore it. Each is harmless to repeat. */
public interface BackupApi {
  /** A backup keeps the one that it reads after its shards, which has every lane that they know. */
  void head(Reply<BackupHead> reply);

  /** With no cursor, it takes a snapshot. Fails as expired if the shard must be begun again. */
  void page(String pool, int shard, @Nullable String after, Reply<BackupPage> reply);

  /** One that has every lane that a page read so far knows. */
  void latestView(Reply<View> reply);

  /**
   * Says that a backup which holds its files is on a disk. See {@link dev.allot.view.HeldBackups}.
   */
  void savedWithFiles(Reply<Boolean> reply);

  /** What a shard's expired results had collected. It needs level 7. */
  void keptResults(int shard, KeptResults.Query query, Reply<KeptResults.Page> reply);

  /** Founds a pool whose shards wait for their pages, and answers with the backup's id. */
  void found(byte[] state, Reply<String> reply);

  /** Gives up the disks of shards that wait for them, and has them wait for their pages. */
  void refill(byte[] state, List<Integer> shards, Reply<String> reply);

  /** Answers with how many pages the shard has, or with {@link BackupPage#FINISHED}. */
  void load(String backup, int shard, byte[] rows, Reply<Integer> reply);

  /** Opens the shards, all at once. */
  void finish(String backup, Reply<Boolean> reply);
}
