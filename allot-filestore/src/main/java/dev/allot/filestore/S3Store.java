package dev.allot.filestore;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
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
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects in a bucket of an S3-compatible service. The endpoint, region and credentials are always
 * given, as the library would otherwise look for them, also at the cloud's metadata address.
 */
public final class S3Store implements ObjectStore {
  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(3);
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(20);

  /** Of one try. Silence does not show that a connection has stopped taking an upload. */
  private static final Duration TRY_LIMIT = Duration.ofSeconds(90);

  private static final int MOST_CONNECTIONS = 1_000;
  private static final Duration CREDENTIALS_LAST = Duration.ofSeconds(5);
  private static final String KEY_ID = "AWS_ACCESS_KEY_ID";
  private static final String SECRET = "AWS_SECRET_ACCESS_KEY";
  private static final Pattern URL =
      Pattern.compile("(https?://[^/@?#\\s]+)/([^/?#]+)/?([^?#]*?)/*");
  private static final Pattern SETTING =
      Pattern.compile(
          "(?m)^\\uFEFF?\\h*(?:export\\h+)?(\\w+)\\h*=\\h*[\"']?([^\\s\"']*)[\"']?(?:\\h+#.*)?\\h*$");

  private final String bucket;
  private final String root;

  /** It takes a second to load, which a peer's start must not wait for. */
  private final Supplier<S3Client> client;

  /**
   * @param url as {@code https://HOST/BUCKET/PREFIX}
   * @param credentialsFile is read again every few seconds, so that keys can be replaced
   */
  public S3Store(String url, Path credentialsFile) {
    this(url, credentialsFile, TRY_LIMIT);
  }

  S3Store(String url, Path credentialsFile, Duration tryLimit) {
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
    client = Suppliers.memoize(() -> connect(endpoint, region, credentials, tryLimit));
  }

  private static S3Client connect(
      URI endpoint, Region region, AwsCredentialsProvider credentials, Duration tryLimit) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(region)
        .credentialsProvider(credentials)
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(
            all ->
                all.defaultProfileFile(ProfileFile.aggregator().build())
                    .apiCallAttemptTimeout(tryLimit)
                    .addExecutionInterceptor(new S3Answers()))
        .serviceConfiguration(
            S3Configuration.builder()
                .pathStyleAccessEnabled(true)
                .chunkedEncodingEnabled(false)
                .expectContinueEnabled(false)
                .build())
        // Not every service knows these sums, but all know MD5.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        // The JDK's client cannot give up a write that is stuck in TLS.
        .httpClientBuilder(
            Apache5HttpClient.builder()
                .maxConnections(MOST_CONNECTIONS)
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
          .filter(line -> !line.group(2).isEmpty())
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
            () -> new ByteArrayInputStream(bytes), bytes.length, S3Answers.BYTES);
    String sum = Md5Utils.md5AsBase64(bytes);
    client.get().putObject(call -> call.bucket(bucket).key(root + key).contentMD5(sum), body);
  }

  @Override
  public byte @Nullable [] get(String key) {
    try {
      return client.get().getObject(call -> call.bucket(bucket).key(root + key), S3Store::body);
    } catch (NoSuchKeyException _) {
      return null;
    }
  }

  /** It is read as part of the call, so the time limit and the retries cover it. */
  private static byte[] body(GetObjectResponse head, InputStream in) {
    try {
      byte[] bytes = in.readAllBytes();
      if (head.contentLength() != null && bytes.length != head.contentLength()) {
        throw new EOFException("it is too short");
      }
      if (bytes.length == 0 && head.eTag() == null) {
        throw new EOFException("it is empty");
      }
      return bytes;
    } catch (IOException e) {
      throw RetryableException.create("an answer broke off: " + e.getMessage(), e);
    }
  }

  @Override
  public @Nullable Long size(String key) {
    try {
      Long bytes =
          client.get().headObject(call -> call.bucket(bucket).key(root + key)).contentLength();
      if (bytes != null && bytes > 0) {
        return bytes;
      }
    } catch (NoSuchKeyException _) {
      // This answer has no body, so it may as well be a gateway's own 404.
    }
    byte[] whole = get(key);
    return whole == null ? null : Long.valueOf(whole.length);
  }

  @Override
  public boolean delete(String key) {
    var tries = new AtomicInteger();
    client
        .get()
        .deleteObject(
            call ->
                call.bucket(bucket)
                    .key(root + key)
                    .overrideConfiguration(
                        own -> own.putExecutionAttribute(S3Answers.TRIES, tries)));
    return tries.get() == 1;
  }

  @Override
  public Pages pages(String prefix) {
    var pages = Suppliers.memoize(() -> listing(prefix, null));
    return () ->
        pages.get().hasNext()
            ? pages.get().next().contents().stream().map(this::listed).toList()
            : null;
  }

  private Listed listed(S3Object object) {
    return new Listed(
        object.key().substring(root.length()), object.size(), object.lastModified().toEpochMilli());
  }

  @Override
  public List<String> folders(String prefix) {
    return Streams.stream(listing(prefix, "/"))
        .flatMap(page -> page.commonPrefixes().stream())
        .map(folder -> folder.prefix().substring((root + prefix).length()).replace("/", ""))
        .toList();
  }

  private Iterator<ListObjectsV2Response> listing(String prefix, @Nullable String delimiter) {
    return Iterators.transform(
        client
            .get()
            .listObjectsV2Paginator(
                call -> call.bucket(bucket).prefix(root + prefix).delimiter(delimiter))
            .iterator(),
        S3Store::checked);
  }

  /** The library takes any other answer for the last page. */
  private static ListObjectsV2Response checked(ListObjectsV2Response page) {
    if (page.isTruncated() == null
        || (page.isTruncated() && Strings.isNullOrEmpty(page.nextContinuationToken()))) {
      throw SdkClientException.create("a listing neither ends nor says where it goes on");
    }
    return page;
  }
}
