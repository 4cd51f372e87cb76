package dev.allot.node.net;

import dev.allot.env.Contact;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The way to one incarnation: the frames that wait for it, and the connection that carries them. A
 * link to {@link PeerId#ANY} only dials, and hands its frames to the link of whoever answers.
 */
final class Link {
  private static final long MIN_RETRY_MS = 20;
  private static final long MAX_RETRY_MS = 1000;

  /** An incarnation whose address another answers at is seldom there again. */
  private static final long DISPLACED_RETRY_MS = 5000;

  /** Two connections this close in age were dialled at once from both ends. */
  static final int CROSSING_TICKS = 5;

  /** Fewer in a tick lie too far apart for longer turns to join them. */
  private static final int WRITES_OF_A_BUSY_LINK = 20;

  private final TlsNetwork network;
  private final Loop loop;
  private final LinkLimits limits;
  private final Contact far;
  private @Nullable PeerConnection connection;
  private @Nullable ByteBuf unsent;
  private final AtomicLong queuedBytes = new AtomicLong();
  private boolean dialling;
  private long nextDialMs;
  private long retryMs;
  private int ticksUnused;
  private int ticksSinceWrite;
  private int writesInTick;
  private boolean busy;

  Link(TlsNetwork network, Loop loop, LinkLimits limits, Contact far) {
    this.network = network;
    this.loop = loop;
    this.limits = limits;
    this.far = far;
  }

  Contact far() {
    return far;
  }

  @Nullable PeerConnection connection() {
    return connection;
  }

  long queuedBytes() {
    return queuedBytes.get();
  }

  /** Whether it was written often in the last tick. */
  boolean busy() {
    return busy;
  }

  boolean full() {
    return queuedBytes() >= limits.linkQueueBytes();
  }

  boolean uses(PeerConnection candidate) {
    return candidate.equals(connection);
  }

  void send(byte[] frame) {
    append(Integer.BYTES + frame.length).writeInt(frame.length).writeBytes(frame);
    open();
  }

  void warm() {
    if (connection != null && ticksSinceWrite > limits.idleTicks() / 4) {
      append(Integer.BYTES).writeInt(PeerConnection.KEEP);
    }
    open();
  }

  private ByteBuf append(int bytes) {
    if (unsent == null) {
      unsent = ByteBufAllocator.DEFAULT.directBuffer(bytes);
      network.flushAtEndOfTurn(this);
    }
    count(bytes);
    return unsent;
  }

  /** The socket's thread calls it too. */
  private void count(long bytes) {
    queuedBytes.addAndGet(bytes);
    network.countQueued(bytes);
  }

  /** Returns the bytes that it wrote. */
  int flush(boolean urgent) {
    if (connection == null || unsent == null) {
      return 0;
    }
    ByteBuf frames = unsent;
    int bytes = frames.readableBytes();
    unsent = null;
    ticksSinceWrite = 0;
    writesInTick++;
    connection.send(frames, urgent, () -> count(-bytes));
    return bytes;
  }

  private void open() {
    ticksUnused = 0;
    dial();
  }

  private void dial() {
    if (connection == null && !dialling) {
      dialling = true;
      loop.afterMs(Math.max(0, nextDialMs - loop.nowMs()), () -> network.dial(far));
    }
  }

  /**
   * Takes a greeted connection. The newer one wins, as the other end would not dial if its old one
   * worked. If both dialled at once, both ends keep the lower id's. The loser is still read until
   * it falls idle, so the change loses nothing.
   */
  void adopt(PeerConnection fresh, PeerId self) {
    boolean ours = fresh.dialled() != null;

    boolean crossed =
        connection != null
            && connection.ageTicks() < CROSSING_TICKS
            && ours != (connection.dialled() != null);
    if (!crossed || ours == (self.compareTo(far.id()) < 0)) {
      connection = fresh;
    }
    retryMs = 0;
    nextDialMs = 0;
    network.flushAtEndOfTurn(this);
  }

  /** Its dial was answered. If it has no connection now, that was by another incarnation. */
  void dialAnswered() {
    dialling = false;
    if (connection == null && !far.id().equals(PeerId.ANY)) {
      dropUnsent();
      nextDialMs = loop.nowMs() + DISPLACED_RETRY_MS;
    }
  }

  void handOver(Link other) {
    if (unsent != null) {
      other.append(unsent.readableBytes()).writeBytes(unsent.slice());
      other.ticksUnused = 0;
      dropUnsent();
    }
  }

  /** A link in use is dialled again at once, to learn whether the process is gone. */
  void broke() {
    connection = null;
    if (ticksUnused < limits.idleTicks() / 2) {
      dial();
    }
  }

  /** The process at its far end has begun another incarnation. */
  void leave() {
    connection = null;
    dropUnsent();
  }

  /** What waited is dropped, as it is stale by the next try. */
  void dialFailed(boolean refused) {
    dialling = false;
    if (connection != null) {
      return;
    }
    dropUnsent();
    // A dying process may take one more connection before its port closes, so ask once more.
    boolean askAgain = !refused && retryMs == 0;
    retryMs = Math.clamp(retryMs * 2, MIN_RETRY_MS, refused ? MAX_RETRY_MS / 5 : MAX_RETRY_MS);
    nextDialMs = loop.nowMs() + retryMs;
    if (askAgain) {
      dial();
    }
  }

  /** Returns true if the link has fallen idle and closed. */
  boolean tick() {
    busy = writesInTick >= WRITES_OF_A_BUSY_LINK;
    writesInTick = 0;
    ticksSinceWrite++;
    ticksUnused++;
    if (connection != null) {
      ticksUnused = Math.min(ticksUnused, connection.ticksSinceData());
    }
    if (ticksUnused < limits.idleTicks() || dialling) {
      return false;
    }
    if (connection != null) {
      connection.close();
    }
    dropUnsent();
    return true;
  }

  void dropUnsent() {
    if (unsent != null) {
      count(-unsent.readableBytes());
      unsent.release();
      unsent = null;
    }
  }
}
