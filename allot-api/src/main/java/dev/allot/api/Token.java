package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * A team's token, good for one lane and the lanes under it.
 *
 * @param token the secret, shown only when it is made
 */
public record Token(String name, String lane, @Nullable String token) {}
