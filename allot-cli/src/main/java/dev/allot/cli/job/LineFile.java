package dev.allot.cli.job;

import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;

/** The lines of a file, kept in a temporary copy so that a pipe too can be read twice. */
public final class LineFile implements AutoCloseable {
  private static final int MAX_LINE_CHARS = 1 << 20;

  /** Makes tasks from lines. */
  interface Parser extends AutoCloseable {
    /** Throws {@link ApiException} for a bad line. The number is the task's place, from 1. */
    TaskRequest parse(String line, long number);

    default boolean skips(String line) {
      return line.isBlank();
    }

    /** Whether the next line belongs to the same task as these. */
    default boolean joinsNext(String lines) {
      return false;
    }

    /** Ends one reading. Another may follow. */
    @Override
    default void close() {}
  }

  private final String name;
  private final FileChannel copy;
  private boolean trims;
  private @Nullable String firstPadded;

  public LineFile(String name, InputStream in) throws IOException {
    this.name = name;
    copy =
        FileChannel.open(
            Files.createTempFile("allot-job", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    try {
      in.transferTo(Channels.newOutputStream(copy));
    } catch (IOException e) {
      copy.close();
      throw new IOException(name + ": " + e.getMessage(), e);
    }
  }

  /** From now on, lines are read without the white space around them. */
  public void trim() {
    trims = true;
  }

  /** Where the first line is that a reading has found to begin or end with a space. */
  public Optional<String> firstPaddedLine() {
    return Optional.ofNullable(firstPadded);
  }

  /** A task for each line that is not blank. Blank lines are not numbered, so they move no key. */
  JobSource asTasks(Parser parser) {
    return action -> {
      try (parser) {
        read(parser, action);
      } catch (CharacterCodingException e) {
        throw ApiException.invalid(name + " is not UTF-8 text");
      }
    };
  }

  @Override
  public void close() throws IOException {
    copy.close();
  }

  private void read(Parser parser, Consumer<JobSource.Item> action) throws IOException {
    // This reader follows a byte order mark. Closing it would close the copy.
    var reader =
        new BufferedReader(new YamlUnicodeReader(Channels.newInputStream(copy.position(0))));
    long tasks = 0;
    for (long lineNumber = 1; ; lineNumber++) {
      long thisLine = lineNumber;
      Supplier<String> origin = () -> name + ", line " + thisLine;
      TaskRequest task;
      try {
        String line = readBoundedLine(reader);
        if (line == null) {
          return;
        }
        if (parser.skips(line)) {
          continue;
        }
        var whole = new StringBuilder(line);
        while (parser.joinsNext(whole.toString())
            && whole.length() < MAX_LINE_CHARS
            && (line = readBoundedLine(reader)) != null) {
          whole.append('\n').append(line);
          lineNumber++;
        }
        String text = trims ? whole.toString().strip() : whole.toString();
        if (firstPadded == null && (text.startsWith(" ") || text.endsWith(" "))) {
          firstPadded = origin.get();
        }
        task = parser.parse(text, tasks + 1);
      } catch (ApiException e) {
        throw ApiException.invalid(origin.get() + ": " + e.getMessage());
      }
      action.accept(new JobSource.Item(++tasks, origin, task));
    }
  }

  private static @Nullable String readBoundedLine(BufferedReader reader) throws IOException {
    var line = new StringBuilder();
    int next;
    while ((next = reader.read()) >= 0 && next != '\n' && next != '\r') {
      if (next == 0 || line.length() == MAX_LINE_CHARS) {
        throw ApiException.invalid(
            next == 0 ? "it holds a NUL character" : "it is over 1 MiB long");
      }
      line.append((char) next);
    }
    if (next == '\r') {
      reader.mark(1);
      if (reader.read() != '\n') {
        reader.reset();
      }
    }
    return next < 0 && line.isEmpty() ? null : line.toString();
  }
}
