package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A set of lines that need not fit the heap. It keeps sorted runs in a file that has no name. */
final class SortedSpool implements Closeable {
  private static final int LINES_PER_RUN = 50_000;

  /** Gives one line after another, and then null. */
  interface Lines {
    @Nullable String next() throws IOException;

    default @Nullable List<String> next(int most) throws IOException {
      List<String> lines = new ArrayList<>();
      for (String line; lines.size() < most && (line = next()) != null; ) {
        lines.add(line);
      }
      return lines.isEmpty() ? null : lines;
    }
  }

  private record Head(String line, BufferedReader rest) {}

  private final FileChannel file;
  private final Set<String> recent = new HashSet<>();

  /** Where the runs that are not drained yet begin, and then where each of them ends. */
  private final List<Long> bounds = new ArrayList<>(List.of(0L));

  SortedSpool(Path folder) throws IOException {
    file = SyncedFiles.unnamedIn(folder);
  }

  synchronized void add(String line) throws IOException {
    if (recent.add(line) && recent.size() == LINES_PER_RUN) {
      endRun();
    }
  }

  private void endRun() throws IOException {
    Writer out = Channels.newWriter(file, UTF_8);
    for (String line : recent.stream().sorted().toList()) {
      out.write(line + "\n");
    }
    out.flush();
    recent.clear();
    bounds.add(file.position());
  }

  /** Takes out, in order and each once, the lines that were added since the last call. */
  synchronized Lines drain() throws IOException {
    long start = bounds.removeFirst();
    endRun();
    var heads = new PriorityQueue<>(Comparator.comparing(Head::line));
    for (long end : bounds) {
      advance(new BufferedReader(new InputStreamReader(new Run(start, end), UTF_8), 1024), heads);
      start = end;
    }
    bounds.clear();
    bounds.add(start);
    return () -> {
      String first = heads.isEmpty() ? null : heads.element().line();
      while (!heads.isEmpty() && heads.element().line().equals(first)) {
        advance(heads.remove().rest(), heads);
      }
      return first;
    };
  }

  private static void advance(BufferedReader run, PriorityQueue<Head> heads) throws IOException {
    String line = run.readLine();
    if (line != null) {
      heads.add(new Head(line, run));
    }
  }

  private final class Run extends InputStream {
    private final long end;
    private long position;

    Run(long start, long end) {
      position = start;
      this.end = end;
    }

    @Override
    public int read(byte[] into, int from, int most) throws IOException {
      if (position == end) {
        return -1;
      }
      int read =
          file.read(ByteBuffer.wrap(into, from, (int) Math.min(most, end - position)), position);
      position += read;
      return read;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
