package dev.allot.view;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * A request to change the view that does not concern membership. It may be decided late, twice or
 * never, so each one says what it expects and does nothing if that no longer holds.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Amendment
    permits ProbationChange,
        AccountsRefused,
        ConfigAmendment,
        ShardAmendment,
        StopAmendment,
        OwnUrl,
        ReliefChange {}
