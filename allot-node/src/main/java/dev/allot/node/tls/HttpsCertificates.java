package dev.allot.node.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Gives each HTTPS client a certificate signed by the present pool key. A client that asks for one
 * of the peer's names gets a certificate for that name alone: a browser that trusts the pool only
 * within a domain would refuse one that also named {@code localhost} or an address.
 */
public final class HttpsCertificates extends X509ExtendedKeyManager {
  private final Supplier<Identity> poolKey;
  private final List<String> hosts;
  private final Map<String, Identity> issued = new ConcurrentHashMap<>();

  private HttpsCertificates(Supplier<Identity> poolKey, Collection<String> hosts) {
    this.poolKey = poolKey;
    this.hosts = hosts.stream().map(Ascii::toLowerCase).distinct().toList();
  }

  /** TLS for a server with these names and addresses. The pool key may change at any time. */
  public static SslContext serving(Supplier<Identity> poolKey, Collection<String> hosts)
      throws SSLException {
    return SslContextBuilder.forServer(new HttpsCertificates(poolKey, hosts))
        .sslProvider(SslProvider.OPENSSL)
        .build();
  }

  @Override
  public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
    List<String> asked = namesAskedFor(engine).stream().filter(hosts::contains).toList();
    List<String> names = asked.isEmpty() ? hosts : asked;
    Identity authority = poolKey.get();
    String alias = authority.fingerprint() + names;
    issued.computeIfAbsent(alias, _ -> Certificates.newServer(authority, names));
    return alias;
  }

  private static List<String> namesAskedFor(SSLEngine engine) {
    // Not as SNIHostName, which cannot hold a name with an underscore.
    return ((ExtendedSSLSession) engine.getHandshakeSession())
        .getRequestedServerNames().stream()
            .map(name -> Ascii.toLowerCase(new String(name.getEncoded(), US_ASCII)))
            .toList();
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return new X509Certificate[] {requireNonNull(issued.get(alias)).certificate()};
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return requireNonNull(issued.get(alias)).key();
  }

  @Override
  public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
    return null;
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return null;
  }

  @Override
  public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
    return null;
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return null;
  }
}
