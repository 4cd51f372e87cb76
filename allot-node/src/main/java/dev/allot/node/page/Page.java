package dev.allot.node.page;

import com.google.common.io.Resources;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.Route;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the page's files. They hold no data, so they need no token; the calls they make do. */
public final class Page {
  /** Trusted Types with no policy makes the browser refuse any string as markup or script. */
  private static final Map<String, String> HEADERS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
              + "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
              + "require-trusted-types-for 'script'; trusted-types 'none'",
          "Referrer-Policy",
          "no-referrer",
          "Cache-Control",
          "no-cache");

  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.([a-z]+)");
  private static final Map<String, String> ASSET_TYPES =
      Map.of(
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml");

  private final Map<String, byte[]> files = new ConcurrentHashMap<>();

  private Page() {}

  public static List<Route> routes() {
    Page page = new Page();
    return List.of(
        Route.get("/", Access.ANYONE, _ -> page.serve("index.html", "text/html; charset=utf-8")),
        Route.get("/page/{file}", Access.ANYONE, page::asset));
  }

  private CompletableFuture<ApiResponse> asset(ApiRequest request) {
    String name = request.path("file");
    Matcher parts = FILE_NAME.matcher(name);
    String type = parts.matches() ? ASSET_TYPES.get(parts.group(1)) : null;
    if (type == null) {
      throw missing(name);
    }
    return serve(name, type);
  }

  private CompletableFuture<ApiResponse> serve(String name, String type) {
    byte[] bytes = files.computeIfAbsent(name, Page::load);
    return CompletableFuture.completedFuture(
        new ApiResponse(HttpResponseStatus.OK.code(), type, () -> bytes, 1, HEADERS));
  }

  private static byte[] load(String name) {
    URL file = Page.class.getResource(name);
    if (file == null) {
      throw missing(name);
    }
    try {
      return Resources.toByteArray(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ApiException missing(String name) {
    return new ApiException(ApiError.Code.NOT_FOUND, "the page has no file " + name);
  }
}
