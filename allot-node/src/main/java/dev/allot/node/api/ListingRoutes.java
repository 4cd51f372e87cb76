package dev.allot.node.api;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.allot.api.ApiException;
import dev.allot.api.AuditPage;
import dev.allot.api.AuditQuery;
import dev.allot.api.Charges;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.Times;
import dev.allot.gateway.PoolApi;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Route;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.shard.usage.ChargeHistory;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Listing tasks, what they were charged, and the audit log. */
final class ListingRoutes {
  private final Secrets secrets;

  ListingRoutes(Secrets secrets) {
    this.secrets = secrets;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/tasks", Access.TEAM, this::tasks)
            .withQuery(
                "lane",
                "job",
                "state",
                "host",
                "key",
                "tag",
                "finished_since_ms",
                "fold",
                "brief",
                "after",
                "limit"),
        Route.get("/v1/charges", Access.TEAM, ListingRoutes::charges)
            .withQuery("lane", "by", "since", "until"),
        Route.get("/v1/audit", Access.TEAM, ListingRoutes::audit)
            .withQuery("lane", "by", "action", "subject", "since", "until", "after"));
  }

  private CompletableFuture<ApiResponse> tasks(ApiRequest request) {
    Set<Task.State> states = statesIn(request, Task.State.class);
    var query =
        new TaskQuery(
            request.query("lane"),
            request.query("job"),
            states,
            request.query("host"),
            request.query("key"),
            request.query("tag"),
            requireNonNullElse(request.number("finished_since_ms", 0, Long.MAX_VALUE), 0L),
            request.flag("fold") ? true : null,
            request.flag("brief") ? true : null);
    Long asked = request.number("limit", 1, TaskQuery.MAX_LIMIT);
    int limit = asked == null ? TaskQuery.DEFAULT_LIMIT : Math.toIntExact(asked);
    return request
        .pool()
        .<TaskPage>largeJson(
            (api, reply) ->
                api.tasks(query, request.query("after"), limit, reply.mapping(this::sealed)));
  }

  /** The work is done as the page is written, which is off the loop. */
  private TaskPage sealed(TaskPage page) {
    return new TaskPage(
        Lists.transform(page.tasks(), secrets::seal),
        page.next(),
        page.unreachableShards(),
        page.folded());
  }

  private static CompletableFuture<ApiResponse> charges(ApiRequest request) {
    return request
        .pool()
        .call(PoolApi::date)
        .thenCompose(nowMs -> charges(request, Instant.ofEpochMilli(nowMs)));
  }

  private static CompletableFuture<ApiResponse> charges(ApiRequest request, Instant now) {
    Charges.By by =
        oneOf("by", requireNonNullElse(request.query("by"), "lane"), Charges.By.values());
    long sinceMs = momentMs(request, "since", "30d", now);
    if (sinceMs < now.minus(Duration.ofDays(ChargeHistory.KEEP_DAYS + 1)).toEpochMilli()) {
      throw ApiException.invalid(
          "since: must be at most " + ChargeHistory.KEEP_DAYS + "d ago, as no more is kept");
    }
    long untilMs = momentMs(request, "until", "0", now);
    return request
        .pool()
        .json(
            (api, reply) -> api.charges(request.query("lane"), by, sinceMs, untilMs, reply),
            Charges::rows);
  }

  private static CompletableFuture<ApiResponse> audit(ApiRequest request) {
    return request
        .pool()
        .call(PoolApi::date)
        .thenCompose(nowMs -> audit(request, Instant.ofEpochMilli(nowMs)));
  }

  private static CompletableFuture<ApiResponse> audit(ApiRequest request, Instant now) {
    var query =
        new AuditQuery(
            request.query("lane"),
            request.query("by"),
            request.query("action"),
            request.query("subject"));
    String until = request.query("until");
    // A date takes in all of that day, as it does for charges.
    long untilMs =
        until == null
            ? Long.MAX_VALUE
            : momentMs(request, "until", until, now)
                + (Times.parse(until) == null ? Duration.ofDays(1).toMillis() : 1);
    var filter =
        new AuditFilter(query, momentMs(request, "since", "1970-01-01", now), untilMs, false);
    return request
        .pool()
        .json((api, reply) -> api.audit(filter, request.query("after"), reply), AuditPage::entries);
  }

  /** A time ago, or a date in UTC. */
  private static long momentMs(ApiRequest request, String name, String ifMissing, Instant now) {
    String text = requireNonNullElse(request.query(name), ifMissing);
    Duration ago = Times.parse(text);
    try {
      return (ago != null
              ? now.minus(ago)
              : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant())
          .toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException _) {
      throw ApiException.invalid(
          name + ": must be a date such as 2027-01-31, or a time ago such as 30d, not " + text);
    }
  }

  static <T extends Enum<T>> Set<T> statesIn(ApiRequest request, Class<T> type) {
    Set<T> states = EnumSet.noneOf(type);
    Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .split(requireNonNullElse(request.query("state"), ""))
        .forEach(word -> states.add(oneOf("state", word, type.getEnumConstants())));
    return states;
  }

  private static <T extends Enum<T>> T oneOf(String name, String word, T[] values) {
    List<String> words =
        Stream.of(values).map(value -> value.name().toLowerCase(Locale.ROOT)).toList();
    int place = words.indexOf(word.toLowerCase(Locale.ROOT));
    if (place < 0) {
      throw ApiException.invalid(
          name + ": must be one of " + String.join(", ", words) + ", not " + word);
    }
    return values[place];
  }
}
