package dev.allot.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * A connection that one HTTP call turns over to another protocol, which the JDK's clients refuse.
 */
final class UpgradedConnection implements AutoCloseable {
  private static final int SWITCHING_PROTOCOLS = 101;
  private static final int MOST_REPLY_BYTES = 64 << 10;
  private static final Pattern STATUS = Pattern.compile("HTTP/1\\.[01] (\\d{3})");
  private static final Pattern LENGTH = Pattern.compile("(?im)^content-length: *(\\d{1,4})\r");

  private final URI peer;
  private final Socket plain;
  private final DataInputStream in;
  private final OutputStream out;

  private UpgradedConnection(URI peer, Socket plain, Socket outer) throws IOException {
    this.peer = peer;
    this.plain = plain;
    in = new DataInputStream(new BufferedInputStream(outer.getInputStream()));
    out = outer.getOutputStream();
  }

  static UpgradedConnection to(URI peer, @Nullable SSLSocketFactory tls, Duration limit)
      throws IOException {
    URL url = peer.toURL();
    int port = url.getPort() < 0 ? url.getDefaultPort() : url.getPort();
    var plain = new Socket(Proxy.NO_PROXY);
    try {
      plain.connect(new InetSocketAddress(url.getHost(), port), (int) limit.toMillis());
      plain.setSoTimeout((int) limit.toMillis());
      plain.setTcpNoDelay(true);
      boolean secure = "https".equals(peer.getScheme());
      Socket outer = secure ? secure(plain, peer, port, requireNonNull(tls)) : plain;
      return new UpgradedConnection(peer, plain, outer);
    } catch (IOException e) {
      plain.close();
      throw e;
    }
  }

  private static Socket secure(Socket plain, URI peer, int port, SSLSocketFactory tls)
      throws IOException {
    String host = peer.toURL().getHost().replaceAll("[\\[\\]]", "");
    var socket = (SSLSocket) tls.createSocket(plain, host, port, true);
    boolean javaKnowsName = peer.getHost() != null;
    if (javaKnowsName) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      socket.setSSLParameters(parameters);
    }
    socket.startHandshake();
    if (!javaKnowsName && !Trust.EXACT_NAME.verify(host, socket.getSession())) {
      throw new SSLHandshakeException("its certificate is not for " + host);
    }
    return socket;
  }

  /** If the reply is a success, the connection now speaks the other protocol. */
  PeerReply upgrade(Call call, Call.Upgrade upgrade, String token) throws IOException {
    byte[] body = PeerReply.JSON.writeValueAsBytes(upgrade.json());
    String head =
        String.join(
            "\r\n",
            call.method() + " " + call.target() + " HTTP/1.1",
            "Host: " + peer.getRawAuthority(),
            "Authorization: Bearer " + token,
            "Connection: Upgrade",
            "Upgrade: " + upgrade.protocol(),
            "Content-Type: application/json",
            "Content-Length: " + body.length,
            "\r\n");
    out.write(head.getBytes(ISO_8859_1));
    out.write(body);
    String reply = readHead();
    Matcher statusLine = STATUS.matcher(reply);
    if (!statusLine.lookingAt()) {
      throw new IOException("the reply is not HTTP; is this a peer's --http address?");
    }
    int status = Integer.parseInt(statusLine.group(1));
    if (status == SWITCHING_PROTOCOLS) {
      return replyOf(HttpURLConnection.HTTP_OK, MissingNode.getInstance());
    } else if (status < HttpURLConnection.HTTP_MULT_CHOICE) {
      throw new IOException("it did not switch protocols; is this a peer's --http address?");
    }
    return replyOf(status, readBody(reply));
  }

  private PeerReply replyOf(int status, JsonNode body) {
    return new PeerReply(peer, status, body, Duration.ZERO, false, null, null, null);
  }

  private String readHead() throws IOException {
    var head = new ByteArrayOutputStream();
    for (int lastFour = 0; lastFour != 0x0d0a0d0a && head.size() < MOST_REPLY_BYTES; ) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException("the connection broke within the reply");
      }
      head.write(next);
      lastFour = lastFour << Byte.SIZE | next;
    }
    return head.toString(ISO_8859_1);
  }

  /** A proxy's own error may be in any form. */
  private JsonNode readBody(String head) throws IOException {
    Matcher length = LENGTH.matcher(head);
    try {
      return PeerReply.JSON.readTree(
          in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0));
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }

  void limitSilence(Duration limit) throws IOException {
    plain.setSoTimeout((int) limit.toMillis());
  }

  DataInputStream in() {
    return in;
  }

  OutputStream out() {
    return out;
  }

  /** Closes beneath TLS, whose own close would wait for a writer that is stuck. */
  @Override
  public void close() {
    try {
      plain.close();
    } catch (IOException _) {
      // Nothing more is wanted of it.
    }
  }
}
