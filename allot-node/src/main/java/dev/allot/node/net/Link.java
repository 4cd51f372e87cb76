package dev.allot.node.net;

import dev.allot.env.Address;
import dev.allot.env.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** The way to one address: the frames that wait for it, and the connection that carries them. */
final class Link {
  private static final long MIN_RETRY_MS = 20;
  private static final long MAX_RETRY_MS = 1000;

  /** Two connections this close in age were dialled at once from both ends. */
  static final int CROSSING_TICKS = 5;

  private final TlsNetwork network;
  private final Loop loop;
  private final LinkLimits limits;
  private final Address address;
  private final boolean ownDialWins;
  private @Nullable PeerConnection connection;
  private @Nullable ByteBuf unsent;
  private long queuedBytes;
  private boolean dialling;
  private long nextDialMs;
  private long retryMs;
  private int ticksUnused;
  private int ticksSinceWrite;

  Link(TlsNetwork network, Loop loop, LinkLimits limits, Address self, Address address) {
    this.network = network;
    this.loop = loop;
    this.limits = limits;
    this.address = address;
    this.ownDialWins = self.toString().compareTo(address.toString()) < 0;
  }

  long queuedBytes() {
    return queuedBytes;
  }

  boolean full() {
    return queuedBytes >= limits.linkQueueBytes();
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

  private void count(long bytes) {
    queuedBytes += bytes;
    network.countQueued(bytes);
  }

  void flush() {
    if (connection != null && unsent != null) {
      ByteBuf frames = unsent;
      int bytes = frames.readableBytes();
      unsent = null;
      ticksSinceWrite = 0;
      connection.send(frames).addListener(_ -> count(-bytes));
    }
  }

  private void open() {
    ticksUnused = 0;
    dial();
  }

  private void dial() {
    if (connection == null && !dialling) {
      dialling = true;
      loop.afterMs(Math.max(0, nextDialMs - loop.nowMs()), () -> network.dial(address));
    }
  }

  /**
   * Takes a greeted connection. The newer one wins, as the other end would not dial if its old one
   * worked. If both dialled at once, both ends keep the lower address's. The loser is still read
   * until it falls idle, so the change loses nothing. But a peer that bears the address always wins
   * over one that the name merely led to.
   */
  void adopt(PeerConnection fresh) {
    boolean ours = fresh.dialled() != null;
    if (ours) {
      dialling = false;
    }
    boolean crossed =
        connection != null
            && connection.ageTicks() < CROSSING_TICKS
            && ours != (connection.dialled() != null);
    boolean oneIsAlias =
        connection != null && connection.answeredByAlias() != fresh.answeredByAlias();
    if (oneIsAlias ? !fresh.answeredByAlias() : !crossed || ours == ownDialWins) {
      connection = fresh;
    }
    retryMs = 0;
    nextDialMs = 0;
    network.flushAtEndOfTurn(this);
  }

  /** A link in use is dialled again at once, to learn whether the process is gone. */
  void broke() {
    connection = null;
    if (ticksUnused < limits.idleTicks() / 2) {
      dial();
    }
  }

  /** Sends no more on its connection, and dials again only when there is something to send. */
  void leave() {
    connection = null;
    if (unsent != null) {
      dial();
    }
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
    ticksSinceWrite++;
    ticksUnused++;
    if (connection != null) {
      ticksUnused = Math.min(ticksUnused, connection.ticksSinceData());
    }
    if (ticksUnused < limits.idleTicks() || dialling) {
      return false;
    }
    if (connection != null) {
      connection.close(null);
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
