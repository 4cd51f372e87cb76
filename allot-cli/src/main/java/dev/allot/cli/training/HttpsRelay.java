package dev.allot.cli.training;

import dev.allot.node.PoolKey;
import dev.allot.node.tls.Certificates;
import dev.allot.node.tls.Identity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Serves a peer's interface in HTTPS on loopback, where the peer itself serves only HTTP. */
final class HttpsRelay implements AutoCloseable {
  private static final String HOST = "localhost";
  private static final char[] NO_PASSWORD = {};

  private final ServerSocket listener;

  HttpsRelay(PoolKey key, URI peer) throws IOException, GeneralSecurityException {
    Identity server = Certificates.newServer(key.identity(), List.of(HOST));
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setKeyEntry(HOST, server.key(), NO_PASSWORD, new Certificate[] {server.certificate()});
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, NO_PASSWORD);
    var tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    listener =
        tls.getServerSocketFactory().createServerSocket(0, 0, InetAddress.getLoopbackAddress());
    inBackground(() -> serve(peer));
  }

  String url() {
    return "https://" + HOST + ":" + listener.getLocalPort();
  }

  private Void serve(URI peer) throws IOException {
    while (true) {
      Socket client = listener.accept();
      Socket plain = new Socket(peer.getHost(), peer.getPort());
      inBackground(() -> copy(client, plain));
      inBackground(() -> copy(plain, client));
    }
  }

  private static long copy(Socket from, Socket to) throws IOException {
    try (to) {
      to.setTcpNoDelay(true);
      return from.getInputStream().transferTo(to.getOutputStream());
    }
  }

  /** Each ends by failing on a closed socket, which nobody needs to hear of. */
  private static void inBackground(Callable<?> work) {
    Thread.ofPlatform().name("relay").daemon().start(new FutureTask<>(work));
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
