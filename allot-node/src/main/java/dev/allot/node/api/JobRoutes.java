package dev.allot.node.api;

import com.google.common.primitives.Longs;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobCancel;
import dev.allot.api.JobChange;
import dev.allot.api.JobClose;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.JobRerun;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.submit.Caller;
import dev.allot.node.api.Revisions.Revision;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.PoolCalls;
import dev.allot.node.http.Route;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Reading, changing, closing, cancelling and rerunning jobs. */
final class JobRoutes {

  private JobRoutes() {}

  static List<Route> routes() {
    return List.of(
        Route.get("/v1/jobs", Access.TEAM, JobRoutes::jobs)
            .withQuery("lane", "job", "state", "limit", "paged", "after"),
        Route.post("/v1/jobs/cancel", Access.TEAM, JobRoutes::cancel)
            .withQuery(Revisions.PARAMETER),
        Route.post("/v1/jobs/change", Access.TEAM, JobRoutes::change)
            .withQuery(Revisions.PARAMETER),
        Route.get("/v1/jobs/revision", Access.TEAM, JobRoutes::revision).withQuery("lane", "job"),
        Route.post("/v1/jobs/close", Access.TEAM, JobRoutes::close).withQuery(Revisions.PARAMETER),
        Route.post("/v1/jobs/rerun", Access.TEAM, JobRoutes::rerun).withQuery(Revisions.PARAMETER),
        Route.get("/v1/jobs/{id}", Access.TEAM, JobRoutes::job),
        Route.get("/v1/spare-ids/{id}", Access.TEAM, JobRoutes::jobWithSpareId));
  }

  private static CompletableFuture<ApiResponse> jobs(ApiRequest request) {
    String lane = request.query("lane");
    String job = request.query("job");
    String after = request.query("after");
    Long limit = request.number("limit", 1, JobQuery.MAX_LIMIT);
    var query =
        new JobQuery(
            lane,
            ListingRoutes.statesIn(request, Job.State.class),
            limit == null ? JobQuery.MAX_LIMIT : Math.toIntExact(limit));
    Function<List<Job>, JobPage> wanted =
        jobs -> new JobPage(jobs.stream().filter(each -> query.wants(each.state())).toList(), null);
    return job == null
        ? list(request.pool(), (api, reply) -> api.jobPage(query, after, reply))
        : list(request.pool(), (api, reply) -> api.jobs(lane, job, reply.mapping(wanted)));
  }

  private static CompletableFuture<ApiResponse> job(ApiRequest request) {
    long id = idIn(request);
    return request.pool().<Job>json((api, reply) -> api.job(id, reply));
  }

  private static CompletableFuture<ApiResponse> jobWithSpareId(ApiRequest request) {
    long id = idIn(request);
    return request.pool().<Job>json((api, reply) -> api.jobWithSpareId(id, reply));
  }

  private static long idIn(ApiRequest request) {
    Long id = Longs.tryParse(request.path("id"));
    if (id == null) {
      throw ApiException.invalid("id: a job's id is a number; to read one by name, give ?job=");
    }
    return id;
  }

  private static CompletableFuture<ApiResponse> cancel(ApiRequest request) {
    JobCancel cancel = request.json(JobCancel.class);
    ApiRequest.required(cancel.lane(), "lane");
    ApiRequest.required(cancel.job(), "job");
    String revision = request.query(Revisions.PARAMETER);
    return list(
        Revisions.whileCallerWaits(request),
        (api, reply) -> api.cancelJob(cancel, revision, asOnlyPage(reply)));
  }

  private static CompletableFuture<ApiResponse> change(ApiRequest request) {
    JobChange change = request.json(JobChange.class);
    ApiRequest.required(change.lane(), "lane");
    ApiRequest.required(change.job(), "job");
    String revision = request.query(Revisions.PARAMETER);
    return list(
        Revisions.whileCallerWaits(request),
        (api, reply) -> api.changeJob(change, revision, asOnlyPage(reply)));
  }

  private static CompletableFuture<ApiResponse> revision(ApiRequest request) {
    String lane = ApiRequest.required(request.query("lane"), "lane");
    String job = ApiRequest.required(request.query("job"), "job");
    return request
        .pool()
        .<Revision>json((api, reply) -> api.jobRevision(lane, job, reply.mapping(Revision::new)));
  }

  private static CompletableFuture<ApiResponse> close(ApiRequest request) {
    JobClose close = request.json(JobClose.class);
    ApiRequest.required(close.lane(), "lane");
    ApiRequest.required(close.job(), "job");
    String revision = request.query(Revisions.PARAMETER);
    return list(
        Revisions.whileCallerWaits(request),
        (api, reply) -> api.closeJob(close, revision, asOnlyPage(reply)));
  }

  private static CompletableFuture<ApiResponse> rerun(ApiRequest request) {
    JobRerun rerun = request.json(JobRerun.class);
    ApiRequest.required(rerun.lane(), "lane");
    ApiRequest.required(rerun.job(), "job");
    String revision = request.query(Revisions.PARAMETER);
    Caller caller = request.pool().bearer().caller();
    return Revisions.whileCallerWaits(request)
        .<RerunProgress>json((api, reply) -> api.rerunJob(rerun, revision, caller, reply));
  }

  private static Reply<List<Job>> asOnlyPage(Reply<JobPage> reply) {
    return reply.mapping(jobs -> new JobPage(jobs, null));
  }

  private static CompletableFuture<ApiResponse> list(
      PoolCalls pool, BiConsumer<PoolApi, Reply<JobPage>> call) {
    int ok = HttpResponseStatus.OK.code();
    return pool.call(call).thenApply(page -> ApiResponse.json(ok, page, page.jobs().size()));
  }
}
