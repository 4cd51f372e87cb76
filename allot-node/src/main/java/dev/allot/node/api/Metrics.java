package dev.allot.node.api;

import dev.allot.api.Demand;
import dev.allot.gateway.pool.PeerReadings;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.HttpServer;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The Prometheus page: what this peer knows of the pool, and this process's own counts. */
public final class Metrics implements HttpServer.Observer {
  private static final int SERIES_PER_LANE = 20;

  private final List<Supplier<MetricSnapshot>> readings = new ArrayList<>();
  private final Counter requests =
      Counter.builder()
          .name("allot_http_requests_total")
          .help("HTTP requests answered.")
          .labelNames("route", "status")
          .withoutExemplars()
          .build();
  private final Histogram latency =
      Histogram.builder()
          .name("allot_http_request_seconds")
          .help("From a request's head to its reply, any wait that it asked for included.")
          .labelNames("route")
          .classicOnly()
          .classicUpperBounds(.001, .0025, .005, .01, .025, .05, .1, .25, 1, 5, 30)
          .withoutExemplars()
          .build();

  /** Adds a figure that any thread may read. Call it before the server starts. */
  public void addGauge(String name, String help, LongSupplier value) {
    readings.add(() -> gauge(name, help, (double) value.getAsLong()));
  }

  /** The same for a figure that only grows. The page adds {@code _total} to its name. */
  public void addCounter(String name, String help, LongSupplier value) {
    readings.add(
        () -> {
          var point = CounterDataPointSnapshot.builder().value((double) value.getAsLong()).build();
          return CounterSnapshot.builder().name(name).help(help).dataPoint(point).build();
        });
  }

  @Override
  public void served(String route, int status, long nanos) {
    requests.labelValues(route, Integer.toString(status)).inc();
    latency.labelValues(route).observe(nanos / 1e9);
  }

  ApiResponse page(PeerReadings peer, Optional<Demand> demand) {
    return new ApiResponse(
        HttpResponseStatus.OK.code(),
        PrometheusTextFormatWriter.CONTENT_TYPE,
        () -> render(PoolMetrics.of(peer, demand)),
        SERIES_PER_LANE * peer.shards().stream().mapToInt(shard -> shard.lanes().size()).sum(),
        Map.of());
  }

  /** It tells nothing of the pool. */
  ApiResponse pageOfWorker(boolean ready) {
    return new ApiResponse(
        HttpResponseStatus.OK.code(),
        PrometheusTextFormatWriter.CONTENT_TYPE,
        () ->
            render(
                List.of(
                    gauge("allot_ready", "1 if this peer is a caught-up member.", ready ? 1 : 0))),
        0,
        Map.of());
  }

  private byte[] render(List<MetricSnapshot> ofPool) {
    List<MetricSnapshot> all = new ArrayList<>(ofPool);
    all.add(requests.collect());
    all.add(latency.collect());
    readings.forEach(reading -> all.add(reading.get()));
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  private static MetricSnapshot gauge(String name, String help, double value) {
    var point = GaugeDataPointSnapshot.builder().value(value).build();
    return GaugeSnapshot.builder().name(name).help(help).dataPoint(point).build();
  }
}
