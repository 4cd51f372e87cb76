package dev.allot.node.api;

import dev.allot.api.PoolStatus;
import dev.allot.node.http.HttpServer;
import dev.allot.node.http.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The Prometheus page: the pool as this peer sees it, and this process's own counts. */
public final class Metrics implements HttpServer.Observer {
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

  Response page(PoolStatus status) {
    return new Response(
        HttpResponseStatus.OK.code(),
        PrometheusTextFormatWriter.CONTENT_TYPE,
        () -> render(status),
        3 * status.lanes().size(),
        Map.of());
  }

  private byte[] render(PoolStatus status) {
    List<MetricSnapshot> all = new ArrayList<>(describe(status));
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

  private static List<MetricSnapshot> describe(PoolStatus status) {
    long serving = status.shards().stream().filter(PoolStatus.Shard::serving).count();
    return List.of(
        gauge("allot_ready", "1 if this peer is a caught-up member.", status.ready() ? 1 : 0),
        gauge("allot_epoch", "The epoch of this peer's view.", (double) status.epoch()),
        gauge("allot_peers", "Members of the pool.", status.peers()),
        gauge("allot_slots", "Slots of all members.", status.slots()),
        gauge("allot_shards", "Shards of the task store.", status.shards().size()),
        gauge("allot_shards_serving", "Shards that accept and start tasks.", (double) serving),
        gauge(
            "allot_waiting_for", "Things that status lists as stuck.", status.waitingFor().size()),
        byLane("allot_lane_running_slots", "Slots in use.", status, l -> (double) l.running()),
        byLane("allot_lane_waiting_tasks", "Tasks not started.", status, l -> (double) l.waiting()),
        byLane("allot_lane_due_slots", "Slots that the tree gives.", status, PoolStatus.Lane::due));
  }

  private static MetricSnapshot gauge(String name, String help, double value) {
    var point = GaugeDataPointSnapshot.builder().value(value).build();
    return GaugeSnapshot.builder().name(name).help(help).dataPoint(point).build();
  }

  private static MetricSnapshot byLane(
      String name, String help, PoolStatus status, ToDoubleFunction<PoolStatus.Lane> value) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    for (PoolStatus.Lane lane : status.lanes()) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(Labels.of("lane", lane.lane()))
              .value(value.applyAsDouble(lane))
              .build());
    }
    return gauge.build();
  }
}
