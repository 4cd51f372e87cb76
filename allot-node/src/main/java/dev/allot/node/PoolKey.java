package dev.allot.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import dev.allot.node.log.Failures;
import dev.allot.node.tls.Certificates;
import dev.allot.node.tls.Identity;
import dev.allot.node.tls.Pem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The secret that makes a process a peer of one pool. Its file is PEM: a P-256 private key and the
 * self-signed certificate that goes with it.
 *
 * @param identities several while the key is being replaced; the first is used, and all accepted
 */
public record PoolKey(List<Identity> identities) {
  private static final int MAX_FILE_BYTES = 64 * 1024;
  private static final int ID_LENGTH = 12;

  /** Writes a new key that only its owner can read. It never overwrites a file. */
  public static PoolKey generate(Path file) throws IOException {
    Identity identity = Certificates.newAuthority();
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    var options = Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    try (FileChannel channel = FileChannel.open(file, options, ownerOnly)) {
      channel.write(UTF_8.encode(Pem.of(identity.key()) + Pem.of(identity.certificate())));
      channel.force(true);
    } catch (FileAlreadyExistsException e) {
      throw new IOException(file + " exists already; a pool key is never overwritten", e);
    } catch (IOException e) {
      throw new IOException("cannot write the pool key " + file + ": " + Failures.reason(e), e);
    }
    return new PoolKey(List.of(identity));
  }

  /** Reads a key. The message of a failure names the file and the cause. */
  public static PoolKey load(Path file) throws IOException {
    try (var in = Files.newInputStream(file)) {
      String text = new String(in.readNBytes(MAX_FILE_BYTES), UTF_8);
      return new PoolKey(Pem.identities(text).stream().distinct().toList());
    } catch (IOException e) {
      throw new IOException("cannot read the pool key " + file + ": " + Failures.reason(e), e);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(
          file + " is not a pool key (" + e.getMessage() + "); `allot keygen` writes one", e);
    }
  }

  /**
   * A bearer token with the admin's rights that also founds the pool. It doesn't reveal the key.
   */
  public String operatorToken() {
    return operatorTokenOf(identity());
  }

  List<String> acceptedOperatorTokens() {
    return identities.stream().map(PoolKey::operatorTokenOf).toList();
  }

  private static String operatorTokenOf(Identity identity) {
    return derived(identity, "allot operator token");
  }

  /** The keys that seal stored secrets, in hex, by {@link #ids}. */
  SequencedMap<String, String> sealingKeys() {
    SequencedMap<String, String> keys = new LinkedHashMap<>();
    for (int i = 0; i < identities.size(); i++) {
      keys.put(ids().get(i), derived(identities.get(i), "allot stored secrets"));
    }
    return keys;
  }

  private static String derived(Identity identity, String purpose) {
    return Hashing.hmacSha256(identity.key().getEncoded()).hashString(purpose, UTF_8).toString();
  }

  /** The authorities that may sign a peer's HTTPS certificate. They are not secret. */
  public String certificatePem() {
    return identities.stream().map(each -> Pem.of(each.certificate())).collect(joining());
  }

  /** The same, good only for hosts within these domains. */
  public String certificatePem(List<String> domains) {
    return identities.stream()
        .map(each -> Pem.of(Certificates.limitedTo(each, domains)))
        .collect(joining());
  }

  /** Short names of the keys, which are not secret. */
  public List<String> ids() {
    return identities.stream().map(each -> each.fingerprint().substring(0, ID_LENGTH)).toList();
  }

  public Identity identity() {
    return identities.getFirst();
  }
}
