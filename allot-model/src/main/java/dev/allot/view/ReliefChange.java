package dev.allot.view;

import dev.allot.api.Since;
import dev.allot.env.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * A stable peer's word on its own {@link Member#relief}. It counts only while that is {@code from}.
 */
@Since(7)
public record ReliefChange(PeerId member, @Nullable Relief from, @Nullable Relief to)
    implements Amendment {}
