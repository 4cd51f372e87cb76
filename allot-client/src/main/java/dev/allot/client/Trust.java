package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** TLS that trusts one pool's certificate and no other. */
final class Trust implements LayeredTls.ByHost {
  private static final int DNS_NAME = 2;
  private static final int IP_ADDRESS = 7;
  private static final String NAME_CONSTRAINTS = "2.5.29.30";

  /**
   * For a host name with an underscore, which Java's own check refuses whatever the certificate.
   */
  static final HostnameVerifier EXACT_NAME = Trust::namesHost;

  private final List<X509Certificate> authorities;
  private final Map<List<X509Certificate>, SSLSocketFactory> factories = new ConcurrentHashMap<>();

  private Trust(List<X509Certificate> authorities) {
    this.authorities = authorities;
  }

  private static boolean namesHost(String host, SSLSession session) {
    try {
      var names = ((X509Certificate) session.getPeerCertificates()[0]).getSubjectAlternativeNames();
      return names != null && names.contains(List.of(DNS_NAME, host.toLowerCase(Locale.ROOT)));
    } catch (SSLPeerUnverifiedException | CertificateParsingException _) {
      return false;
    }
  }

  static Trust only(String pem) {
    try {
      var in = new ByteArrayInputStream(pem.getBytes(UTF_8));
      var all = CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (all.isEmpty()) {
        throw new GeneralSecurityException("it is empty");
      }
      return new Trust(all.stream().map(X509Certificate.class::cast).toList());
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "the CA file is not a certificate (" + e.getMessage() + "); `allot cert` prints one", e);
    }
  }

  /** Java ignores an anchor's name constraints, so a host gets only the anchors that permit it. */
  @Override
  public SSLSocketFactory of(String host) throws IOException {
    List<X509Certificate> anchors = new ArrayList<>();
    for (X509Certificate authority : authorities) {
      if (authority.getExtensionValue(NAME_CONSTRAINTS) == null || permits(authority, host)) {
        anchors.add(authority);
      }
    }
    if (anchors.isEmpty()) {
      throw new SSLHandshakeException(
          host + " is outside the domains that the CA file is good for");
    }
    return factories.computeIfAbsent(anchors, Trust::factoryOf);
  }

  private static boolean permits(X509Certificate authority, String host) throws IOException {
    String bare = host.replaceAll("[\\[\\]]", "");
    var selector = new X509CertSelector();
    selector.addPathToName(bare.matches("[\\d.]+|.*:.*") ? IP_ADDRESS : DNS_NAME, bare);
    return selector.match(authority);
  }

  private static SSLSocketFactory factoryOf(List<X509Certificate> anchors) {
    try {
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate anchor : anchors) {
        store.setCertificateEntry("ca-" + store.size(), anchor);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
