package dev.allot.node.disk;

import static java.util.Objects.requireNonNull;

import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.WALRecoveryMode;

/** How RocksDB is set up. Memory is taken as it is used, so a quiet store stays small. */
final class RocksSettings implements AutoCloseable {
  /** In level 0, where writes stop. */
  static final int MOST_NEW_TABLES = 128;

  private static final int LEAST_NEW_TABLES = 8;
  private static final int NEW_TABLES_MERGED = 12;
  private static final long MIB = 1 << 20;
  private static final int HINT_BYTES = 7;

  /** An older RocksDB takes a newer format for damage, so it rises only with the data format. */
  private static final int TABLE_FORMAT = 7;

  private final LRUCache cache = new LRUCache(64 * MIB, 2, false, 0.5);
  private final BloomFilter filter = new BloomFilter(10);
  private final Options options = fromText();

  /** Files scale with a small disk, so that a compaction still fits when that is nearly full. */
  RocksSettings(long diskBytes) {
    long bufferBytes = Math.clamp(diskBytes / 400, MIB, 48 * MIB);
    options.setTargetFileSizeBase(bufferBytes).setMaxBytesForLevelBase(5 * bufferBytes);
    options.setMaxCompactionBytes(12 * bufferBytes);

    options.setCreateIfMissing(true);
    options.setMaxLogFileSize(MIB).setKeepLogFileNum(2).setStatsDumpPeriodSec(0);
    options.setStatsPersistPeriodSec(0).setMaxFileOpeningThreads(1);

    // The redo log makes writes durable, so this log reaches the kernel only in large pieces.
    options.setManualWalFlush(true).setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery);

    // A stalled write stalls every shard here, so flushes and compactions may fall far behind.
    options.setWriteBufferSize(bufferBytes).setMaxWriteBufferNumber(4).setArenaBlockSize(MIB / 4);
    // Each new table spans every shard, so merging it rewrites the level below. Do that seldom.
    options.setLevel0FileNumCompactionTrigger(NEW_TABLES_MERGED);
    options
        .setLevel0SlowdownWritesTrigger(MOST_NEW_TABLES / 2)
        .setLevel0StopWritesTrigger(MOST_NEW_TABLES);
    options.setMaxBackgroundJobs(2).setAvoidUnnecessaryBlockingIO(true);
    options.setCompressionType(CompressionType.LZ4_COMPRESSION);

    // Files go to the disk in small pieces, so that a sync never queues behind a whole one.
    options.setBytesPerSync(MIB).setWalBytesPerSync(MIB);

    // Every new task's key is looked up and not found.
    options.setMemtablePrefixBloomSizeRatio(0.02).setMemtableWholeKeyFiltering(true);
    var tables = new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter);

    // Filters and indexes grow with the rows kept, so they share the cache, in small pieces.
    tables.setCacheIndexAndFilterBlocks(true).setPinL0FilterAndIndexBlocksInCache(true);
    tables.setIndexType(IndexType.kTwoLevelIndexSearch).setPartitionFilters(true);
    options.setTableFormatConfig(tables.setFormatVersion(TABLE_FORMAT));

    // After a range deletion, the next read sorts all those of its memtable again.
    options.setMemtableMaxRangeDeletions(2000);
  }

  /** The settings that have no Java method. */
  private static Options fromText() {
    // Each log names the one before, or a torn manifest could drop a log's writes unnoticed.
    // RocksDB calls this experimental, but its stable twin keeps the names in that very manifest.
    // RocksStoreTest tears one, and so fails if a new version drops or weakens the check.
    var chain = new Properties();
    chain.setProperty("track_and_verify_wals", "true");

    // A key starts with its shard, its kind of row and its queue, and most rows come in order
    // within those. Remembering the last place for each such prefix spares the search from the top.
    var hints = new Properties();
    hints.setProperty("memtable_insert_with_hint_prefix_extractor", "capped:" + HINT_BYTES);
    try (var shared = requireNonNull(DBOptions.getDBOptionsFromProps(chain));
        var rows = requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(hints))) {
      return new Options(shared, rows).setAllowConcurrentMemtableWrite(false);
    }
  }

  /** A power of two, so that it seldom changes. */
  int newTablesThatFit(long freeBytes) {
    long tables = freeBytes / 2 / options.writeBufferSize();
    return Integer.highestOneBit(Math.clamp(tables, LEAST_NEW_TABLES, MOST_NEW_TABLES));
  }

  static MutableColumnFamilyOptions newTablesUpTo(int tables) {
    return MutableColumnFamilyOptions.builder()
        .setLevel0FileNumCompactionTrigger(Math.min(NEW_TABLES_MERGED, tables / 4))
        .setLevel0SlowdownWritesTrigger(tables / 2)
        .setLevel0StopWritesTrigger(tables)
        .build();
  }

  /** Down to the last level, beside the usual compactions and not instead of them. */
  static CompactRangeOptions fullCompaction() {
    return new CompactRangeOptions()
        .setExclusiveManualCompaction(false)
        .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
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
