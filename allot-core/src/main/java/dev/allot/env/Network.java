package dev.allot.env;

/** Best-effort delivery. A link opens on first use and closes when it has long been idle. */
public interface Network {
  /** Never blocks: past a bounded queue, messages are dropped. */
  void send(Address to, Envelope envelope);

  /** Opens the link ahead of need, and keeps it open as a send would. */
  void warm(Address to);

  /** The protocol's side of the network. */
  interface Listener {
    void receive(Envelope envelope);

    /**
     * The machine refused a connection, so no process listens at the address. A link that breaks is
     * dialled again at once, which makes this the quick sign of a crash. Silence gives no such
     * sign.
     */
    void refused(Address address);
  }
}
