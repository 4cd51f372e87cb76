package dev.allot.view;

import dev.allot.api.Since;
import dev.allot.env.PeerId;

/**
 * A member's word on its {@link Member#ownUrl}. It cannot apply with that, as it knows no level
 * yet.
 */
@Since(6)
public record OwnUrl(PeerId member, String url) implements Amendment {}
