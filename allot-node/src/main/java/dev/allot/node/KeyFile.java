package dev.allot.node;

import dev.allot.log.Log;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Follows the pool key's file, so that the key can be replaced with no restart. */
final class KeyFile implements AutoCloseable {
  private static final long PERIOD_MS = 1_000;

  private final Path file;
  private final Log log;
  private final ScheduledExecutorService reader =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("key", true));
  private volatile PoolKey key;
  private volatile List<String> operatorTokens;
  private volatile SequencedMap<String, String> sealingKeys;
  private PoolKey lastRead;

  KeyFile(Path file, Log log) throws MisconfiguredException {
    this.file = file;
    this.log = log;
    try {
      key = PoolKey.load(file);
    } catch (IOException e) {
      throw new MisconfiguredException("--key: " + e.getMessage());
    }
    lastRead = key;
    operatorTokens = key.acceptedOperatorTokens();
    sealingKeys = key.sealingKeys();
  }

  /** Any thread may ask. */
  PoolKey key() {
    return key;
  }

  /** Each request is compared with them. Any thread may ask. */
  List<String> operatorTokens() {
    return operatorTokens;
  }

  /** Any thread may ask. */
  SequencedMap<String, String> sealingKeys() {
    return sealingKeys;
  }

  void follow() {
    var _ = reader.scheduleWithFixedDelay(this::read, PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  /** A change counts once it has been read twice, as half of a file can be a valid key. */
  void read() {
    try {
      PoolKey read = PoolKey.load(file);
      if (read.equals(lastRead) && !read.equals(key)) {
        operatorTokens = read.acceptedOperatorTokens();
        sealingKeys = read.sealingKeys();
        key = read;
        log.say(
            "the pool key changed: using %s, and accepting %s"
                .formatted(read.ids().getFirst(), String.join(" and ", read.ids())));
      }
      lastRead = read;
    } catch (IOException e) {
      log.sayRarely(
          "key file", e.getMessage() + ". This peer keeps its key, but could not start again");
    }
  }

  @Override
  public void close() {
    reader.shutdown();
  }
}
