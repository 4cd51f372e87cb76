/** Changes lanes and tokens, by revisions of the charter. */
package dev.allot.gateway.lane;
