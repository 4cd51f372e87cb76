package dev.allot.exec.step;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Bytes;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.WholeWrites;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** The ranks' output on its way to srun, in frames of whole lines. Any thread may add to it. */
final class StepOutput {
  /** A pipe keeps a write of this size whole, so other steps cannot come between. */
  private static final int WHOLE_BYTES = 4096;

  private static final int MOST_WAITING_BYTES = 512 << 10;

  private final Queue<ByteBuffer> waiting = new ArrayDeque<>();
  private final Set<Integer> broken = new HashSet<>();
  private int waitingBytes;
  private boolean lostSome;

  /** One stream of one rank. */
  final class Lines {
    final int target;
    private final byte[] label;
    private final boolean alone;
    private byte[] held = new byte[0];
    private boolean inLine;

    /** If it is {@code alone}, a part of a line waits for nothing, as in a progress bar. */
    Lines(int target, String label, boolean alone) {
      this.target = target;
      this.label = label.getBytes(ISO_8859_1);
      this.alone = alone;
    }

    void add(byte[] bytes) {
      byte[] more = label.length == 0 ? bytes : labelled(bytes);
      passOn(held.length == 0 ? more : Bytes.concat(held, more), alone);
    }

    void end() {
      passOn(inLine ? Bytes.concat(held, new byte[] {'\n'}) : held, true);
    }

    private byte[] labelled(byte[] bytes) {
      var all = new ByteArrayOutputStream(2 * bytes.length);
      for (int from = 0, to; from < bytes.length; from = to) {
        to = endOfLine(bytes, from, bytes.length);
        if (!inLine) {
          all.writeBytes(label);
        }
        all.write(bytes, from, to - from);
        inLine = bytes[to - 1] != '\n';
      }
      return all.toByteArray();
    }

    /** Unless it is to send {@code all}, it holds back the start of a last line. */
    private void passOn(byte[] bytes, boolean all) {
      List<ByteBuffer> frames = new ArrayList<>();
      int from = 0;
      while (from < bytes.length) {
        int limit = Math.min(bytes.length, from + WHOLE_BYTES);
        int to = limit;
        while (to > from && bytes[to - 1] != '\n') {
          to--;
        }
        if (limit == bytes.length && all) {
          to = limit;
        } else if (to == from && limit == bytes.length) {
          break;
        } else if (to == from) {
          // Nothing can keep so long a line whole.
          to = endOfLine(bytes, limit, Math.min(bytes.length, from + SrunProcess.COPY_BYTES));
        }
        frames.add(WholeWrites.frame(target, bytes, from, to - from));
        from = to;
      }
      held = Arrays.copyOfRange(bytes, from, bytes.length);
      enqueue(frames);
    }

    private static int endOfLine(byte[] bytes, int from, int limit) {
      for (int at = from; at < limit; at++) {
        if (bytes[at] == '\n') {
          return at + 1;
        }
      }
      return limit;
    }
  }

  void say(String line) {
    new Lines(2, "", true).add((line + "\n").getBytes(ISO_8859_1));
  }

  void close(int target) {
    enqueue(List.of(WholeWrites.frame(target, new byte[0], 0, 0)));
  }

  private synchronized void enqueue(List<ByteBuffer> frames) {
    waiting.addAll(frames);
    frames.forEach(frame -> waitingBytes += frame.limit());
  }

  synchronized boolean hasRoom() {
    return waitingBytes < MOST_WAITING_BYTES;
  }

  synchronized boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Sends what the copier has room for. */
  synchronized void sendTo(Descriptor copier) throws IOException {
    for (ByteBuffer next; (next = waiting.peek()) != null; waiting.remove()) {
      copier.writeSome(next);
      if (next.hasRemaining()) {
        return;
      }
      waitingBytes -= next.limit();
    }
  }

  synchronized void onFailedWrite(int target, long result) {
    // A reader that has had enough has lost nothing.
    lostSome |= broken.add(target) && result != -Linux.EPIPE;
  }

  synchronized void noteLoss() {
    lostSome = true;
  }

  synchronized boolean isBroken(int target) {
    return broken.contains(target);
  }

  synchronized boolean lostSome() {
    return lostSome;
  }
}
