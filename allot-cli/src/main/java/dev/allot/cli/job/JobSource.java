package dev.allot.cli.job;

import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The tasks of a job. It can be read many times, and holds one task in memory at a time. */
public interface JobSource {
  /** The variable in which a task finds its index or its line. */
  String ITEM_VARIABLE = "ALLOT_ITEM";

  /**
   * One task and its origin.
   *
   * @param number makes its key, so it is the same in every reading
   * @param origin where the user would look for it, such as a file and line
   */
  record Item(long number, Supplier<String> origin, TaskRequest task) {}

  void forEach(Consumer<Item> action) throws IOException;
}
