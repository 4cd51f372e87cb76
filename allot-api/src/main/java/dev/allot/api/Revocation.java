package dev.allot.api;

import java.util.List;

/**
 * The answer to a token's revocation.
 *
 * @param tokens those that are left
 * @param silentPeers the hosts of the members that did not confirm it. While such a peer is cut
 *     off, it takes the token for the few calls that show or mend that.
 */
public record Revocation(List<Token> tokens, List<String> silentPeers) {}
