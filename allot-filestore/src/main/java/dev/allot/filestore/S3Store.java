package dev.allot.filestore;

import com.google.common.base.Suppliers;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * Objects in a bucket of an S3-compatible service. The endpoint, region and credentials are always
 * given, as the library would otherwise look for them, also at the cloud's metadata address.
 */
public final class S3Store implements ObjectStore {
  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(3);
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(20);
  private static final Duration CREDENTIALS_LAST = Duration.ofSeconds(5);
  private static final String KEY_ID = "AWS_ACCESS_KEY_ID";
  private static final String SECRET = "AWS_SECRET_ACCESS_KEY";
  private static final Pattern URL =
      Pattern.compile("(https?://[^/@?#\\s]+)/([^/?#]+)/?([^?#]*?)/*");
  private static final Pattern SETTING =
      Pattern.compile("(?m)^\\uFEFF?\\h*(?:export\\h+)?(\\w+)\\h*=\\h*[\"']?(\\S+?)[\"']?\\h*$");

  private final String bucket;
  private final String root;

  /** It takes a second to load, which a peer's start must not wait for. */
  private final Supplier<S3Client> client;

  /**
   * @param url as {@code https://HOST/BUCKET/PREFIX}
   * @param credentialsFile is read again every few seconds, so that keys can be replaced
   */
  public S3Store(String url, Path credentialsFile) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "--file-store: give a folder, or a bucket as https://HOST/BUCKET[/PREFIX]");
    }
    URI endpoint = URI.create(parts.group(1));
    bucket = parts.group(2);
    root = parts.group(3).isEmpty() ? "" : parts.group(3) + "/";
    Region region = Region.of(settingsIn(credentialsFile).getOrDefault("AWS_REGION", "us-east-1"));
    AwsCredentialsProvider credentials =
        Suppliers.memoizeWithExpiration(() -> credentialsIn(credentialsFile), CREDENTIALS_LAST)
            ::get;
    client = Suppliers.memoize(() -> connect(endpoint, region, credentials));
  }

  private static S3Client connect(URI endpoint, Region region, AwsCredentialsProvider credentials) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(region)
        .credentialsProvider(credentials)
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(all -> all.defaultProfileFile(ProfileFile.aggregator().build()))
        .serviceConfiguration(
            S3Configuration.builder()
                .pathStyleAccessEnabled(true)
                .chunkedEncodingEnabled(false)
                .build())
        // Every object is checked against its own name, and not every service knows these sums.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .httpClientBuilder(
            UrlConnectionHttpClient.builder()
                .connectionTimeout(CONNECT_LIMIT)
                .socketTimeout(SILENCE_LIMIT))
        .build();
  }

  private static Map<String, String> settingsIn(Path file) {
    Map<String, String> settings = new HashMap<>();
    try {
      SETTING
          .matcher(Files.readString(file))
          .results()
          .forEach(
              line -> settings.putIfAbsent(line.group(1).toUpperCase(Locale.ROOT), line.group(2)));
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "--file-store-credentials: cannot read " + file + " as text", e);
    }
    if (!settings.containsKey(KEY_ID) || !settings.containsKey(SECRET)) {
      throw new IllegalArgumentException(
          "--file-store-credentials: %s needs the lines %s=... and %s=..."
              .formatted(file, KEY_ID, SECRET));
    }
    return settings;
  }

  private static AwsCredentials credentialsIn(Path file) {
    Map<String, String> settings = settingsIn(file);
    String session = settings.get("AWS_SESSION_TOKEN");
    return session == null
        ? AwsBasicCredentials.create(settings.get(KEY_ID), settings.get(SECRET))
        : AwsSessionCredentials.create(settings.get(KEY_ID), settings.get(SECRET), session);
  }

  @Override
  public void put(String key, byte[] bytes) {
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream");
    client.get().putObject(call -> call.bucket(bucket).key(root + key), body);
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    try (var in = client.get().getObject(call -> call.bucket(bucket).key(root + key))) {
      byte[] bytes = new byte[Math.toIntExact(in.response().contentLength())];
      if (in.readNBytes(bytes, 0, bytes.length) < bytes.length) {
        throw new EOFException("the connection broke within " + key);
      }
      return bytes;
    } catch (NoSuchKeyException _) {
      return null;
    }
  }

  @Override
  public boolean has(String key) {
    try {
      client.get().headObject(call -> call.bucket(bucket).key(root + key));
      return true;
    } catch (NoSuchKeyException _) {
      return false;
    }
  }

  @Override
  public void delete(String key) {
    client.get().deleteObject(call -> call.bucket(bucket).key(root + key));
  }

  @Override
  public List<Listed> list(String prefix) {
    return client
        .get()
        .listObjectsV2Paginator(call -> call.bucket(bucket).prefix(root + prefix))
        .contents()
        .stream()
        .map(
            object ->
                new Listed(
                    object.key().substring(root.length()),
                    object.size(),
                    object.lastModified().toEpochMilli()))
        .toList();
  }

  @Override
  public List<String> folders(String prefix) {
    return client
        .get()
        .listObjectsV2Paginator(call -> call.bucket(bucket).prefix(root + prefix).delimiter("/"))
        .commonPrefixes()
        .stream()
        .map(folder -> folder.prefix().substring((root + prefix).length()).replace("/", ""))
        .toList();
  }
}
