package dev.allot.filestore;

import dev.allot.files.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Named objects of a few MiB. A write is whole and durable when it returns, and every peer then
 * sees it. Only the store itself may say that an object is absent; any other answer is a failure.
 */
public interface ObjectStore {
  /** Names the pool whose store it is. A folder without it is the wrong one, or is not mounted. */
  String MARK = "pool";

  /** Comes before the pool's id in the mark until a restore has put the last object. */
  String FILLING = "filling ";

  /** One listing. */
  interface Pages {
    /** Null after the last. */
    @Nullable List<Listed> next() throws IOException;
  }

  /** The time is by the store's own clock. */
  record Listed(String key, long bytes, long writtenAtMs) {}

  void put(String key, byte[] bytes) throws IOException;

  byte @Nullable [] get(String key) throws IOException;

  /** Null if there is no such object. */
  @Nullable Long size(String key) throws IOException;

  /** Throws if it can tell that this is not the pool's store. */
  default void confirm() throws IOException {}

  default boolean has(String key) throws IOException {
    return size(key) != null;
  }

  /** Returns false if a try of it got no answer, so that it may be carried out again later. */
  boolean delete(String key) throws IOException;

  /** The objects under a prefix that ends with a slash. A lane may have more than fit the heap. */
  Pages pages(String prefix);

  default void forEach(String prefix, Parallel.Step<Listed> action) throws IOException {
    Pages pages = pages(prefix);
    for (List<Listed> page; (page = pages.next()) != null; ) {
      for (Listed object : page) {
        action.take(object);
      }
    }
  }

  /** For a prefix that has few objects. */
  default List<Listed> list(String prefix) throws IOException {
    List<Listed> all = new ArrayList<>();
    forEach(prefix, all::add);
    return all;
  }

  /** The names that follow that prefix, up to the next slash. */
  List<String> folders(String prefix) throws IOException;
}
