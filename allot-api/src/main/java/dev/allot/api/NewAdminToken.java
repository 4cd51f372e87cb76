package dev.allot.api;

import java.util.List;

/**
 * The admin token that has replaced another.
 *
 * @param silentPeers as in a {@link Revocation}
 */
public record NewAdminToken(String token, List<String> silentPeers) {}
