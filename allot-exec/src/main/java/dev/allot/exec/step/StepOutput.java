package dev.allot.exec.step;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.WriteFrames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/** The ranks' output on its way to srun, in frames of whole lines. Any thread may add to it. */
final class StepOutput {
  /** A pipe keeps a write of this size whole, so other steps cannot come between. */
  private static final int WHOLE_BYTES = 4096;

  private static final int MOST_WAITING_BYTES = 512 << 10;

  private final Queue<ByteBuffer> waiting = new ArrayDeque<>();
  private final Set<Integer> broken = new HashSet<>();
  private final ByteBuffer reports = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
  private int waitingBytes;
  private boolean lostSome;

  /** One stream of one rank. */
  final class Lines {
    final int target;
    private final byte[] label;
    private final boolean alone;
    private final byte[] held = new byte[WHOLE_BYTES];
    private int count;
    private int whole;
    private boolean inLine;

    /** If it is {@code alone}, a part of a line waits for nothing, as in a progress bar. */
    Lines(int target, String label, boolean alone) {
      this.target = target;
      this.label = label.getBytes(ISO_8859_1);
      this.alone = alone;
    }

    void add(byte[] bytes) {
      var frames = new WriteFrames(bytes.length + count);
      for (byte next : bytes) {
        if (!inLine) {
          for (byte each : label) {
            put(each, frames);
          }
        }
        put(next, frames);
        inLine = next != '\n';
        whole = inLine ? whole : count;
      }
      passOn(alone ? count : whole, frames);
      enqueue(frames);
    }

    private void put(byte next, WriteFrames frames) {
      if (count == WHOLE_BYTES) {
        passOn(whole > 0 ? whole : count, frames);
      }
      held[count++] = next;
    }

    private void passOn(int length, WriteFrames frames) {
      if (length > 0) {
        frames.add(target, held, length);
        count -= length;
        System.arraycopy(held, length, held, 0, count);
        whole = 0;
      }
    }

    void end() {
      if (inLine && label.length > 0) {
        add(new byte[] {'\n'});
      }
      var frames = new WriteFrames(count);
      passOn(count, frames);
      enqueue(frames);
    }
  }

  void say(String line) {
    new Lines(2, "", true).add((line + "\n").getBytes(ISO_8859_1));
  }

  void close(int target) {
    var frames = new WriteFrames(0);
    frames.add(target, new byte[0], 0);
    enqueue(frames);
  }

  private synchronized void enqueue(WriteFrames frames) {
    ByteBuffer bytes = frames.finish();
    if (bytes.hasRemaining()) {
      waiting.add(bytes);
      waitingBytes += bytes.remaining();
    }
  }

  synchronized boolean hasRoom() {
    return waitingBytes < MOST_WAITING_BYTES;
  }

  synchronized boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Sends what the copier has room for. */
  synchronized void sendTo(Descriptor copier) throws IOException {
    for (ByteBuffer next; (next = waiting.peek()) != null; ) {
      int before = next.remaining();
      copier.writeSome(next);
      waitingBytes -= before - next.remaining();
      if (!next.hasRemaining()) {
        waiting.remove();
      } else if (before == next.remaining()) {
        return;
      }
    }
  }

  /** Takes the copier's reports, each a frame's descriptor and what its write returned. */
  synchronized void onReports(ByteBuffer bytes) {
    while (bytes.hasRemaining()) {
      if (!reports.put(bytes.get()).hasRemaining()) {
        // A reader that has had enough has lost nothing.
        lostSome |= broken.add(reports.getInt(0)) && reports.getLong(8) != -Linux.EPIPE;
        reports.clear();
      }
    }
  }

  synchronized boolean isBroken(int target) {
    return broken.contains(target);
  }

  synchronized boolean lostSome() {
    return lostSome;
  }
}
