package dev.allot.node.disk;

import static java.util.Objects.requireNonNull;

import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.WALRecoveryMode;

/** How RocksDB is set up. Memory is taken as it is used, so a quiet store stays small. */
final class RocksSettings implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final int HINT_BYTES = 7;

  private final LRUCache cache = new LRUCache(32 * MIB, 2);
  private final BloomFilter filter = new BloomFilter(10);
  private final Options options = withInsertHints();

  RocksSettings() {
    options.setCreateIfMissing(true);
    options.setMaxLogFileSize(MIB).setKeepLogFileNum(2).setStatsDumpPeriodSec(0);
    options.setStatsPersistPeriodSec(0).setMaxFileOpeningThreads(1);

    // A write on the loop makes no system call; the sync thread hands the log to the kernel.
    options.setManualWalFlush(true).setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery);

    // A stalled write stalls the whole peer, so flushes and compactions may fall far behind.
    options.setWriteBufferSize(48 * MIB).setMaxWriteBufferNumber(4).setArenaBlockSize(MIB / 4);
    // Each new table spans every shard, so merging it rewrites the level below. Do that seldom.
    options.setLevel0FileNumCompactionTrigger(12);
    options.setLevel0SlowdownWritesTrigger(64).setLevel0StopWritesTrigger(128);
    options.setMaxBackgroundJobs(2).setAvoidUnnecessaryBlockingIO(true);
    options.setCompressionType(CompressionType.LZ4_COMPRESSION);

    // Tables go to the disk in small pieces, so that a log sync never queues behind a whole one.
    options.setBytesPerSync(MIB);

    // Every new task's key is looked up and not found.
    options.setMemtablePrefixBloomSizeRatio(0.02).setMemtableWholeKeyFiltering(true);
    options.setTableFormatConfig(
        new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter));

    // After a range deletion, the next read sorts all those of its memtable again.
    options.setMemtableMaxRangeDeletions(2000);
  }

  /**
   * A key starts with its shard, its kind of row and its queue, and most rows come in order within
   * those. Remembering the last place for each such prefix spares the search from the top.
   */
  private static Options withInsertHints() {
    var hints = new Properties();
    hints.setProperty("memtable_insert_with_hint_prefix_extractor", "capped:" + HINT_BYTES);
    try (var shared = new DBOptions();
        var rows = requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(hints))) {
      return new Options(shared, rows).setAllowConcurrentMemtableWrite(false);
    }
  }

  Options options() {
    return options;
  }

  @Override
  public void close() {
    options.close();
    filter.close();
    cache.close();
  }
}
