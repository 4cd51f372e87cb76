package dev.allot.client;

import java.net.IDN;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.concurrent.FutureTask;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;

/** Shortens a JVM's first handshake. It is for a program that calls nothing but a pool. */
public final class TlsWarmUp {
  private TlsWarmUp() {}

  /** A failure is dropped, as the handshake meets it too, and reports it. */
  public static void start() {
    // Every connection asks for the default, which would parse all the public authorities.
    HttpsURLConnection.setDefaultSSLSocketFactory(
        new LayeredTls(_ -> (SSLSocketFactory) SSLSocketFactory.getDefault()));
    ClientExchange.inBackground(new FutureTask<>(TlsWarmUp::prepareCurve));
    ClientExchange.inBackground(new FutureTask<>(TlsWarmUp::prepareProtocol));
  }

  /** The first key computes a large table, which checking a pool's certificate needs too. */
  private static Object prepareCurve() throws GeneralSecurityException {
    var keys = KeyPairGenerator.getInstance("EC");
    keys.initialize(new ECGenParameterSpec("secp256r1"));
    return keys.generateKeyPair();
  }

  private static Object prepareProtocol() throws GeneralSecurityException {
    var _ = SSLContext.getInstance("TLS");
    var _ = IDN.toASCII("localhost");
    return KeyPairGenerator.getInstance("X25519").generateKeyPair();
  }
}
