package dev.allot.env;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Best-effort delivery. A link opens on first use and closes when it has long been idle. It leads
 * to the incarnation that its handshake names, so an address only says where to dial.
 */
public interface Network {
  /** How long a process has to answer a {@link #probe}. */
  long PROBE_TIMEOUT_MS = 8000;

  /**
   * A larger message is never delivered. Senders stay far below this, but a disk may hold a batch
   * of hundreds of megabytes from data format 3, and its shard opens only once that is copied.
   */
  int MAX_MESSAGE_BYTES = 1 << 30;

  /** Names this process's present incarnation in handshakes from now on. */
  void identify(PeerId self);

  /** Never blocks: past a bounded queue, messages are dropped. */
  void send(Address to, Envelope envelope);

  /** Opens the link ahead of need, and keeps it open as a send would. */
  void warm(Contact to);

  /**
   * Finds out whether that incarnation runs at its address, and answers once. It shows that even
   * while its protocol is busy, but not while its process is stopped.
   */
  void probe(Contact to, Consumer<Boolean> running);

  /** Of the packets that this machine sends. */
  default PacketLoss.Degree loss() {
    return PacketLoss.Degree.NONE;
  }

  /** Says who has lately answered with a release that this one cannot talk to, if anyone has. */
  default @Nullable String otherRelease() {
    return null;
  }

  /** The protocol's side of the network. */
  interface Listener {
    /** From a peer that has shown the pool key. */
    void receive(Envelope envelope);

    /**
     * From a worker, which may say anything.
     *
     * @param wellFormed as {@code WellFormed} finds it, which the network may ask on another thread
     */
    default void receive(Envelope envelope, Credential sender, boolean wellFormed) {}

    /** What this peer shows in its handshakes now. Null for the pool key. */
    default @Nullable Credential credential() {
      return null;
    }

    /** Whether the holder of that credential may go by this id now. */
    default boolean admits(Credential holder, PeerId id) {
      return false;
    }

    /**
     * The machine refused a connection, so no process listens at the address. A link that breaks is
     * dialled again at once, which makes this the quick sign of a crash. Silence gives no such
     * sign.
     */
    void refused(Address address);
  }
}
