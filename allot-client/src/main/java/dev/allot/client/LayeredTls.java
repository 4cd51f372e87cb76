package dev.allot.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/**
 * Puts TLS only on a socket that is connected already. The JDK's own TLS sockets go through the
 * JVM's SOCKS proxy, even for a connection that was opened with {@code Proxy.NO_PROXY}.
 */
final class LayeredTls extends SSLSocketFactory {
  interface ByHost {
    SSLSocketFactory of(String host) throws IOException;
  }

  private final ByHost tls;

  LayeredTls(ByHost tls) {
    this.tls = tls;
  }

  @Override
  public Socket createSocket(Socket plain, String host, int port, boolean autoClose)
      throws IOException {
    return tls.of(host).createSocket(plain, host, port, autoClose);
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return HttpsURLConnection.getDefaultSSLSocketFactory().getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return HttpsURLConnection.getDefaultSSLSocketFactory().getSupportedCipherSuites();
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    throw onlyLayered();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress from, int fromPort)
      throws IOException {
    throw onlyLayered();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    throw onlyLayered();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort)
      throws IOException {
    throw onlyLayered();
  }

  private static SocketException onlyLayered() {
    return new SocketException("TLS is only layered on a connected socket");
  }
}
