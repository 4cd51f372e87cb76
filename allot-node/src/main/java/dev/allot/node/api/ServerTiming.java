package dev.allot.node.api;

import dev.allot.gateway.submit.SubmitTimes;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;

/**
 * The header that says where a submission's time went. The way to a shard's owner is known only
 * once that has answered, which is too late for the task's own {@code slow_start}.
 */
final class ServerTiming {
  private final ApiRequest request;
  private final SubmitTimes times = new SubmitTimes();
  private long handedOverAtMicros;
  private volatile long begunAtMicros = -1;

  ServerTiming(ApiRequest request) {
    this.request = request;
  }

  void handedOver() {
    handedOverAtMicros = request.ageMicros();
  }

  /** Call it on the loop. */
  SubmitTimes begin() {
    begunAtMicros = request.ageMicros();
    return times;
  }

  boolean begun() {
    return begunAtMicros >= 0;
  }

  ApiResponse addTo(ApiResponse response) {
    return response.withHeader(
        "Server-Timing",
        String.join(
            ", ",
            span("http", handedOverAtMicros),
            span("turn", begunAtMicros - handedOverAtMicros),
            span("gateway", times.gatewayMicros()),
            span("link", times.linkMicros()),
            span("owner", times.ownerMicros()),
            span("total", request.ageMicros())));
  }

  private static String span(String name, long micros) {
    return name + ";dur=" + micros / 1000.0;
  }
}
