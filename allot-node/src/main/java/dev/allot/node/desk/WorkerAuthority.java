package dev.allot.node.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.WorkerBounds;
import dev.allot.env.Credential;
import dev.allot.env.Sealer;
import dev.allot.node.http.Tokens;
import dev.allot.node.tls.Certificates;
import dev.allot.node.tls.Identity;
import dev.allot.node.tls.PeerTls;
import dev.allot.node.tls.RefusedWorkerException;
import dev.allot.node.tls.WorkerGrant;
import dev.allot.view.JoinTerms;
import dev.allot.view.JoinTokens;
import dev.allot.view.PoolConfig;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A key holder's keyring: it checks workers' certificates by the view, and issues them. */
public final class WorkerAuthority implements PeerTls.Keyring {
  static final Duration LIFETIME = Duration.ofHours(12);

  /** What a join token's private key is sealed as. No client can name a variable so. */
  private static final String SEALED_AS = "\0join token";

  private record Keys(List<Identity> all, List<String> fingerprints) {}

  private final Supplier<List<Identity>> file;
  private final Sealer sealer;
  private final SecureRandom random = new SecureRandom();
  private volatile Keys keys = new Keys(List.of(), List.of());

  /** Null until this peer has been a member. */
  private volatile @Nullable JoinTokens tokens;

  private volatile boolean member;
  private volatile long dateAheadMs;
  private volatile boolean signsForItself;
  private final LoadingCache<Identity, Identity> selfMade =
      CacheBuilder.newBuilder().maximumSize(1).build(CacheLoader.from(WorkerAuthority::signedWith));

  public WorkerAuthority(Supplier<List<Identity>> file, Sealer sealer) {
    this.file = file;
    this.sealer = sealer;
  }

  /** Makes the authority of a new join token. */
  public static JoinTerms newTerms(WorkerBounds bounds, Sealer sealer) {
    try {
      KeyPair pair = Certificates.newKeys();
      Base64.Encoder base64 = Base64.getEncoder();
      String sealed =
          sealer
              .seal(Map.of(SEALED_AS, base64.encodeToString(pair.getPrivate().getEncoded())))
              .get(SEALED_AS);
      return new JoinTerms(
          bounds,
          base64.encodeToString(pair.getPublic().getEncoded()),
          requireNonNull(sealed),
          List.of());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot make a key", e);
    }
  }

  /** Call it on the loop, with each view and the pool's date. */
  public void follow(PoolConfig poolConfig, long dateMs) {
    dateAheadMs = dateMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    tokens = requireNonNullElse(tokens, JoinTokens.NONE).following(poolConfig);
    member = true;
  }

  /** Call it on the loop while this peer has no view, and so hears no worker. */
  public void awaitView() {
    member = false;
  }

  private long dateMs() {
    return dateAheadMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** From now on, this worker shows a certificate of its own, which ends with the key in use. */
  public void signForItself() {
    signsForItself = true;
  }

  @Override
  public boolean signsForItself() {
    return signsForItself;
  }

  @Override
  public Identity own() {
    return signsForItself ? ownAsWorker() : file.get().getFirst();
  }

  @Override
  public Identity ownAsWorker() {
    return selfMade.getUnchecked(file.get().getFirst());
  }

  private static Identity signedWith(Identity poolKey) {
    var anything = new WorkerBounds(List.of(), null, Map.of());
    var grant = new WorkerGrant(Credential.OF_POOL_KEY, anything, authorityOf(poolKey), List.of());
    try {
      KeyPair pair = Certificates.newKeys();
      return new Identity(
          pair.getPrivate(),
          Certificates.forWorker(poolKey.key(), pair.getPublic(), grant, Certificates.VALID_UNTIL));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot make a key", e);
    }
  }

  private static String authorityOf(Identity poolKey) {
    return Base64.getEncoder().encodeToString(poolKey.certificate().getPublicKey().getEncoded());
  }

  @Override
  public List<String> poolKeys() {
    List<Identity> now = file.get();
    Keys known = keys;
    if (!now.equals(known.all())) {
      known = new Keys(now, now.stream().map(Identity::fingerprint).toList());
      keys = known;
    }
    return known.fingerprints();
  }

  @Override
  public Credential vouchFor(X509Certificate certificate) throws CertificateException {
    WorkerGrant claimed = WorkerGrant.claimedIn(certificate);
    String authority = claimed.authority();
    if (!claimed.credential().selfMade()) {
      authority = termsOf(claimed.credential()).authority();
    } else if (file.get().stream().map(WorkerAuthority::authorityOf).noneMatch(authority::equals)) {
      throw new RefusedWorkerException(
          "it has a different pool key; give both the same --key, or finish the step of replacing it");
    }
    return WorkerGrant.signedBy(authority, certificate).credential();
  }

  @Override
  public boolean checksWorkers() {
    return member;
  }

  JoinTerms termsOf(Credential credential) throws RefusedWorkerException {
    JoinTokens known = tokens;
    JoinTerms terms = known == null ? null : known.termsOf(credential);
    if (terms == null) {
      throw new RefusedWorkerException(
          known == null
              ? "this peer cannot check a worker's certificate until it is a member"
              : "the worker or its join token has been revoked");
    }
    return terms;
  }

  @Override
  public boolean hasExpired(X509Certificate certificate) {
    return dateMs() > certificate.getNotAfter().toInstant().toEpochMilli();
  }

  X509Certificate enrol(String secret, byte[] key) throws GeneralSecurityException {
    String hash = Tokens.hash(secret);
    long serial = JoinTerms.serialOf(hash);
    PoolConfig.TeamToken token = requireNonNullElse(tokens, JoinTokens.NONE).withSerial(serial);
    if (token == null
        || !MessageDigest.isEqual(hash.getBytes(UTF_8), token.hash().getBytes(UTF_8))) {
      throw new RefusedWorkerException(
          "the join token is wrong or was revoked, or its lane was removed");
    }
    if (token.expiredAt(dateMs())) {
      throw new RefusedWorkerException("the join token '" + token.name() + "' has expired");
    }
    return issue(
        new Credential(token.name(), serial, token.lane(), random.nextLong(1, Long.MAX_VALUE)),
        key);
  }

  X509Certificate issue(Credential credential, byte[] key) throws GeneralSecurityException {
    JoinTerms terms = termsOf(credential);
    String opened =
        requireNonNull(sealer.open(Map.of(SEALED_AS, terms.sealedKey())).get(SEALED_AS));
    if (opened.startsWith(Sealer.PREFIX)) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE,
          "the join token was made under the pool key %s; append that key to every stable peer's key file, or make a new token"
              .formatted(Sealer.keyOf(opened)));
    }
    return Certificates.forWorker(
        KeyFactory.getInstance("EC")
            .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(opened))),
        Certificates.publicKey(key),
        new WorkerGrant(credential, terms.bounds(), terms.authority(), poolKeys()),
        Instant.ofEpochMilli(dateMs()).plus(LIFETIME));
  }
}
