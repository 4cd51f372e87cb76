package dev.allot.node.net;

import dev.allot.env.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Forwards TCP to one address, and can lose its connections' bytes as a broken path would. */
public final class Relay implements AutoCloseable {
  private final ServerSocket port = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private final Set<Socket> silenced = ConcurrentHashMap.newKeySet();

  private volatile Address target;

  public Relay(Address target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::accept);
  }

  /** As when a name is corrected: open connections stay where they are. */
  void leadTo(Address newTarget) {
    target = newTarget;
  }

  public Address address() {
    return new Address("127.0.0.1", port.getLocalPort());
  }

  /** The open connections stay open and carry nothing. New ones work. */
  public void silence() {
    silenced.addAll(sockets);
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = port.accept();
        var callee = new Socket(InetAddress.getLoopbackAddress(), target.port());
        sockets.addAll(List.of(caller, callee));
        Thread.startVirtualThread(() -> copy(caller, callee));
        Thread.startVirtualThread(() -> copy(callee, caller));
      }
    } catch (IOException _) {
      // The relay was closed.
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[8192];
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        if (!silenced.contains(from)) {
          to.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // One end hung up.
    }
  }

  @Override
  public void close() throws IOException {
    port.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
