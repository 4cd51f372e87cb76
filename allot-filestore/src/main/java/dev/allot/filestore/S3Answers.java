package dev.allot.filestore;

import com.google.common.io.Closeables;
import java.net.HttpURLConnection;
import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/** Looks at each try of a call. The library hides how many it made, and believes any status 200. */
final class S3Answers implements ExecutionInterceptor {
  /** The type of every object. */
  static final String BYTES = "application/octet-stream";

  /** Counts the tries of a call that has it. */
  static final ExecutionAttribute<AtomicInteger> TRIES = new ExecutionAttribute<>("allot.tries");

  @Override
  public void beforeTransmission(Context.BeforeTransmission call, ExecutionAttributes attributes) {
    attributes.getOptionalAttribute(TRIES).ifPresent(AtomicInteger::incrementAndGet);
  }

  /** A gateway may drop either the tag or the type of an object. Only its own pages lack both. */
  @Override
  public void afterTransmission(Context.AfterTransmission call, ExecutionAttributes attributes) {
    SdkHttpResponse answer = call.httpResponse();
    String type = answer.firstMatchingHeader("Content-Type").orElse(BYTES);
    if (answer.statusCode() == HttpURLConnection.HTTP_OK
        && !(call.request() instanceof ListObjectsV2Request)
        && answer.firstMatchingHeader("ETag").isEmpty()
        && !type.startsWith(BYTES)) {
      call.responseBody().ifPresent(Closeables::closeQuietly);
      throw RetryableException.create("something other than the bucket answers, with " + type);
    }
  }
}
