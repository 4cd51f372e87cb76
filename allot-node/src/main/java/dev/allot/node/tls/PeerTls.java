package dev.allot.node.tls;

import dev.allot.api.ExecFrame;
import dev.allot.env.Credential;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.AttributeKey;
import java.io.UncheckedIOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * TLS between peers. A holder of the pool key presents the first of its keys, and accepts any of
 * them. A worker presents its own certificate. It runs on BoringSSL, which is fast before the JIT
 * has warmed up, and makes no garbage.
 */
public final class PeerTls {
  /** Names a connection on which a worker gets its certificate, and its tasks' files. */
  public static final String DESK_PROTOCOL = "allot-desk/1";

  /** Names one between two machines of a task, which know each other by its ticket alone. */
  public static final String MEMBER_PROTOCOL = "allot-member/1";

  /** The server name that a worker's link asks for. It proves nothing, and lets others go first. */
  public static final String NAME_FOR_WORKERS = "for-workers.allot.invalid";

  private static final AttributeKey<List<String>> ACCEPTED = AttributeKey.valueOf("accepted");
  private static final AttributeKey<Boolean> SELF_MADE = AttributeKey.valueOf("self-made");
  private static final AttributeKey<FarWorker> WORKER = AttributeKey.valueOf("worker");

  /** A link outlasts its certificate by this much, so that a jump of the date ends none at once. */
  private static final long EXPIRED_LINK_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Keyring keyring;
  private Contexts contexts;

  /** Who this peer is, and whom it trusts. All may change at any time, and any thread may ask. */
  public interface Keyring {
    Identity own();

    /** What it shows at a stable peer's desk. */
    default Identity ownAsWorker() {
      return own();
    }

    /** Their fingerprints. */
    List<String> poolKeys();

    /** Who holds this certificate. It throws unless it is a worker's that is not revoked. */
    Credential vouchFor(X509Certificate certificate) throws CertificateException;

    /** False while it would refuse every worker, for all that it knows. */
    default boolean checksWorkers() {
      return true;
    }

    default boolean hasExpired(X509Certificate certificate) {
      return false;
    }

    /** True once a holder of the pool key shows a worker's certificate in its place. */
    default boolean signsForItself() {
      return false;
    }

    /** A peer has shown a key that this one does not know as the pool's, or has refused its own. */
    default void sawStranger() {}
  }

  private static final class FarWorker {
    final Credential credential;
    final X509Certificate certificate;
    long validAtNanos = System.nanoTime();

    FarWorker(Credential credential, X509Certificate certificate) {
      this.credential = credential;
      this.certificate = certificate;
    }
  }

  private record Contexts(
      Identity own,
      List<String> poolKeys,
      SslContext server,
      SslContext client,
      SslContext streams,
      SslContext members) {}

  public PeerTls(Keyring keyring) {
    this.keyring = keyring;
    this.contexts = contextsFor(keyring.own(), keyring.poolKeys());
  }

  /** For a peer that lets in only the holders of these keys. */
  public PeerTls(Supplier<List<Identity>> keys) {
    this(
        new Keyring() {
          @Override
          public Identity own() {
            return keys.get().getFirst();
          }

          @Override
          public List<String> poolKeys() {
            return keys.get().stream().map(Identity::fingerprint).toList();
          }

          @Override
          public Credential vouchFor(X509Certificate certificate) throws CertificateException {
            throw new CertificateException("this peer takes no worker's certificate");
          }
        });
  }

  public SslHandler asServer(Channel channel) {
    return contextsFor(channel).server().newHandler(channel.alloc());
  }

  public SslHandler asClient(Channel channel) {
    Contexts now = contextsFor(channel);
    SslHandler handler = now.client().newHandler(channel.alloc());
    if (WorkerGrant.isClaimedBy(now.own().certificate())) {
      // A host that is given to newHandler would also make it resume sessions.
      SSLParameters parameters = handler.engine().getSSLParameters();
      parameters.setServerNames(List.of(new SNIHostName(NAME_FOR_WORKERS)));
      handler.engine().setSSLParameters(parameters);
    }
    return handler;
  }

  public boolean checksWorkers() {
    return keyring.checksWorkers();
  }

  /** For a connection that carries a command's streams, and no messages. */
  public SslHandler asStreamClient(Channel channel) {
    return contextsFor(channel).streams().newHandler(channel.alloc());
  }

  /** It accepts any server, so the caller must prove the other end by {@link #endsOf}. */
  public SslHandler asMemberClient(Channel channel) {
    return contextsFor(channel).members().newHandler(channel.alloc());
  }

  /** The client's fingerprint and the server's. A relay cannot make them the same at both ends. */
  public static List<String> endsOf(Channel channel) throws CertificateException {
    SSLEngine engine = channel.pipeline().get(SslHandler.class).engine();
    var own = (X509Certificate) engine.getSession().getLocalCertificates()[0];
    List<String> ends =
        Stream.of(own, certificateOf(channel)).map(Identity::fingerprintOf).toList();
    return engine.getUseClientMode() ? ends : ends.reversed();
  }

  /** It accepts any server, so the caller must look at {@link #certificateOf} before it speaks. */
  public static SslContext forDesk(Identity own) {
    return build(
        clientOf(own).applicationProtocolConfig(offering(DESK_PROTOCOL)),
        new Checker((_, _) -> {}));
  }

  /** The one that the other end of a secure connection has proven to hold. */
  public static X509Certificate certificateOf(Channel channel) throws CertificateException {
    try {
      return (X509Certificate)
          channel.pipeline().get(SslHandler.class).engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException e) {
      throw new CertificateException(e);
    }
  }

  /**
   * Call it after the handshake, and before a byte is sent or read: an applicant gets through the
   * handshake too. It throws unless the other end has the pool key, or a valid worker's
   * certificate.
   */
  public void identify(Channel channel) throws CertificateException {
    X509Certificate far = certificateOf(channel);
    if (!channel.attr(ACCEPTED).get().contains(Identity.fingerprintOf(far))) {
      Credential credential = keyring.vouchFor(far);
      if (keyring.hasExpired(far)) {
        throw new RefusedWorkerException(
            "its certificate has expired, and it should soon renew that");
      }
      channel.attr(WORKER).set(new FarWorker(credential, far));
    }
  }

  /** Whether this end is a worker that has the pool key, and has shown a certificate of its own. */
  public static boolean showsSelfMade(Channel channel) {
    return channel.attr(SELF_MADE).get();
  }

  /** After {@link #identify}. Null if the other end has the pool key. */
  public static @Nullable Credential credentialOf(Channel channel) {
    FarWorker worker = channel.attr(WORKER).get();
    return worker == null ? null : worker.credential;
  }

  /**
   * Whether the other end may have got in with a key that has since been retired, or has expired,
   * or takes this worker for a peer that needs no gate.
   */
  public boolean isOutdated(Channel channel) {
    FarWorker worker = channel.attr(WORKER).get();
    if (worker != null && !keyring.hasExpired(worker.certificate)) {
      worker.validAtNanos = System.nanoTime();
    }
    return hasRetiredKey(channel)
        || keyring.signsForItself() != channel.attr(SELF_MADE).get()
        || (worker != null && System.nanoTime() - worker.validAtNanos > EXPIRED_LINK_NANOS);
  }

  public boolean hasRetiredKey(Channel channel) {
    return !keyring.poolKeys().containsAll(channel.attr(ACCEPTED).get());
  }

  /** New keys get new contexts, so that no session of a retired key can be resumed. */
  private synchronized Contexts contextsFor(Channel channel) {
    channel.attr(SELF_MADE).set(keyring.signsForItself());
    Identity own = keyring.own();
    List<String> poolKeys = keyring.poolKeys();
    if (!own.equals(contexts.own()) || !poolKeys.equals(contexts.poolKeys())) {
      contexts = contextsFor(own, poolKeys);
    }
    channel.attr(ACCEPTED).set(poolKeys);
    return contexts;
  }

  private Contexts contextsFor(Identity own, List<String> poolKeys) {
    var trust = new Checker((far, isServer) -> check(far, isServer, poolKeys));
    var server =
        SslContextBuilder.forServer(own.key(), own.certificate())
            .clientAuth(ClientAuth.REQUIRE)
            .applicationProtocolConfig(
                offering(ExecFrame.PROTOCOL, DESK_PROTOCOL, MEMBER_PROTOCOL));
    return new Contexts(
        own,
        poolKeys,
        build(server, trust),
        build(clientOf(own), trust),
        build(clientOf(own).applicationProtocolConfig(offering(ExecFrame.PROTOCOL)), trust),
        build(
            clientOf(own).applicationProtocolConfig(offering(MEMBER_PROTOCOL)),
            new Checker((_, _) -> {})));
  }

  /** For a handshake that either end has refused. */
  public void doubtOwnCertificate() {
    keyring.sawStranger();
  }

  /** Pool keys are known by their fingerprints, so names and dates play no part. */
  private void check(X509Certificate far, boolean isServer, List<String> poolKeys)
      throws CertificateException {
    if (poolKeys.contains(Identity.fingerprintOf(far))) {
      return;
    }
    if (!WorkerGrant.isClaimedBy(far)) {
      keyring.sawStranger();
      throw new CertificateException("it is none of the pool's keys");
    }
    if (isServer) {
      var _ = keyring.vouchFor(far);
    }
  }

  private static SslContextBuilder clientOf(Identity own) {
    return SslContextBuilder.forClient()
        .keyManager(own.key(), own.certificate())
        .endpointIdentificationAlgorithm(null);
  }

  /** A link for messages names no protocol, as those of earlier releases do not. */
  private static ApplicationProtocolConfig offering(String... protocols) {
    return new ApplicationProtocolConfig(
        ApplicationProtocolConfig.Protocol.ALPN,
        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
        protocols);
  }

  private static SslContext build(SslContextBuilder builder, Checker trust) {
    try {
      return builder
          .sslProvider(SslProvider.OPENSSL)
          // The key passes through a store in memory, and PKCS12 would stretch its empty password.
          .keyStoreType("JKS")
          .protocols("TLSv1.3")
          .trustManager(trust)
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  private interface Check {
    void of(X509Certificate far, boolean isServer) throws CertificateException;
  }

  private record Checker(Check check) implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      check.of(chain[0], false);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      check.of(chain[0], true);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
