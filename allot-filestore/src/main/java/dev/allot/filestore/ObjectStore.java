package dev.allot.filestore;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Named objects of a few MiB. A write is whole and durable when it returns, and every peer then
 * sees it.
 */
public interface ObjectStore {
  /** The time is by the store's own clock. */
  record Listed(String key, long bytes, long writtenAtMs) {}

  void put(String key, byte[] bytes) throws IOException;

  byte @Nullable [] get(String key) throws IOException;

  boolean has(String key) throws IOException;

  void delete(String key) throws IOException;

  /** All objects under a prefix that ends with a slash. */
  List<Listed> list(String prefix) throws IOException;

  /** The names that follow that prefix, up to the next slash. */
  List<String> folders(String prefix) throws IOException;
}
